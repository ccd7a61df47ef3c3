package reader

import (
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/hedge"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/routecache"
	"github.com/bellhaven-photos/bellstore/internal/transport"
)

const (
	viralSetSize = 64
	// viralLifetime is the time after the last stalled read of a viral photo for which its reads are spread.
	viralLifetime = 2 * time.Second
	// spreadLoad is the number of calls in flight to a server at which a spread photo goes to the next one.
	spreadLoad = 2
)

// viralSet holds the viral photos whose server is slow or saturated. Other viral photos are not spread,
// because a coordinator copies the bytes that an owner sends with sendfile. A collision evicts the older photo.
type viralSet struct {
	entries [viralSetSize]atomic.Pointer[viralPhoto]
	// otherLatencies excludes viral reads, which may be the majority and would then be their own reference.
	otherLatencies *hedge.MedianTracker
}

type viralPhoto struct {
	id        photoid.ID
	stallTime time.Time
}

// recordReply adds id if it is viral and latency is a stall. isViral is protocol.ReadResponse.IsViral.
func (s *viralSet) recordReply(id photoid.ID, isViral bool, latency time.Duration) {
	if !isViral && !s.hasPhoto(id) {
		s.otherLatencies.RecordLatency(latency)
	} else if latency >= s.otherLatencies.GetStallTimeout() {
		s.entries[id.Cookie%viralSetSize].Store(&viralPhoto{id, time.Now()})
	}
}

func (s *viralSet) hasPhoto(id photoid.ID) bool {
	entry := s.entries[id.Cookie%viralSetSize].Load()
	return entry != nil && entry.id == id && time.Since(entry.stallTime) < viralLifetime
}

// spreadViralRead replaces preferred, if its server is busy, with the first less busy source or
// coordinator. Each coordinator reconstructs the photo once, and then serves it from its cache.
func (o readOperation) spreadViralRead(preferred attempt, view routecache.View, sources []transport.Peer) attempt {
	getLoadLevel := func(peer transport.Peer) int { return o.config.Transport.GetLoad(peer.Address) / spreadLoad }
	lowestLevel := getLoadLevel(preferred.peer)
	if lowestLevel == 0 {
		return preferred
	}
	considerAttempt := func(candidate attempt) {
		if level := getLoadLevel(candidate.peer); level < lowestLevel && !o.prober.IsSuspect(candidate.peer.Address) {
			preferred, lowestLevel = candidate, level
		}
	}
	for _, source := range sources {
		considerAttempt(attempt{kind: directAttempt, peer: source})
	}
	for _, member := range view.RankCoordinators(o.id.Key) {
		considerAttempt(attempt{kind: coordinatorAttempt, peer: member, sourceCount: len(sources)})
	}
	return preferred
}

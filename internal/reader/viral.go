package reader

import (
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/routecache"
	"github.com/bellhaven-photos/bellstore/internal/transport"
)

const (
	viralSetSize = 64
	// viralLifetime is the time after the last protocol.ReadResponse.IsViral for which reads are spread.
	viralLifetime = 2 * time.Second
	// spreadLoad is the number of calls in flight to a server at which a viral photo goes to the next one.
	spreadLoad = 2
)

// viralSet holds the photos that servers have reported as viral. A collision evicts the older one.
type viralSet [viralSetSize]atomic.Pointer[viralPhoto]

type viralPhoto struct {
	id         photoid.ID
	reportTime time.Time
}

func (s *viralSet) addPhoto(id photoid.ID) {
	s[id.Cookie%viralSetSize].Store(&viralPhoto{id, time.Now()})
}

func (s *viralSet) hasPhoto(id photoid.ID) bool {
	entry := s[id.Cookie%viralSetSize].Load()
	return entry != nil && entry.id == id && time.Since(entry.reportTime) < viralLifetime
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

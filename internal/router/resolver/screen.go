package resolver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// screeningInterval is the time for which a screening collects volumes. Its answers then equal searchAnswerRate.
const screeningInterval = sampleSize * time.Second / searchAnswerRate

// screening is one search that asks a sample of servers about many unknown volumes.
type screening struct {
	volumes []clustermap.VolumeID
	done    chan struct{}
	// isConclusive is set if a full sample has answered, from at least one complete map.
	isConclusive bool
	knownVolumes []clustermap.VolumeID
}

// screeningQueue holds the screening that has not sent its lookups yet.
type screeningQueue struct {
	mutex sync.Mutex
	next  *screening
}

// isUnknownToSample reports whether sampleSize servers, asked after the call, all lack volume. Concurrent
// calls share the lookups, so that a flood of invented IDs causes a constant number of them per second.
func (r *Resolver) isUnknownToSample(volume clustermap.VolumeID) bool {
	r.screenings.mutex.Lock()
	if r.screenings.next == nil {
		r.screenings.next = &screening{done: make(chan struct{})}
		time.AfterFunc(screeningInterval, r.runScreening)
	}
	joined := r.screenings.next
	joined.volumes = append(joined.volumes, volume)
	r.screenings.mutex.Unlock()
	<-joined.done
	return joined.isConclusive && !slices.Contains(joined.knownVolumes, volume)
}

func (r *Resolver) runScreening() {
	r.screenings.mutex.Lock()
	current := r.screenings.next
	r.screenings.next = nil
	r.screenings.mutex.Unlock()
	defer close(current.done)
	hasCompleteMap := false
	query := &search{request: protocol.LookupRequest{Candidates: current.volumes, OmitsAddressBook: true}}
	query.handleAnswer = func(response *protocol.LookupResponse) bool {
		hasCompleteMap = hasCompleteMap || !response.IsMapPartial
		current.knownVolumes = append(current.knownVolumes, response.KnownVolumes...)
		return query.answerCount >= sampleSize
	}
	current.isConclusive = r.runSearch(context.Background(), query) == nil && query.isDone && hasCompleteMap
}

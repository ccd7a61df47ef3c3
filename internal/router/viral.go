package router

import (
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// spreadLoad is the number of calls in flight to a server at which a viral photo goes to the next one.
const spreadLoad = 2

// spreadViralRead replaces preferred, if its server is busy, with the first less busy source or
// coordinator. Each coordinator reconstructs the photo once, and then serves it from its cache.
func (o readOperation) spreadViralRead(preferred attempt, view resolver.View, sources []transport.Peer) attempt {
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

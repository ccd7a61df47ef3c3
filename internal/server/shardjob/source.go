package shardjob

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// demotionDuration keeps one failed request from making a copy decode the rest of its shard.
const demotionDuration = time.Minute

// source is a server that may hold one shard.
type source struct {
	server     clustermap.ServerID
	shardIndex int
	// timeout is sourceTimeout at the job share with which the job has started.
	timeout time.Duration
	// isSpare is set for a member that the master has not listed. It may be down.
	isSpare bool
	// demotionTime is set while the last request is overdue, or has failed for another reason than a corrupt range.
	demotionTime atomic.Pointer[time.Time]
}

func (s *source) recordFailure() { s.demotionTime.Store(new(time.Now())) }

func (s *source) isDemoted() bool {
	demotionTime := s.demotionTime.Load()
	return demotionTime != nil && (s.isSpare || time.Since(*demotionTime) < demotionDuration)
}

// listSources returns holders, the local ones first, and then the other members of the placement as
// spares, which start demoted.
func (e *execution) listSources(holders []protocol.ShardHolder) (sources []*source) {
	addSource := func(server clustermap.ServerID, shardIndex int, isSpare bool) {
		if slices.ContainsFunc(sources, func(other *source) bool { return other.server == server && other.shardIndex == shardIndex }) {
			return
		}
		added := &source{server: server, shardIndex: shardIndex, isSpare: isSpare, timeout: e.node.Pacer.ExtendTimeout(sourceTimeout)}
		if server == e.node.ID {
			sources = slices.Insert(sources, 0, added)
			return
		}
		if isSpare || e.node.Client.Peers.IsUnresponsive(e.node.GetPeer(server).Address) {
			added.recordFailure()
		}
		sources = append(sources, added)
	}
	for _, holder := range holders {
		addSource(holder.Server.ID, holder.ShardIndex, false)
	}
	for slot, server := range e.placement.Holders() {
		addSource(server, slot, true)
	}
	return sources
}

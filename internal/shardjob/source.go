package shardjob

import (
	"slices"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
)

// source is a server that may hold one shard.
type source struct {
	server     clustermap.ServerID
	shardIndex int
	// isSpare is set for a member that the master has not listed. It may be down.
	isSpare bool
	// isDemoted is set while the last request is overdue, or has failed for another reason than a corrupt range.
	isDemoted atomic.Bool
}

// listSources returns holders, the local ones first, and then the other members of the placement as
// spares, which start demoted.
func (e *execution) listSources(holders []protocol.ShardHolder) (sources []*source) {
	addSource := func(server clustermap.ServerID, shardIndex int, isSpare bool) {
		if slices.ContainsFunc(sources, func(other *source) bool { return other.server == server && other.shardIndex == shardIndex }) {
			return
		}
		added := &source{server: server, shardIndex: shardIndex, isSpare: isSpare}
		if server == e.node.ID {
			sources = slices.Insert(sources, 0, added)
			return
		}
		added.isDemoted.Store(isSpare || e.node.Client.IsSuspect(e.node.GetPeer(server).Address))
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

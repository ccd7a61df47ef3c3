package placement

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/tolerance"
)

const (
	// A server is busy once it is the target of maxRebuildRatio times the mean number of rebuilds, and of at least
	// minBusyRebuildCount. The margin lets most shards go to the best rack, or stay on their server.
	maxRebuildRatio     = 1.5
	minBusyRebuildCount = 2

	// busyCost exceeds every rack cost within the rack limit.
	busyCost = overShareCost + tolerance.MaxSlotsPerRack
)

func (p *Policy) getBusyRebuildCount() int {
	var serverCount, rebuildCount int
	for _, candidate := range p.candidates {
		if candidate.canStore() {
			serverCount++
			rebuildCount += p.RebuildCounts[candidate.ID]
		}
	}
	return max(minBusyRebuildCount, int(maxRebuildRatio*float64(rebuildCount)/float64(max(serverCount, 1))))
}

// IsBusyTarget reports whether server has more than its share of the rebuilds.
func (p *Policy) IsBusyTarget(server clustermap.ServerID) bool {
	return p.RebuildCounts[server] >= p.getBusyRebuildCount()
}

// getTargetCost prefers a second shard in a rack to a busy server, but never a shard beyond the rack limit.
// With 15 racks, the servers of two would otherwise rebuild every shard of a lost server.
func (p *Policy) getTargetCost(c *Candidate, rackMemberCount, busyRebuildCount int) int {
	cost := p.getRackCost(c.rackIndex, rackMemberCount)
	if rackMemberCount >= tolerance.MaxSlotsPerRack {
		cost = 2 * busyCost * (cost + 1)
	}
	if p.RebuildCounts[c.ID] >= busyRebuildCount {
		cost += busyCost
	}
	return cost
}

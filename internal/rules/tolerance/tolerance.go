// Package tolerance calculates which further failures a volume survives, and the verdict on a cluster. It does no I/O.
package tolerance

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// NoSlot is the Slot of a server that has only a log.
const NoSlot = -1

// Server describes what one live server contributes to a volume.
type Server struct {
	ID   clustermap.ServerID
	Rack string
	// Slot is shared by at most one pair of a volume's servers: a member and its move target.
	Slot int
	// IsServing is set for a member that has caught up, and so counts toward the read quorum of its peers.
	IsServing bool
	// HasShard counts only with IsServing.
	HasShard         bool
	HasIntactJournal bool
	HasCompleteLog   bool
	// CutPeers is the sorted list of the servers that this one cannot call.
	CutPeers []clustermap.ServerID
}

// Volume is the input of the calculation.
type Volume struct {
	// Servers beyond maxServerCount do not count, so the members come first.
	Servers []Server
	// NeedsShards is set if any photo is in the shards, and NeedsLog if any is only in the logs.
	NeedsShards, NeedsLog bool
}

// Assessment is the result of the calculation.
type Assessment struct {
	// FailureTolerance is the largest number of further failures, of any servers, after which every photo is certain
	// to be readable. It is negative if that is not certain now.
	FailureTolerance int
	// IsReadable is set if at least one member can serve every photo. With a negative FailureTolerance,
	// too few members have a read quorum for every reader to find one.
	IsReadable bool
	// IsLimitedByLinks is set if FailureTolerance would be higher without the cut links.
	IsLimitedByLinks bool
	// DependsOnRack is set if the failure of all servers of one rack makes FailureTolerance negative.
	DependsOnRack bool
}

// GetCopyMargin returns the failure tolerance that the volume would have without cut links.
// A negative result is the number of missing copies.
func (v *Volume) GetCopyMargin() int {
	model := newModel(v)
	return model.getMargin(model.all)
}

// Assess returns the tolerance of the volume to failures of servers and racks.
func (v *Volume) Assess() Assessment {
	model := newModel(v)
	margin := model.getMargin(model.all)
	if margin < 0 {
		return Assessment{FailureTolerance: margin, DependsOnRack: true}
	}
	assessment := Assessment{FailureTolerance: margin, IsReadable: true}
	if model.applyCutLinks(); model.hasCutLinks {
		assessment.FailureTolerance = model.searchTolerance(margin)
		assessment.IsLimitedByLinks = assessment.FailureTolerance < margin
		assessment.IsReadable = model.hasCoordinator(model.all, model.selectSynced(model.all))
	}
	for unchecked := model.all; unchecked != 0 && !assessment.DependsOnRack; {
		name := v.Servers[unchecked.getFirstIndex()].Rack
		rack := model.selectServers(unchecked, func(server *Server) bool { return server.Rack == name })
		assessment.DependsOnRack = rack.countServers() > assessment.FailureTolerance && !model.isCertainlyReadable(model.all&^rack)
		unchecked &^= rack
	}
	return assessment
}

// MaxSlotsPerRack is the number of a volume's slots that one rack may hold, if the volume is to survive its failure.
const MaxSlotsPerRack = clustermap.ShardCount - max(clustermap.DataShardCount, clustermap.QuorumSize)

// CountSpreadSlots returns how many slots of a volume fit on servers with the given racks, at MaxSlotsPerRack. Below
// clustermap.ShardCount, no placement survives the failure of any rack.
func CountSpreadSlots(serverRacks []string) (slotCount int) {
	serverCounts := map[string]int{}
	for _, rack := range serverRacks {
		if serverCounts[rack]++; serverCounts[rack] <= MaxSlotsPerRack {
			slotCount++
		}
	}
	return slotCount
}

func (s *Server) isCutFrom(peer clustermap.ServerID) bool {
	_, found := slices.BinarySearch(s.CutPeers, peer)
	return found
}

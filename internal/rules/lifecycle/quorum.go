package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// restoreQuorum gives a tenth slot to a live server that already has its shard, if that makes the volume decodable.
// It is the only change of a volume with fewer than clustermap.QuorumSize live slots.
func (p *pass) restoreQuorum() {
	intactCopies := p.listCopies(p.reports, func(shard *protocol.ShardReport) bool { return !shard.IsCorrupt })
	if !p.isSealed() || p.liveSlotCount != clustermap.QuorumSize-1 || p.placement.MoveTarget != 0 || !p.hasOwnEpoch() ||
		countDistinctSlots(intactCopies) < clustermap.DataShardCount || p.waitForJobReports() {
		return
	}
	candidates := slices.DeleteFunc(intactCopies, func(target Holder) bool {
		return p.GetServer(p.placement.Members[target.Slot]).IsLive || !p.canJoin(target.Server) || !p.haveOtherSlotsSynced(target.Slot)
	})
	if len(candidates) == 0 {
		return
	}
	index := slices.IndexFunc(candidates, func(target Holder) bool { return slices.Contains(p.prepared, target) && p.hasVerifiedShard(target) })
	if index < 0 {
		p.proposeCopy(candidates[p.failures.count%len(candidates)], PriorityUrgent, "a server with a shard can restore the quorum")
		return
	}
	// The admission of epochs waits for a quorum of live members, so this one bypasses it.
	p.setMoveTarget(p.advanceEpoch(), candidates[index])
}

// haveOtherSlotsSynced reports whether 9 slots besides slot have completed a full sync under the current epoch, on servers that may be down now.
// That is all that requireSyncQuorum guarantees to an epoch which gives slot a second holder: the tenth report may be that of slot.
func (p *pass) haveOtherSlotsSynced(slot int) bool {
	return p.countSlots(func(holder Holder) bool {
		return holder.Slot != slot && slices.ContainsFunc(p.allReports, func(report Report) bool {
			return report.Server == holder.Server && report.SyncedEpoch == p.placement.Epoch
		})
	}) >= clustermap.QuorumSize-1
}

package lifecycle

import (
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// maxSizeDoublingCount covers a volume whose needles are all in one data shard.
const maxSizeDoublingCount = 4

// estimateShardSize omits the index, and assumes data shards of equal size.
func (p *pass) estimateShardSize() int64 {
	if p.placement.IsAwaitingImport() {
		return p.placement.SizeLimit / clustermap.DataShardCount
	}
	return p.decision.Status.NeedleBytes / clustermap.DataShardCount
}

func (p *pass) hasFreeBytes(server clustermap.ServerID, size int64) bool {
	state := p.GetServer(server)
	return state.IsLive && state.FreeBytes > size
}

func (p *pass) canStoreShard(server clustermap.ServerID) bool {
	return p.hasFreeBytes(server, p.estimateShardSize())
}

// hasSpaceForEncode doubles the estimate of the shard size while encodes keep running out of space. It only
// selects the members to replace: the space may have been short for a moment, so the encode is still retried.
// The reported space of a server does not count once its transfers keep failing.
func (p *pass) hasSpaceForEncode(server clustermap.ServerID, shardCount int64) bool {
	doublingCount := min(p.failures.outOfSpaceCount/maxInPlaceFailureCount, maxSizeDoublingCount)
	failures := p.failures.transferFailures[server]
	keepsFailing := failures.count >= maxInPlaceFailureCount && p.hasReached(failures.startTime.Add(transferFailureTimeout))
	return !keepsFailing && p.hasFreeBytes(server, shardCount*p.estimateShardSize()<<doublingCount)
}

// replaceUnusableMember starts to move one slot to a server with space, for an encode of requiredCount shards,
// and reports whether it has. A replica keeps its slot, because only a member serves reads from its log.
func (p *pass) replaceUnusableMember(requiredCount int, priority Priority) bool {
	needsEveryMember := requiredCount == clustermap.ShardCount
	for slot, member := range p.placement.Members {
		hasShard := p.hasIntactShard(Holder{member, slot})
		if p.hasSpaceForEncode(member, 1) || p.placement.HasReplica(member) || hasShard && !needsEveryMember {
			continue
		}
		// The repair replaces a lost member, unless it waits for this encode.
		if !p.GetServer(member).IsLive && (needsEveryMember || !p.needsReplacement(slot)) {
			continue
		}
		switch target, err := p.chooseNewMember(slot, nil); {
		case err != nil:
		case !hasShard && p.hasSpaceForEncode(target.Server, 1):
			p.addMoveTarget(target)
			return true
		case hasShard && p.hasSpaceForEncode(target.Server, 2) && p.keepsRackTolerance(target):
			// The target needs space for the copy, and then for the new shard.
			p.proposeCopy(target, priority, fmt.Sprintf("server %s has no space for a new generation", member))
			return true
		}
	}
	return false
}

// keepsRackTolerance reports whether a move to target stays in its rack, or leaves the new rack with
// no more shards than the volume can lose, or only swaps the shard counts of the two racks. It assumes the earlier moves.
func (p *pass) keepsRackTolerance(target Holder, earlierMoves ...Holder) bool {
	countRackSlots := func(rack string) int {
		return p.countSlots(func(holder Holder) bool {
			if index := slices.IndexFunc(earlierMoves, func(move Holder) bool { return move.Slot == holder.Slot }); index >= 0 {
				holder = earlierMoves[index]
			}
			return p.GetServer(holder.Server).Rack == rack
		})
	}
	oldRack, newRack := p.GetServer(p.getMember(target.Slot).Server).Rack, p.GetServer(target.Server).Rack
	newCount := countRackSlots(newRack) + 1
	return oldRack == newRack || newCount <= clustermap.ParityShardCount || newCount == countRackSlots(oldRack)
}

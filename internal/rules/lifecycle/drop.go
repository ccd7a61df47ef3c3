package lifecycle

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// keptFileRetryInterval is the time between orders for files that a server has refused to drop.
const keptFileRetryInterval = time.Minute

// dropTimeout is how long obsolete files delay the moves, compactions and scrubs of their volume. It is below intentTimeout.
const dropTimeout = 20 * time.Second

// dropObsoleteFiles returns the live servers that have obsolete files. It orders their removal once a
// quorum has completed a full sync under an epoch of this incarnation. Under an older incarnation, a placement
// that needs the files may still exist on an unreachable member. A server that only sends heartbeats
// gets its orders too, so that it erases deleted photos, but nothing waits for it.
func (p *pass) dropObsoleteFiles() (servers []clustermap.ServerID) {
	for index, report := range append(slices.Clip(p.reports), p.unreachableReports...) {
		order := p.buildDropOrder(report)
		if !order.hasFiles() {
			continue
		}
		interval := keptFileRetryInterval
		if p.isDiscardingOmitted() {
			interval = orderRetryInterval
		}
		if isLive := index < len(p.reports); !isRefused(&order, report) && (isLive || !order.Replica) {
			if interval = orderRetryInterval; isLive {
				servers = append(servers, report.Server)
			}
		}
		if p.hasOwnEpoch() && p.requireSyncQuorum() {
			p.repeatOrder(order, interval)
		}
	}
	return servers
}

func (o *Order) hasFiles() bool {
	return len(o.Shards) > 0 || o.Replica || o.UnreadableLog || o.Journal
}

// trackOverdueDrops reports whether the volume has had obsolete files for dropTimeout. servers hold them now.
func (p *pass) trackOverdueDrops(servers []clustermap.ServerID) bool {
	p.undroppedServers = nil
	if p.hasLasted(len(servers) > 0 && p.hasOwnEpoch(), &p.dropTime, dropTimeout) {
		p.undroppedServers = servers
	}
	return len(p.undroppedServers) > 0
}

// isRefused reports whether order names only shards that the server has kept, and the journal that they keep.
// Such files may stay for good, so no other work waits for them.
func isRefused(order *Order, report *Report) bool {
	isDroppable := func(shard protocol.ShardReport) bool {
		return !shard.IsIrreplaceable && slices.Contains(order.Shards, shard.ShardCopy)
	}
	return len(order.Shards) > 0 && !slices.ContainsFunc(report.Shards, isDroppable) && !order.Replica && !order.UnreadableLog && !order.DiscardsOmitted
}

// findIrreplaceableShard returns a report with a shard of another generation that its server has kept, or nil.
func (p *pass) findIrreplaceableShard() *Report {
	for _, report := range p.reports {
		for _, shard := range report.Shards {
			if shard.IsIrreplaceable && shard.Generation != p.placement.Generation {
				return report
			}
		}
	}
	return nil
}

func (p *pass) waitForDrops(server clustermap.ServerID) {
	if !p.hasOwnEpoch() {
		p.issueEpoch()
	}
	p.waitForDropOn(server)
}

func (p *pass) waitForDropOn(server clustermap.ServerID) {
	p.waitFor("server %s has not dropped its obsolete files", server)
}

func (p *pass) buildDropOrder(report *Report) Order {
	order := Order{Kind: OrderDrop, Server: report.Server}
	for _, shard := range report.Shards {
		isRelocated := shard.Generation != p.placement.Generation && report.HasRelocatedCopy(shard.ShardCopy)
		if isRelocated || p.isShardObsolete(report.Server, shard.ShardCopy) {
			order.Shards = append(order.Shards, shard.ShardCopy)
		}
	}
	order.DiscardsOmitted = p.isDiscardingOmitted() && !slices.ContainsFunc(order.Shards, p.mustKeepOmittedPhotos)
	if report.hasLog() && len(p.placement.Replicas) == 0 && p.decision.Status.ShardCount == clustermap.ShardCount {
		if p.GetServer(report.Server).IsLive {
			order.Replica = p.isLogRedundant(report.Server)
		} else {
			// No job can read this log. Its server compares it with the index before the drop, as every server does.
			order.Replica = !p.decision.Status.IsIncomplete
		}
	}
	order.UnreadableLog = report.HasUnreadableLog && !p.needsUnreadableLogs()
	keepsFiles := len(order.Shards) < len(report.Shards) || report.Replica != nil && !order.Replica || report.HasUnreadableLog && !order.UnreadableLog
	order.Journal = !keepsFiles && report.Epoch != (clustermap.Epoch{}) && !p.placement.HasMember(report.Server)
	return order
}

func (p *pass) isShardObsolete(server clustermap.ServerID, shard protocol.ShardCopy) bool {
	if shard.Generation == p.placement.Generation {
		kept := p.findReplacement(server, shard)
		isNeeded := kept == nil || !kept.IsVerified
		return !isNeeded
	}
	if p.encodeJob != nil && p.encodeJob.Generation == shard.Generation {
		return false
	}
	if slices.Contains(p.describeGeneration().RetainedGenerations, shard.Generation) {
		return false
	}
	// While the current files are unreadable, another generation may be the last copy of the photos.
	return p.decision.Status.Health != protocol.Unreadable
}

// findReplacement returns the member's intact copy that makes shard on server surplus, or nil.
func (p *pass) findReplacement(server clustermap.ServerID, shard protocol.ShardCopy) *protocol.ShardReport {
	if shard.Generation != p.placement.Generation {
		return nil
	}
	member := p.getMember(shard.ShardIndex)
	kept := p.findIntactShard(member, shard.Generation)
	if p.isSurplusCopy(Holder{server, shard.ShardIndex}) || server == member.Server && kept != nil && shard != kept.ShardCopy {
		return kept
	}
	return nil
}

// isSurplusCopy reports whether holder neither holds its slot nor is about to.
func (p *pass) isSurplusCopy(holder Holder) bool {
	moveTarget := Holder{p.placement.MoveTarget, int(p.placement.MoveSlot)}
	return holder != p.getMember(holder.Slot) && holder != moveTarget && !slices.Contains(p.prepared, holder)
}

// verifyBeforeDrop reads back a member's shard before another copy of it is dropped.
func (p *pass) verifyBeforeDrop() bool {
	for _, report := range p.reports {
		for _, shard := range report.Shards {
			if member := p.getMember(shard.ShardIndex); p.findReplacement(report.Server, shard.ShardCopy) != nil && !p.hasVerifiedShard(member) {
				p.proposeCopy(member, PriorityRequested, "a shard is verified before its surplus copy is dropped")
				return true
			}
		}
	}
	return false
}

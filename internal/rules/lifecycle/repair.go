package lifecycle

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// urgentSurvivorCount is the number of surviving slots at or below which repair has no grace period.
	urgentSurvivorCount = 11
	// targetRetryInterval is the time between searches for a server with free space.
	targetRetryInterval = 10 * time.Second
)

func (p *pass) isUrgent() bool {
	if p.isSealed() {
		// A member that catches up after a start does not end the grace period of the others.
		isReadable := func(holder Holder) bool {
			return p.hasIntactShard(holder) && !p.getReport(holder.Server).HasStalledFile
		}
		return p.countSlots(isReadable) <= urgentSurvivorCount
	}
	// Two logs that wait for the third to catch up are not urgent, because their seal would be incomplete.
	return p.liveSlotCount <= urgentSurvivorCount || p.decision.Status.ReplicaCount == 1 && !p.isEmpty() || p.countLogs() == 1
}

// GetGracePeriod returns how long a server with fault is given to return, which is at most delay.
func GetGracePeriod(fault protocol.ServerFault, delay time.Duration) time.Duration {
	// A directory stays out of service until its server restarts.
	if fault == protocol.FaultUnwritable {
		return 0
	}
	return delay
}

// isLost reports whether server is unusable and is no longer given time to return.
func (p *pass) isLost(server clustermap.ServerID, gracePeriod time.Duration) bool {
	state := p.GetServer(server)
	if state.IsLive {
		return false
	}
	gracePeriod = GetGracePeriod(state.Fault, gracePeriod)
	return state.IsReplaced || p.hasReached(p.RepairHoldTime) && (p.isUrgent() || p.hasElapsed(state.DownTime, gracePeriod))
}

// needsEveryShard reports whether intent cannot finish while a member is unusable. A log outlasts any missing shard.
func (p *pass) needsEveryShard(intent Intent) bool {
	if intent.Kind == protocol.OperationDrain {
		return p.getReport(intent.Source).hasLog()
	}
	return intent.isRecovery() || !intent.IsCommitted && (intent.Kind == protocol.OperationSeal || intent.Kind == protocol.OperationCompact)
}

// needsReplacement reports whether the member of slot is unusable and must be replaced now.
func (p *pass) needsReplacement(slot int) bool {
	member := p.placement.Members[slot]
	if p.GetServer(member).IsLive {
		return false
	}
	// An operation that needs the slot does not wait for the grace period, and neither does an adoption.
	_, isMoving := p.findMoveIntent(slot)
	isAwaited := isMoving || slices.ContainsFunc(p.record.Intents, p.needsEveryShard)
	if isAwaited || p.isLost(member, p.RepairDelay) || len(p.listIntactCopies(slot)) > 0 {
		return true
	}
	p.waitFor("server %s is %s, and the repair delay has not passed", member, cmp.Or(p.GetServer(member).Fault, protocol.FaultDown))
	return false
}

// repairVolume restores the members and shards that are lost.
func (p *pass) repairVolume() bool {
	if len(p.prepared) > 0 {
		p.addMoveTarget(p.prepared[0])
		return true
	}
	if p.isSealed() {
		return p.decision.Status.ShardCount < clustermap.ShardCount && (p.encodeDecodableNeedles() || p.restoreShards()) || p.replaceOverdueMember()
	}
	for slot, member := range p.placement.Members {
		if !p.needsReplacement(slot) || p.isActiveReplica(member) {
			continue
		}
		if target, found := p.findRepairTarget(slot, nil); found {
			p.addMoveTarget(target)
			return true
		}
	}
	return p.replaceOverdueMember()
}

// isActiveReplica reports whether server must stay a member until the freeze.
func (p *pass) isActiveReplica(server clustermap.ServerID) bool {
	return p.placement.State == clustermap.Writable && p.placement.HasReplica(server)
}

func (p *pass) restoreShards() bool {
	var targets []Holder
	for slot, member := range p.placement.Members {
		if p.hasIntactShard(Holder{member, slot}) || !p.GetServer(member).IsLive && !p.needsReplacement(slot) {
			continue
		}
		target, found := p.findRepairTarget(slot, targets)
		if !found {
			continue
		}
		if len(p.listIntactCopies(slot)) > 0 && p.failures.count < maxInPlaceFailureCount {
			p.proposeCopy(target, PriorityRedundancy, fmt.Sprintf("shard %d was found outside its slot", slot))
			return true
		}
		targets = append(targets, target)
	}
	return len(targets) > 0 && p.rebuildShards(targets)
}

func (p *pass) rebuildShards(targets []Holder) bool {
	sources := p.listCopies(p.listReadableReports(), func(shard *protocol.ShardReport) bool { return !shard.IsCorrupt })
	reason := fmt.Sprintf("%d of %d shards are intact", p.decision.Status.ShardCount, clustermap.ShardCount)
	if countDistinctSlots(sources) < clustermap.DataShardCount {
		// The logs come first, because a rebuild from corrupt files may fail on every attempt.
		if logs := p.listLogs(); len(logs) > 0 && len(p.placement.Replicas) > 0 {
			p.proposeEncode(logs, PriorityRedundancy, reason)
			return true
		}
		// A corrupt file still serves its intact blocks.
		sources = append(sources, p.listCopies(p.listReadableReports(), func(shard *protocol.ShardReport) bool { return shard.IsCorrupt })...)
	}
	if countDistinctSlots(sources) >= clustermap.DataShardCount {
		priority := PriorityRedundancy
		if p.isUrgent() {
			priority = PriorityUrgent
		}
		p.proposeJob(Job{
			Kind: protocol.JobRebuild, Executor: p.chooseExecutor(nil, targets), Sources: sources, Targets: targets,
			Priority: priority, Reason: reason, SkippableTargetCount: len(targets) - 1,
		})
		return true
	}
	p.waitFor("%s, and a rebuild needs %d", reason, clustermap.DataShardCount)
	return false
}

func countDistinctSlots(holders []Holder) int {
	var slots clustermap.SlotSet
	for _, holder := range holders {
		slots.AddSlot(holder.Slot)
	}
	return slots.CountSlots()
}

// shouldSpreadRebuild reports whether the shard of a usable member is better rebuilt elsewhere, as are most of those of
// a failed disk. A member keeps its slot if it has any file that reads or the rebuild may use, and after a failure.
func (p *pass) shouldSpreadRebuild(member clustermap.ServerID) bool {
	report := p.getReport(member)
	return len(report.Shards) == 0 && !report.hasLog() && !p.placement.HasReplica(member) && p.failures.count == 0 && p.isBusyTarget(member)
}

func (p *pass) isBusyTarget(server clustermap.ServerID) bool {
	return p.IsBusyTarget != nil && p.IsBusyTarget(server)
}

// findRepairTarget prefers the member itself, which needs no epoch. chosen holds the targets of the other slots.
func (p *pass) findRepairTarget(slot int, chosen []Holder) (target Holder, found bool) {
	member := p.getMember(slot)
	isMemberPreferred := p.isPreferredTarget(member.Server)
	if isMemberPreferred && !p.shouldSpreadRebuild(member.Server) {
		return member, true
	}
	target, err := p.chooseNewMember(slot, chosen)
	if err == nil && (!isMemberPreferred || p.hasIntactShard(target) || !p.isBusyTarget(target.Server) && p.keepsRackTolerance(target, chosen...)) {
		return target, true
	}
	if p.canStoreShard(member.Server) {
		return member, true
	}
	p.waitFor("no server can replace %s in slot %d: %v", member.Server, slot, err)
	p.wakeAt(p.Now.Add(targetRetryInterval))
	return Holder{}, false
}

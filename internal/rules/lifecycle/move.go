package lifecycle

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// joinTimeout is how long a move target may take to sync before it is removed again.
const joinTimeout = 10 * time.Second

func (p *pass) findMoveIntent(slot int) (intent Intent, found bool) {
	for _, intent := range p.record.Intents {
		if intent.isPendingMove() && intent.Slot == slot {
			return intent, true
		}
	}
	return Intent{}, false
}

// startMove starts the oldest requested move. An unsealed volume has no shard to copy.
func (p *pass) startMove() bool {
	index := slices.IndexFunc(p.record.Intents, Intent.isPendingMove)
	if index < 0 {
		return false
	}
	intent := p.record.Intents[index]
	member := p.placement.Members[intent.Slot]
	isTargetRequired := intent.Kind == protocol.OperationMove
	if member == intent.Target || !isTargetRequired && member != intent.Source {
		p.changeRecord().Intents[index].IsCommitted = true
		return true
	}
	target, err := p.chooseNewMember(intent.Slot, nil)
	switch {
	case isTargetRequired && p.placement.HasMember(intent.Target):
		p.failIntent(intent, fmt.Sprintf("target server %s already holds another slot", intent.Target))
	case isTargetRequired && !p.canJoin(intent.Target):
		p.blockMove(intent, fmt.Sprintf("target server %s is down or draining", intent.Target))
	case err != nil && intent.WaitsForTarget:
		p.blockMove(intent, fmt.Sprintf("no server can take slot %d: %v", intent.Slot, err))
	case err != nil:
		p.failIntent(intent, fmt.Sprintf("no server can take slot %d: %v", intent.Slot, err))
	case !p.isSealed():
		p.addMoveTarget(target)
	case len(p.listIntactCopies(intent.Slot)) == 0:
		p.waitFor("shard %d has no intact copy", intent.Slot)
	default:
		p.proposeCopy(target, PriorityRequested, describeIntent(intent))
	}
	return p.blockedMoveReason == ""
}

// blockMove records that intent waits for a target. The later steps of the pass need none, and still run.
func (p *pass) blockMove(intent Intent, reason string) {
	p.blockedMove, p.blockedMoveReason, p.decision.WaitReason = intent, reason, reason
}

// proposeCopy proposes a job that leaves a verified shard with a new install ID on target.
func (p *pass) proposeCopy(target Holder, priority Priority, reason string) {
	sources := slices.DeleteFunc(p.listIntactCopies(target.Slot), func(source Holder) bool { return source == target })
	job := Job{Kind: protocol.JobCopy, Executor: target.Server, Sources: sources, Targets: []Holder{target}, Priority: priority, Reason: reason}
	if len(sources) > 0 {
		job.DirectoryIndex = p.getReport(sources[0].Server).getDirectoryIndex()
	}
	p.proposeJob(job)
}

// isUsefulCopy reports whether the prepared copy on target can and should still take its slot.
func (p *pass) isUsefulCopy(target Holder) bool {
	_, isMoving := p.findMoveIntent(target.Slot)
	member := p.getMember(target.Slot)
	return p.canJoin(target.Server) && p.hasVerifiedShard(target) &&
		(isMoving || !p.hasIntactShard(member) || !p.hasSpaceForEncode(member.Server, 1) || p.isCatchUpOverdue(member.Server))
}

// addMoveTarget adds no holder in an incarnation's first epoch. That one may have a sibling of other masters, and
// the quorums of two epochs that differ in two slots share only 4 servers, which may all be on old disks.
func (p *pass) addMoveTarget(target Holder) {
	if next := p.issueEpoch(); next != nil && p.hasOwnEpoch() {
		p.setMoveTarget(next, target)
	}
}

func (p *pass) setMoveTarget(next *clustermap.Placement, target Holder) {
	next.MoveTarget, next.MoveSlot = target.Server, uint8(target.Slot)
	p.moveTime = time.Time{}
}

// resolveMoveTarget removes one of the two holders of a slot.
func (p *pass) resolveMoveTarget() bool {
	target := Holder{p.placement.MoveTarget, int(p.placement.MoveSlot)}
	if target.Server == 0 {
		return false
	}
	switch {
	case !p.requireSyncQuorum():
	case !p.GetServer(target.Server).IsLive:
		p.abortMove(target, "is down")
	case p.isSealed() && !p.hasIntactShard(target) && p.hasIntactShard(p.getMember(target.Slot)):
		// If the source is down or has no shard either, the target keeps the slot in the quorum and is repaired in place.
		p.abortMove(target, "has lost its copy")
	case p.hasIntactShard(target) && !p.hasVerifiedShard(target) && p.failures.count >= maxInPlaceFailureCount:
		p.abortMove(target, "cannot verify its copy")
	case p.hasIntactShard(target) && !p.hasVerifiedShard(target):
		p.proposeCopy(target, PriorityRedundancy, "the move target has restarted")
	case p.hasSynced(target):
		// One report carries the sync and the verification, so both are from the same boot ID.
		p.completeMove(target)
	case p.hasLasted(true, &p.moveTime, joinTimeout):
		p.abortMove(target, fmt.Sprintf("has not synced after %s", joinTimeout))
	default:
		p.waitFor("move target %s has not synced", target.Server)
	}
	return true
}

func (p *pass) completeMove(target Holder) {
	next := p.issueEpoch()
	if next == nil {
		return
	}
	source := next.Members[target.Slot]
	next.Members[target.Slot], next.MoveTarget, next.MoveSlot = target.Server, 0, 0
	kind, reason := "repair", fmt.Sprintf("server %s is down, has lost the shard, cannot catch up or cannot store it", source)
	// A drain that started during this move has the target as its source, and needs another move.
	intent, found := p.findMoveIntent(target.Slot)
	if found && intent.Source != target.Server && (intent.Kind != protocol.OperationMove || intent.Target == target.Server) {
		kind, reason = "move", describeIntent(intent)
		committed := &p.changeRecord().Intents[slices.Index(p.record.Intents, intent)]
		if committed.IsCommitted = true; intent.Kind == protocol.OperationMove {
			committed.Source = source
		}
	}
	p.describeChange(kind, fmt.Sprintf("moved slot %d from server %s to %s", target.Slot, source, target.Server), reason)
	p.failures = failureHistory{}
}

func (p *pass) abortMove(target Holder, cause string) {
	next := p.issueEpoch()
	if next == nil {
		return
	}
	next.MoveTarget, next.MoveSlot = 0, 0
	reason := fmt.Sprintf("move target %s %s", target.Server, cause)
	p.describeChange("move", fmt.Sprintf("canceled the move of slot %d", target.Slot), reason)
	p.failures.recordDiscard(protocol.JobCopy, reason, p.Now)
	p.failures.excludeServer(target.Server)
}

package lifecycle

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// pass is one call of Planner.Plan. A step is a method that returns true if it ends the pass.
type pass struct {
	*Environment
	*progress
	inventory
	record   *Record
	decision Decision
	// isBackingOff is set if a job waits for its retry time, and lacksTargets if an encode has too few targets.
	isBackingOff, lacksTargets bool
	// blockedMove is the requested move that waits for a target, and blockedMoveReason is empty if there is none.
	blockedMove       Intent
	blockedMoveReason string
}

func (p *pass) planVolume() {
	if p.placement != nil {
		p.decision.Status = p.getStatus()
		if status := &p.decision.Status; status.IsIncomplete && p.isLossAcknowledged() {
			status.AcknowledgedGeneration = p.placement.Generation
			if status.MayLackPhotos = false; status.Health == protocol.Incomplete {
				status.Health = protocol.Healthy
			}
		}
		p.decision.AcceptsUploads, p.decision.UnpreparedServers = p.canAcceptUploads(), p.listUnpreparedServers()
		p.decision.IsCatchingUp = p.decision.AcceptsUploads && !p.laggingLogTime.IsZero()
	}
	if p.adoptPlacement() || p.placement == nil || p.restoreAcknowledgement() {
		return
	}
	p.explainRollback()
	p.pushPlacement()
	p.requestDroppedPlacements()
	maps.DeleteFunc(p.failures.transferFailures, func(server clustermap.ServerID, _ transferFailures) bool { return !p.GetServer(server).IsLive })
	if p.runningJob != nil {
		p.decision.CancelsJob = p.shouldCancelJob() || p.preemptForAttachment() || p.preemptJob()
		return
	}
	if p.placement.IsFenced() {
		p.planFencedVolume()
	} else {
		p.runSteps()
	}
	p.failStalledIntents()
}

func (p *pass) runSteps() {
	p.resetFailuresForRecovery()
	if p.placement.NeedsTombstones {
		if !p.followAttachment() {
			p.mergeJournals()
		}
		return
	}
	if p.liveSlotCount < clustermap.QuorumSize {
		p.waitFor("only %d of %d members are live, expected at least %d", p.liveSlotCount, clustermap.ShardCount, clustermap.QuorumSize)
		p.restoreQuorum()
		return
	}
	if intactCount := p.countIntactJournals(); intactCount < clustermap.MinIntactJournalCount {
		p.waitFor("only %d live members have an intact journal, expected at least %d", intactCount, clustermap.MinIntactJournalCount)
	}
	if p.waitForJobReports() || p.refuseDiscard() {
		return
	}
	p.prepared = slices.DeleteFunc(p.prepared, func(target Holder) bool { return !p.isUsefulCopy(target) })
	obsoleteServers := p.dropObsoleteFiles()
	isDropOverdue := p.trackOverdueDrops(obsoleteServers)
	if p.commitGeneration() || p.followAttachment() || p.resolveMoveTarget() || p.mergePeerTombstones() {
		return
	}
	if p.sealVolume() || p.repairVolume() || p.retireLogs() || p.verifyBeforeDrop() || p.publishAcknowledgement() {
		return
	}
	if len(obsoleteServers) > 0 {
		// The reason of any other step comes first.
		defer p.waitForDrops(p.selectAwaitedServer(obsoleteServers))
		if !isDropOverdue {
			return
		}
	}
	if p.finishIntents() || p.startMove() || p.recoverSealedVolume() || p.compactVolume() || p.recoverOmittedNeedles() {
		return
	}
	p.scrubVolume()
}

// isIdle reports whether the progress holds nothing that a later pass needs.
func (p *pass) isIdle() bool {
	decision := &p.decision
	return decision.Change == nil && decision.Job == nil && decision.WaitReason == "" && !decision.IsAdopting && len(decision.LaggingServers) == 0 &&
		p.runningJob == nil && !p.hasRecentOrders() && p.thresholdTime.IsZero() && p.laggingLogTime.IsZero()
}

// hasAction reports whether the decision has a change or a job.
func (p *pass) hasAction() bool { return p.decision.Change != nil || p.decision.Job != nil }

// waitFor records why work is unfinished. The first reason of a pass is kept.
func (p *pass) waitFor(format string, arguments ...any) {
	if p.decision.WaitReason == "" {
		p.decision.WaitReason = fmt.Sprintf(format, arguments...)
	}
}

func (p *pass) wakeAt(wakeTime time.Time) {
	if p.decision.WakeTime.IsZero() || wakeTime.Before(p.decision.WakeTime) {
		p.decision.WakeTime = wakeTime
	}
}

// hasReached reports whether deadline has passed, and otherwise schedules a pass for it.
func (p *pass) hasReached(deadline time.Time) bool {
	if p.Now.Before(deadline) {
		p.wakeAt(deadline)
		return false
	}
	return true
}

// hasLasted reports whether condition has been true for duration. It keeps the start in startTime.
func (p *pass) hasLasted(condition bool, startTime *time.Time, duration time.Duration) bool {
	if !condition {
		*startTime = time.Time{}
		return false
	}
	if startTime.IsZero() {
		*startTime = p.Now
	}
	return p.hasReached(startTime.Add(duration))
}

// changeRecord returns the copy of the record that the decision commits.
func (p *pass) changeRecord() *Record {
	if p.decision.Change == nil {
		record := *p.record
		record.Intents = slices.Clone(record.Intents)
		p.decision.Change = &Change{Record: &record}
	}
	return p.decision.Change.Record
}

// describeChange attaches an event to the decision's change.
func (p *pass) describeChange(kind, message, reason string) {
	p.decision.Change.Event = &protocol.Event{Time: p.Now, Kind: kind, Volume: p.record.Volume, Message: message, Reason: reason}
}

// proposeJob puts job into the decision, unless a job of its kind has failed recently.
func (p *pass) proposeJob(job Job) {
	if job.Kind == p.failures.kind && !p.hasReached(p.failures.retryTime) {
		p.decision.WaitReason, p.isBackingOff = p.failures.message, true
		return
	}
	job.Incarnation, job.Placement, job.intents = p.Incarnation, p.placement, p.record.Intents
	job.FailureTolerance, job.IsOverdue, job.DueTime = p.decision.Status.FailureTolerance, p.isOverdue(job.Kind), p.getDueTime(&job)
	if job.Generation == 0 {
		job.Generation = p.placement.Generation
	}
	p.decision.Job = &job
}

// shouldCancelJob reports whether the running job depends on a dead server or delays an urgent repair.
func (p *pass) shouldCancelJob() bool {
	job, status := p.runningJob, &p.decision.Status
	isDown := func(holder Holder) bool { return !p.GetServer(holder.Server).IsLive }
	if isDown(Holder{Server: job.Executor}) || slices.ContainsFunc(job.Targets, isDown) {
		return true
	}
	// A job from before a forced epoch or a fence waits for members that are gone.
	if (p.placement.NeedsTombstones || p.placement.IsFenced()) && job.Placement.Epoch != p.placement.Epoch {
		return true
	}
	isUnreadable := func(holder Holder) bool { return !p.GetServer(holder.Server).canBeRead() }
	if job.Kind != protocol.JobRebuild && slices.ContainsFunc(job.Sources, isUnreadable) {
		return true
	}
	// A rebuild that started before the volume became urgent is paced to last much longer than its replacement.
	isPreemptible := job.Priority > PriorityRedundancy || job.Priority == PriorityRedundancy && job.Kind == protocol.JobRebuild
	p.isPreempted = p.isPreempted || isPreemptible && p.isUrgent() && status.FailureTolerance < job.FailureTolerance
	return p.isPreempted
}

// waitForJobReports keeps the reports from before a job from being mistaken for its result.
func (p *pass) waitForJobReports() bool {
	job := p.unreportedJob
	if job == nil {
		return false
	}
	timeout := shardReportTimeout
	isUnreported := slices.ContainsFunc(job.Targets, func(target Holder) bool {
		return p.GetServer(target.Server).IsLive && !slices.ContainsFunc(p.getReport(target.Server).Shards, func(shard protocol.ShardReport) bool {
			return shard.Generation == job.Generation && shard.ShardIndex == target.Slot && !slices.Contains(p.installIDs, shard.InstallID)
		})
	})
	if job.Kind == protocol.JobScrub {
		isUnreported, timeout = true, reportDelay
	}
	if isUnreported && !p.hasReached(p.jobEndTime.Add(timeout)) {
		p.waitFor("the result of the %s job is not reported yet", job.Kind)
		return true
	}
	p.unreportedJob = nil
	return false
}

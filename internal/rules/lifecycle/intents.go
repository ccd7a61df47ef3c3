package lifecycle

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// intentTimeout is how long a volume may wait without any action before its intents fail.
	intentTimeout = 30 * time.Second
	// maxIntentFailureCount is the number of failures without progress at which the intents fail.
	maxIntentFailureCount = 7
)

func describeIntent(intent Intent) string { return fmt.Sprintf("%s operation", intent.Kind) }

func (p *pass) findIntent(kind protocol.OperationKind) (intent Intent, found bool) {
	for _, intent := range p.record.Intents {
		if intent.Kind == kind && !intent.IsCommitted {
			return intent, true
		}
	}
	return Intent{}, false
}

func (p *pass) hasIntent(kind protocol.OperationKind) bool {
	_, found := p.findIntent(kind)
	return found
}

func (p *pass) endIntent(intent Intent, outcome Outcome) {
	record := p.changeRecord()
	index := slices.Index(record.Intents, intent)
	record.Intents = slices.Delete(record.Intents, index, index+1)
	outcome.Operation = intent.Operation
	p.decision.Change.Outcomes = append(p.decision.Change.Outcomes, outcome)
	p.failures.count, p.waitTime, p.noGarbageTime = 0, time.Time{}, time.Time{}
}

func (p *pass) failIntent(intent Intent, reason string) {
	p.endIntent(intent, Outcome{Failure: fmt.Sprintf("volume %s: %s", p.record.Volume, reason)})
	p.describeChange(string(intent.Kind), describeIntent(intent)+" failed", reason)
}

// isAwaitingDrop reports whether the result of intent depends on an obsolete file that is overdue.
func (p *pass) isAwaitingDrop(intent Intent) bool {
	return slices.ContainsFunc(p.undroppedServers, func(server clustermap.ServerID) bool {
		if intent.Kind == protocol.OperationMove && p.placement.HasMember(server) {
			return false
		}
		return intent.Kind != protocol.OperationSeal && (intent.Source == 0 || intent.Source == server)
	})
}

// selectAwaitedServer prefers, among servers with obsolete files, the one whose drop an intent waits for.
func (p *pass) selectAwaitedServer(servers []clustermap.ServerID) clustermap.ServerID {
	for _, intent := range p.record.Intents {
		if slices.Contains(servers, intent.Source) {
			return intent.Source
		}
	}
	return servers[0]
}

// finishIntents ends the intents whose work is committed. The caller has found no obsolete file outside undroppedServers.
func (p *pass) finishIntents() bool {
	for _, intent := range p.record.Intents {
		isDone := intent.IsCommitted
		switch {
		case intent.Kind == protocol.OperationSeal:
			areLogsDropped := len(p.placement.Replicas) == 0 && p.countLogs() == 0
			// Like a compaction, a seal does not wait for the files that are kept for lost photos.
			isDone = p.isSealed() && (areLogsDropped || p.hasOnlyCorruptNeedlesLeft() && p.decision.Status.ShardCount == clustermap.ShardCount)
		case intent.Kind == protocol.OperationAcceptRollback:
			isDone = p.countSlots(p.hasRolledBackJournal) == 0 && !p.hasRolledBackGeneration()
		case isDone && p.hasUnrecoveredPhotos(intent):
			p.failIntent(intent, "photos are corrupt or unreadable in the surviving files, and give 503; the others are salvaged with their IDs")
			isDone = false
		case isDone && intent.isBackupRestore() && p.decision.Status.IsIncomplete && p.record.RestoreCoveredTime.IsZero():
			p.failIntent(intent, "the backup covers no known time of it, so photos of any age may give 503; the others are restored")
			isDone = false
		case isDone && intent.IsFromPeer && p.placement.Origin == 0 && p.decision.Status.MayLackPhotos:
			p.failIntent(intent, "the peer site may not have received every photo, and those give 503; the others are restored")
			isDone = false
		case intent.Kind == protocol.OperationAcknowledge && !p.isDiscardingOmitted():
			p.failIntent(intent, "more photos became undecodable after the acknowledgement")
		case intent.Kind == protocol.OperationAcknowledge:
			isDone = p.decision.Status.Health != protocol.Unreadable && !p.keepsDamagedFiles()
		case intent.Kind == protocol.OperationDrain && slices.Contains(ListIrreplaceableReplicas(p.record, &p.decision.Status, p.GetServer), intent.Source):
			p.waitFor("the log on server %s may hold photos that no other server has: start that server with all of its disks, or run bellstore acknowledge", intent.Source)
			isDone = false
		case intent.Kind == protocol.OperationDrain && isDone && p.mayHoldNeededShard(intent.Source):
			p.waitFor("server %s may hold a shard with photos that no other server has: start that server with all of its disks, or run bellstore acknowledge", intent.Source)
			isDone = false
		case intent.Kind == protocol.OperationDrain && isDone && !p.getReport(intent.Source).IsEmpty():
			if p.keepsDamagedFiles() {
				p.waitFor("server %s keeps files for photos that the index omits: %s", intent.Source, acknowledgeHint)
			}
			p.waitFor("server %s still holds files that the volume needs", intent.Source)
			isDone = false
		}
		if !isDone || p.isAwaitingDrop(intent) || !p.requireSyncQuorum() {
			continue
		}
		if intent.Generation > p.record.AcknowledgedGeneration {
			// The intent ends in a later pass, when the status and the placement have the acknowledgement.
			p.changeRecord().AcknowledgedGeneration = p.record.getRequestedAcknowledgement()
			p.describeChange(string(intent.Kind), AcknowledgementMessage, "the files of its omitted photos are dropped")
			continue
		}
		if p.endIntent(intent, Outcome{}); intent.isBackupRestore() {
			p.changeRecord().RestoredGeneration = p.placement.Generation
		}
	}
	return p.decision.Change != nil
}

func (p *pass) isPeriodicCheck(job *Job) bool {
	repeatsLogCheck := job.Kind == protocol.JobCheckReplica && containsAll(p.logs.checked, job.logVersions) && job.DiscardsOmitted == p.logs.isCheckedForDiscard
	return repeatsLogCheck || job.Kind == protocol.JobCheckRetained || job.Kind == protocol.JobScrub && job.Priority == PriorityBackground
}

// failStalledIntents gives the operator the reason why the volume makes no progress. Seals and
// repairs continue without an intent.
func (p *pass) failStalledIntents() {
	// A periodic check ends no wait, however often it runs. Neither does the commit of its end.
	job, change := p.decision.Job, p.decision.Change
	isWorking := job != nil && !p.isPeriodicCheck(job) || change != nil && (len(change.Outcomes) > 0 || change.Record.ScrubTime.Equal(p.record.ScrubTime))
	isWaiting := len(p.record.Intents) > 0 && !isWorking && p.decision.QueuedEpochPriority == nil
	if p.hasLasted(isWaiting, &p.waitTime, intentTimeout) || isWaiting && p.failures.count >= maxIntentFailureCount {
		reason, stalled := p.decision.WaitReason, p.record.Intents
		if p.failures.count >= maxIntentFailureCount {
			reason = p.failures.message
		} else if p.blockedMoveReason != "" {
			// Drains and rebalances choose among the same targets, so they fail together. The timeout of the other intents restarts.
			reason, stalled = p.blockedMoveReason, slices.DeleteFunc(slices.Clone(stalled), func(intent Intent) bool {
				return intent != p.blockedMove && (!p.blockedMove.WaitsForTarget || !intent.WaitsForTarget || !intent.isPendingMove())
			})
		}
		for _, intent := range stalled {
			p.failIntent(intent, reason)
		}
		p.decision.Job = nil
	}
}

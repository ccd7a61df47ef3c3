package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// reportDelay is the longest time that a change on a live server takes to appear in its report.
	reportDelay = protocol.HeartbeatInterval * 3 / 2
	// shardReportTimeout bounds the wait for the reports of the shards that a job has installed.
	shardReportTimeout = 5 * time.Second
	// minRetryDelay doubles with each failure, up to maxRetryDoublingCount times.
	minRetryDelay         = 250 * time.Millisecond
	maxRetryDoublingCount = 7
	// maxInPlaceFailureCount is the number of failures after which a shard is rebuilt on another server.
	maxInPlaceFailureCount = 4
	// transferFailureTimeout is how long a member keeps its slot after its first failed transfer. It exceeds the time
	// for which a stopped server still counts as live.
	transferFailureTimeout = 10 * time.Second
)

// Planner holds the leader's volatile knowledge of one volume: the results of its jobs and orders.
// The zero value is ready for use. Losing it costs only repeated work. It is not safe for concurrent use.
type Planner struct {
	// progress is nil for an idle volume, which keeps 100,000 planners small.
	progress *progress
}

type progress struct {
	sentOrders []sentOrder
	fence      fenceProgress
	runningJob *Job
	// isPreempted is set once runningJob is canceled for more urgent work, which has been due since preemptionTime.
	isPreempted    bool
	preemptionTime time.Time
	// preemptedCorruptFileCount stands for the result of a preempted scrub job.
	preemptedCorruptFileCount int
	// undroppedServers lists the live servers with obsolete files, once dropTimeout has passed since dropTime.
	undroppedServers []clustermap.ServerID
	// installIDs are the shard copies that were reported when the last job started.
	installIDs []clustermap.InstallID
	// unreportedJob succeeded at jobEndTime, and its results may not be reported yet.
	unreportedJob *Job
	jobEndTime    time.Time
	// encodeJob succeeded, and its generation is not committed yet.
	encodeJob *Job
	// prepared lists the copies that this leader installed for a slot change. No earlier drop order
	// can name their install IDs.
	prepared []Holder
	logs     logProgress
	scrub    scrubProgress
	// scrubErrors holds the failure of each server whose last scrub job did not finish.
	scrubErrors map[clustermap.ServerID]error
	damage      damageProgress
	failures    failureHistory
	// catchUpStartTimes is maintained by trackCatchUps.
	catchUpStartTimes map[clustermap.ServerID]time.Time
	// uncountedWaitTime starts the part of the wait for a late replica that Record.LateReplicaWait lacks.
	uncountedWaitTime time.Time
	// recoveryOperation is the last restore or salvage that the planner has seen.
	recoveryOperation uint64
	// mergedEpoch is that of the last protocol.JobMergeJournals that has succeeded.
	mergedEpoch clustermap.Epoch
	// epochTime is when this planner last issued an epoch.
	epochTime time.Time
	// Each of these is when a condition was first seen, and is zero while the condition is false.
	freezeTime, moveTime, laggingLogTime, thresholdTime, noGarbageTime, waitTime, dropTime, noTargetsTime time.Time
}

// failureHistory describes the failures since the volume last made progress.
type failureHistory struct {
	count     int
	kind      protocol.JobKind
	message   string
	retryTime time.Time
	// consecutiveCount counts the failures from startTime until a job of kind succeeds. Unlike count, it outlasts an intent.
	consecutiveCount int
	startTime        time.Time
	// discardCount counts the generations and moves that were given up from discardTime on. A job that succeeds does not reset it.
	discardCount int
	discardTime  time.Time
	// transferFailures describes the encodes that have failed on each target since it was last down.
	transferFailures map[clustermap.ServerID]transferFailures
	// outOfSpaceCount counts the encodes that failed on a full target.
	outOfSpaceCount int
	// excluded lists the servers that are avoided as targets.
	excluded []clustermap.ServerID
}

func (h *failureHistory) recordFailure(kind protocol.JobKind, message string, now time.Time) {
	h.kind, h.message = kind, message
	h.retryTime = now.Add(minRetryDelay << min(h.count, maxRetryDoublingCount))
	h.count++
	if h.consecutiveCount++; h.consecutiveCount == 1 {
		h.startTime = now
	}
}

// recordDiscard is recordFailure for work whose result could not be committed.
func (h *failureHistory) recordDiscard(kind protocol.JobKind, message string, now time.Time) {
	h.recordFailure(kind, message, now)
	if h.discardCount++; h.discardCount == 1 {
		h.discardTime = now
	}
}

type transferFailures struct {
	count     int
	startTime time.Time
}

func (h *failureHistory) recordTransferFailures(servers []clustermap.ServerID, now time.Time) {
	if h.transferFailures == nil {
		h.transferFailures = map[clustermap.ServerID]transferFailures{}
	}
	for _, server := range servers {
		failures := h.transferFailures[server]
		if failures.count++; failures.count == 1 {
			failures.startTime = now
		}
		h.transferFailures[server] = failures
	}
}

func (h *failureHistory) excludeServer(server clustermap.ServerID) {
	if !slices.Contains(h.excluded, server) {
		h.excluded = append(h.excluded, server)
	}
}

// Plan returns what to do next. record must be the latest committed one; its Placement is nil for a
// volume that only the servers know. Call Plan again after a change to record, reports, a server's
// state or the incarnation, after FinishJob and RecordFence, and at Decision.WakeTime.
func (p *Planner) Plan(environment *Environment, record *Record, reports []Report) Decision {
	if p.progress == nil {
		p.progress = &progress{}
	}
	current := pass{
		Environment: environment,
		progress:    p.progress,
		inventory:   newInventory(record.Placement, reports, environment.GetServer),
		record:      record,
	}
	current.isNew = isNewVolume(environment, record)
	current.awaitsFirstReports = current.isNew && record.Placement.State == clustermap.Writable
	current.trackCatchUps()
	if current.planVolume(); record.Placement != nil {
		current.reportStall()
		current.reportMissedDeadlines()
		current.reportFailedScrubs()
		current.explainUncountedCopies()
		current.reportTolerance()
	}
	current.decision.LaggingServers = current.listLaggingServers()
	if current.isIdle() {
		p.progress = nil
	}
	return current.decision
}

// StartJob records that job, from the latest decision, is running. reports are those of that decision.
func (p *Planner) StartJob(job *Job, reports []Report) {
	p.progress.runningJob, p.progress.installIDs = job, nil
	p.progress.isPreempted, p.progress.preemptionTime, p.progress.preemptedCorruptFileCount = false, time.Time{}, 0
	for _, report := range reports {
		for _, shard := range report.Shards {
			p.progress.installIDs = append(p.progress.installIDs, shard.InstallID)
		}
	}
}

// FinishJob records the result of the running job. If err is set, status is the last one received, or nil.
func (p *Planner) FinishJob(status *protocol.JobStatus, err error, now time.Time) {
	state, job := p.progress, p.progress.runningJob
	state.runningJob, state.jobEndTime = nil, now
	if job.Kind == protocol.JobCheckRetained {
		state.damage.checkTime = now
	}
	if err != nil && state.isPreempted {
		state.scrub.corruptFileCount += state.preemptedCorruptFileCount
		return
	}
	if err != nil {
		state.recordJobFailure(job, cmp.Or(status, &protocol.JobStatus{}).FailedTargets, err, now)
		return
	}
	if job.Kind == state.failures.kind {
		state.failures.consecutiveCount = 0
	}
	if job.Kind == protocol.JobRebuild {
		job = new(*job)
		job.Targets = slices.DeleteFunc(slices.Clone(job.Targets), func(target Holder) bool { return slices.Contains(status.FailedTargets, target.Server) })
	}
	if len(job.Targets) > 0 || status.CorruptFileCount > 0 {
		state.unreportedJob = job
	}
	switch job.Kind {
	case protocol.JobEncode:
		job.Generation += clustermap.Generation(status.GenerationOffset)
		state.encodeJob, job.omittedCount = job, status.MissingNeedleCount
	case protocol.JobCopy, protocol.JobRebuild:
		state.prepared = append(state.prepared, job.Targets...)
	case protocol.JobCheckReplica:
		if state.logs.hasMissingNeedles && (status.IsRecoverable || status.MissingNeedleCount == 0) {
			// Omitted needles are readable or deleted, so an encode of the same logs can now add to the index, or complete it.
			state.logs.encoded = nil
		}
		state.logs.isCheckedForDiscard = job.DiscardsOmitted
		state.logs.checked, state.logs.checkTime, state.logs.hasMissingNeedles = job.logVersions, now, status.MissingNeedleCount > 0
	case protocol.JobMergeJournals:
		state.mergedEpoch = job.Placement.Epoch
	case protocol.JobCheckRetained:
		if status.IsRecoverable {
			state.damage.recoverableGeneration = job.Generation
		}
	case protocol.JobScrub:
		if state.logs.hasMissingNeedles && slices.ContainsFunc(state.logs.checked, func(log logVersion) bool { return log.server == job.Executor }) {
			// The scrub may have read the needles that the index omits.
			state.logs.checkTime = time.Time{}
		}
		delete(state.scrubErrors, job.Executor)
		state.scrub.servers = append(state.scrub.servers, job.Executor)
		state.scrub.corruptFileCount += status.CorruptFileCount
	}
}

func (p *progress) recordJobFailure(job *Job, failedTargets []clustermap.ServerID, err error, now time.Time) {
	p.failures.recordFailure(job.Kind, fmt.Sprintf("%s job on server %s failed: %v", job.Kind, job.Executor, err), now)
	if job.Kind == protocol.JobScrub {
		p.recordScrubError(job.Executor, err)
	}
	// A rebuild with fewer than 10 intact shards depends on the blocks of corrupt ones.
	if job.Kind == protocol.JobRebuild && job.FailureTolerance < 0 && errors.Is(err, errcode.Unavailable) {
		p.damage.undecodableGeneration = job.Generation
	}
	if job.Kind == protocol.JobEncode {
		if errors.Is(err, errcode.OutOfSpace) {
			p.failures.outOfSpaceCount++
		}
		// If every remote target fails, the fault is the executor's.
		if len(failedTargets) < len(job.Targets)-1 {
			p.failures.recordTransferFailures(failedTargets, now)
		}
		return
	}
	excludesMembers := errors.Is(err, errcode.OutOfSpace) || p.failures.count >= maxInPlaceFailureCount
	for _, target := range job.Targets {
		isSuspect := len(failedTargets) == 0 || slices.Contains(failedTargets, target.Server)
		if isSuspect && (excludesMembers || !job.Placement.HasMember(target.Server)) {
			p.failures.excludeServer(target.Server)
		}
	}
}

package lifecycle

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// logCheckInterval is the time between checks of logs with unindexed needles, whose tombstones the last
// executor may have lacked. It exceeds intentTimeout, so that a stalled operation still fails.
const logCheckInterval = 5 * time.Minute

// logVersion identifies the content of a needle log, so that a log that changes is checked again.
type logVersion struct {
	server      clustermap.ServerID
	fileBytes   int64
	needleCount int64
	isCaughtUp  bool
}

// logProgress holds the results of comparing the logs of a sealed volume with one generation.
type logProgress struct {
	generation clustermap.Generation
	// encoded lists the logs that this leader encoded the generation from.
	encoded []logVersion
	// checked lists the logs of the last check, which ended at checkTime. hasMissingNeedles is its result.
	checked           []logVersion
	checkTime         time.Time
	hasMissingNeedles bool
	// renewalTime is when Planner.RenewLogCheck last made a check due, or zero.
	renewalTime time.Time
	// isCheckedForDiscard is set once a check has run during the current acknowledge operation.
	isCheckedForDiscard bool
	// missingLogTime is when a live replica was first seen without a log, or zero.
	missingLogTime time.Time
	// markedLogTime is when a live replica was first seen with a marked log, or zero.
	markedLogTime time.Time
	// awaitsLateReplica is set once the logs of generation have been kept only for waitForLateReplica.
	awaitsLateReplica bool
}

func (r *Report) getLogVersion() logVersion {
	return logVersion{r.Server, r.Replica.FileBytes, r.Replica.NeedleCount, r.Replica.IsCaughtUp}
}

func (p *pass) listLogVersions(logs []Holder) []logVersion {
	var versions []logVersion
	for _, log := range logs {
		versions = append(versions, p.getReport(log.Server).getLogVersion())
	}
	return versions
}

func containsAll(versions, subset []logVersion) bool {
	return !slices.ContainsFunc(subset, func(version logVersion) bool { return !slices.Contains(versions, version) })
}

// isLogRedundant reports whether each needle of the log on server is indexed, tombstoned or discarded.
func (p *pass) isLogRedundant(server clustermap.ServerID) bool {
	return p.logs.generation == p.placement.Generation && !p.needsLogs() && slices.Contains(p.logs.checked, p.getReport(server).getLogVersion())
}

// needsLogs reports whether the checked logs hold needles that the index lacks. An operator can discard
// only those that an encode of the same logs has found corrupt.
func (p *pass) needsLogs() bool {
	areDiscarded := p.isDiscardingOmitted() && p.hasOnlyCorruptNeedlesLeft()
	return p.logs.hasMissingNeedles && !areDiscarded
}

// hasOnlyCorruptNeedlesLeft reports whether the index lacks needles of the logs that it was encoded from.
func (p *pass) hasOnlyCorruptNeedlesLeft() bool {
	return p.logs.hasMissingNeedles && containsAll(p.logs.encoded, p.logs.checked)
}

// hasPassedCheckExpired reports whether logs have outlasted the check that released them. Their servers keep them if
// the check relied on an unacknowledged tombstone whose only holder is lost.
func (p *pass) hasPassedCheckExpired() bool {
	return len(p.undroppedServers) > 0 && len(p.placement.Replicas) == 0 && len(p.logs.checked) > 0 && !p.logs.hasMissingNeedles &&
		p.hasReached(p.logs.checkTime.Add(logCheckInterval))
}

// retireLogs makes the logs of a sealed volume obsolete, once the shards hold all of their needles.
func (p *pass) retireLogs() bool {
	status := &p.decision.Status
	if !p.isSealed() || p.countLogs() == 0 && len(p.placement.Replicas) == 0 || status.ShardCount == 0 {
		return false
	}
	if p.logs.generation != p.placement.Generation || p.hasPassedCheckExpired() {
		p.logs = logProgress{generation: p.placement.Generation}
	}
	if logs := p.listLogs(); len(logs) > 0 {
		if p.checkLogs(logs) {
			return true
		}
		if p.encodeMissingNeedles(logs) {
			// An encode that waits for a full member must not block the move of that member's slot.
			return p.hasEnoughTargets(logs) || p.hasAction()
		}
		if p.needsLogs() {
			p.waitFor("the logs are kept for photos that could not be encoded: %s", acknowledgeHint)
			return false
		}
	}
	if shardCount := p.countFencedShards(p.placement.Generation, p.placement.Epoch); shardCount < clustermap.ShardCount {
		p.waitFor("the logs are kept because only %d of %d shards are intact", shardCount, clustermap.ShardCount)
		return false
	}
	if len(p.placement.Replicas) == 0 {
		return false
	}
	if status.IsIncomplete && p.waitForReplicas() {
		return p.decision.Change != nil
	}
	if next := p.issueEpoch(); next != nil {
		next.Replicas, p.changeRecord().AbsentReplicas = nil, listNeededReplicas(p.record, status)
	}
	return true
}

// waitForReplicas reports whether a listed replica may still supply a log that completes the index.
func (p *pass) waitForReplicas() bool {
	lacksLog := func(server clustermap.ServerID) bool {
		return p.GetServer(server).IsLive && !p.getReport(server).hasLog()
	}
	mayReturn := func(server clustermap.ServerID) bool {
		return !p.GetServer(server).IsLive && !p.isLost(server, p.RepairDelay)
	}
	isLogMissing := slices.ContainsFunc(p.placement.Replicas, lacksLog)
	switch hasTimedOut := p.hasLasted(isLogMissing, &p.logs.missingLogTime, catchUpTimeout); {
	case isLogMissing && !hasTimedOut:
		p.waitFor("the index is incomplete and a replica has not created its log")
	case slices.ContainsFunc(p.placement.Replicas, mayReturn):
		p.waitFor("the index is incomplete and a replica is down")
	default:
		return p.waitForLateReplica()
	}
	return true
}

// encodeMissingNeedles encodes the volume again if logs can add needles or complete its index.
func (p *pass) encodeMissingNeedles(logs []Holder) bool {
	// The encoder omits a needle that is corrupt in every log, and would do so again until a check can read one.
	if containsAll(p.logs.encoded, p.listLogVersions(logs)) {
		return false
	}
	if p.logs.hasMissingNeedles {
		p.proposeEncode(logs, PriorityRedundancy, "a log holds needles that the shards lack")
		return true
	}
	isUnionComplete := len(logs) >= clustermap.ReplicaCount || p.getReport(logs[0].Server).Replica.IsCaughtUp
	if p.decision.Status.IsIncomplete && isUnionComplete && p.placement.Origin == 0 {
		p.proposeEncode(logs, PriorityRedundancy, "the index is incomplete and the logs can complete it")
		return true
	}
	return false
}

func (p *pass) checkLogs(logs []Holder) bool {
	versions := p.listLogVersions(logs)
	isDiscarding := p.isDiscardingOmitted()
	p.logs.isCheckedForDiscard = p.logs.isCheckedForDiscard && isDiscarding
	isOutdated := p.logs.hasMissingNeedles &&
		(len(versions) != len(p.logs.checked) || isDiscarding && !p.logs.isCheckedForDiscard || p.hasReached(p.logs.checkTime.Add(logCheckInterval)))
	if containsAll(p.logs.checked, versions) && !isOutdated {
		return false
	}
	var indexHolders []Holder
	for slot, server := range p.placement.Holders() {
		if holder := (Holder{server, slot}); p.hasIntactShard(holder) {
			indexHolders = append(indexHolders, holder)
		}
	}
	// The executor must reach every log, which no replica does if the links of one to the others are down.
	localLogs := logs
	if p.failures.kind == protocol.JobCheckReplica {
		localLogs = nil
	}
	p.proposeJob(Job{
		Kind: protocol.JobCheckReplica, Executor: p.chooseExecutor(localLogs, indexHolders), Sources: logs,
		Priority: PriorityRedundancy, Reason: "a sealed volume still has logs", DiscardsOmitted: isDiscarding, logVersions: versions,
	})
	return true
}

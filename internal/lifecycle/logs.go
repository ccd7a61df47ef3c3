package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
)

// logVersion identifies the content of a needle log, so that a log that changes is checked again.
type logVersion struct {
	server      clustermap.ServerID
	fileBytes   int64
	needleCount int64
}

// logProgress holds the results of comparing the logs of a sealed volume with one generation.
type logProgress struct {
	generation clustermap.Generation
	// encoded lists the logs that this leader encoded the generation from.
	encoded []Holder
	// proposed are the sources of the last proposed check. checked have no needle that the generation lacks.
	proposed, checked []logVersion
	hasMissingNeedles bool
}

func (l *logProgress) recordCheck(missingNeedleCount int) {
	l.hasMissingNeedles = missingNeedleCount > 0
	if !l.hasMissingNeedles {
		l.checked = l.proposed
	}
}

func (p *pass) getLogVersion(server clustermap.ServerID) logVersion {
	log := p.getReport(server).Replica
	return logVersion{server, log.FileBytes, log.NeedleCount}
}

func (p *pass) isLogChecked(server clustermap.ServerID) bool {
	return p.logs.generation == p.placement.Generation && slices.Contains(p.logs.checked, p.getLogVersion(server))
}

// retireLogs makes the logs of a sealed volume obsolete, once the shards hold all of their needles.
func (p *pass) retireLogs() bool {
	status := &p.decision.Status
	if !p.isSealed() || status.ReplicaCount == 0 && len(p.placement.Replicas) == 0 || status.ShardCount == 0 {
		return false
	}
	if p.logs.generation != p.placement.Generation {
		p.logs = logProgress{generation: p.placement.Generation}
	}
	if logs := p.listLogs(); len(logs) > 0 && (p.encodeMissingNeedles(logs) || p.checkLogs(logs)) {
		return true
	}
	if status.ShardCount < clustermap.ShardCount {
		p.waitFor("the logs are kept because only %d of %d shards are intact", status.ShardCount, clustermap.ShardCount)
		return false
	}
	if len(p.placement.Replicas) == 0 {
		return false
	}
	mayReturn := func(server clustermap.ServerID) bool {
		return !p.GetServer(server).IsLive && !p.isLost(server, p.RepairDelay)
	}
	if p.describeGeneration().IsIncomplete && slices.ContainsFunc(p.placement.Replicas, mayReturn) {
		p.waitFor("the index is incomplete and a replica is down")
		return false
	}
	if next := p.issueEpoch(); next != nil {
		next.Replicas = nil
	}
	return true
}

// encodeMissingNeedles encodes the volume again if logs can add needles or complete its index.
func (p *pass) encodeMissingNeedles(logs []Holder) bool {
	if p.logs.hasMissingNeedles {
		p.proposeEncode(logs, PriorityRedundancy, "a log holds needles that the shards lack")
		return true
	}
	isUnionComplete := len(logs) >= clustermap.ReplicaCount || p.getReport(logs[0].Server).Replica.IsCaughtUp
	hasNewLog := slices.ContainsFunc(logs, func(log Holder) bool { return !slices.Contains(p.logs.encoded, log) })
	if p.describeGeneration().IsIncomplete && isUnionComplete && hasNewLog {
		p.proposeEncode(logs, PriorityRedundancy, "the index is incomplete and a replica has returned")
		return true
	}
	return false
}

func (p *pass) checkLogs(logs []Holder) bool {
	if !slices.ContainsFunc(logs, func(log Holder) bool { return !p.isLogChecked(log.Server) }) {
		return false
	}
	p.logs.proposed = nil
	for _, log := range logs {
		p.logs.proposed = append(p.logs.proposed, p.getLogVersion(log.Server))
	}
	var indexHolders []Holder
	for slot, server := range p.placement.Holders() {
		if holder := (Holder{server, slot}); p.hasIntactShard(holder) {
			indexHolders = append(indexHolders, holder)
		}
	}
	p.proposeJob(Job{
		Kind: protocol.JobCheckReplica, Executor: p.chooseExecutor(logs, indexHolders), Sources: logs,
		Priority: PriorityRedundancy, Reason: "a sealed volume still has logs",
	})
	return true
}

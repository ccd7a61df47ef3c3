package lifecycle

import (
	"cmp"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// lateReplicaCommitCount is the number of steps in which a wait is committed. A change of the leader repeats one at most.
const lateReplicaCommitCount = 200

// waitForLateReplica keeps the logs of an incomplete volume with 14 shards, because only all three together complete
// the index. A marked log gets the repair delay for the return of its file, and a server that is down gets MaxGarbageAge,
// because the logs hold deleted photos. An operation that needs the logs dropped ends the wait.
func (p *pass) waitForLateReplica() bool {
	status := &p.decision.Status
	isMarked := func(server clustermap.ServerID) bool {
		return p.getReport(server).hasLog() && p.getReport(server).Replica.IsMarked
	}
	hasMarkExpired := p.hasLasted(slices.ContainsFunc(p.placement.Replicas, isMarked), &p.logs.markedLogTime, p.RepairDelay)
	if !status.MayLackPhotos || hasMarkExpired || p.isDiscardingOmitted() || slices.ContainsFunc(p.record.Intents, p.needsEveryShard) {
		return false
	}
	var lateReplica clustermap.ServerID
	for _, server := range p.placement.Replicas {
		switch state, report := p.GetServer(server), p.getReport(server); {
		case state.IsLive && (!report.hasLog() || report.Replica.IsDamaged):
			return false
		case !state.IsLive && state.IsReplaced:
			return false
		case !state.IsLive || isMarked(server):
			lateReplica = server
		}
	}
	if lateReplica == 0 || p.hasLateReplicaWaitEnded() {
		return false
	}
	p.waitFor("the logs are kept until the log of replica %s returns and completes the index, or until 'bellstore acknowledge'", lateReplica)
	// The shards hold every needle of the logs, so keeping those costs no redundancy.
	if p.logs.awaitsLateReplica = true; status.FailureTolerance == clustermap.ParityShardCount {
		status.Health = protocol.Incomplete
	}
	return true
}

// hasLateReplicaWaitEnded adds up monotonic durations, because the end of the wait cannot be undone, and the wall clock of a leader may be far ahead.
func (p *pass) hasLateReplicaWaitEnded() bool {
	p.uncountedWaitTime = cmp.Or(p.uncountedWaitTime, p.Now)
	startTime := p.uncountedWaitTime
	if p.hasReached(startTime.Add(p.MaxGarbageAge - p.record.LateReplicaWait)) {
		return true
	}
	if p.hasReached(startTime.Add(p.MaxGarbageAge / lateReplicaCommitCount)) {
		p.changeRecord().LateReplicaWait += p.Now.Sub(startTime)
		p.uncountedWaitTime = p.Now
	}
	return false
}

// ListIrreplaceableReplicas returns the replicas that may hold photos that no live server reports.
// They may have lost their slots. The log of a live server with all of its directories shows in its report instead.
func ListIrreplaceableReplicas(record *Record, status *protocol.VolumeStatus, getServer func(clustermap.ServerID) ServerState) []clustermap.ServerID {
	return slices.DeleteFunc(listNeededReplicas(record, status), func(server clustermap.ServerID) bool {
		state := getServer(server)
		return state.IsLive && !state.HasFailedDirectory
	})
}

// listNeededReplicas returns every present or former replica if the volume may lack photos. A live one may run without the disk of its log.
func listNeededReplicas(record *Record, status *protocol.VolumeStatus) []clustermap.ServerID {
	lacksLog := record.Placement.State < clustermap.Sealed && status.ReplicaCount == 0
	// Only a shard shows whether the index is complete.
	isIndexUnknown := record.Placement.State == clustermap.Sealed && status.ShardCount == 0 && record.AcknowledgedGeneration == 0
	if record.Placement.IsFenced() || !status.MayLackPhotos && !lacksLog && !isIndexUnknown {
		return nil
	}
	return slices.Concat(record.Placement.Replicas, record.AbsentReplicas)
}

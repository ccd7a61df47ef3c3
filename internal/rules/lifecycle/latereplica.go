package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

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
		case !state.IsLive && (state.IsReplaced || p.hasReached(p.toMonotonic(state.DownTime).Add(p.MaxGarbageAge))):
			return false
		case !state.IsLive || isMarked(server):
			lateReplica = server
		}
	}
	switch state := p.GetServer(lateReplica); {
	case lateReplica == 0 || !p.record.LateReplicaTime.IsZero() && p.hasReached(p.toMonotonic(p.record.LateReplicaTime).Add(p.MaxGarbageAge)):
		return false
	case !state.IsLive && p.record.LateReplicaTime.IsZero():
		p.changeRecord().LateReplicaTime = state.DownTime
	}
	p.waitFor("the logs are kept until the log of replica %s returns and completes the index, or until 'bellstore acknowledge'", lateReplica)
	// The shards hold every needle of the logs, so keeping those costs no redundancy.
	if p.logs.awaitsLateReplica = true; status.FailureTolerance == clustermap.ParityShardCount {
		status.Health = protocol.Incomplete
	}
	return true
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

package lifecycle

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestLogThatCannotCatchUpLeavesThePoolAndIsSealed(t *testing.T) {
	f := newFixture(t, clustermap.Writable)
	f.editReport(2).Replica = &protocol.ReplicaReport{NeedleCount: 1}
	assert.True(t, f.planAfter(0).AcceptsUploads)
	assert.False(t, f.planAfter(catchUpTimeout).AcceptsUploads)

	f.editReport(2).Replica.IsCaughtUp = true
	assert.True(t, f.planAfter(0).AcceptsUploads)

	f.editReport(2).Replica.IsCaughtUp = false
	assert.Nil(t, f.planAfter(0).Change)
	assert.Nil(t, f.planAfter(maxReplicaDelay-time.Second).Change)
	f.planAfter(time.Second)
	assert.Equal(t, clustermap.Sealing, f.record.Placement.State)
}

func TestAcknowledgementDoesNotCoverALaterLoss(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.record.AcknowledgedGeneration = 20
	for retained, expected := range map[clustermap.Generation]protocol.Health{19: protocol.Healthy, 20: protocol.Incomplete, 21: protocol.Incomplete} {
		for index := range f.reports {
			report := &f.reports[index]
			report.HasUploadMark, report.Shards[0].IsIncomplete = true, true
			report.Shards[0].RetainedGenerations = []clustermap.Generation{retained}
		}
		assert.Equal(t, expected, f.planAfter(0).Status.Health, "retained generation %s", retained)
	}
}

func TestOnlyAnAcknowledgeOperationDiscardsOmittedNeedles(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	const retained = 5
	for index := range f.reports {
		f.reports[index].DeletedBytes, f.reports[index].Shards[0].RetainedGenerations = 1, []clustermap.Generation{retained}
	}
	f.record.AcknowledgedGeneration, f.record.GarbageTime = f.record.Placement.Generation, f.environment.Now
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationCompact}}
	assert.False(t, f.planAfter(0).Job.DiscardsOmitted)

	f.record.Intents[0].Kind = protocol.OperationAcknowledge
	assert.True(t, f.planAfter(0).Job.DiscardsOmitted)

	f.record.AcknowledgedGeneration = retained
	assert.Contains(t, f.planAfter(0).Change.Outcomes[0].Failure, "after the acknowledgement")
}

func TestIncompleteIndexIsNotHealthy(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	for index := range f.reports {
		f.reports[index].Shards[0].IsIncomplete = true
	}
	assert.Equal(t, protocol.Healthy, f.planAfter(0).Status.Health, "the volume never had a photo")
	f.reports[3].HasUploadMark = true
	assert.Equal(t, protocol.Incomplete, f.planAfter(0).Status.Health)
	f.stopServers(1)
	assert.Equal(t, protocol.Degraded, f.planAfter(0).Status.Health)
}

// An executor that lacks a cancellation, or whose version ignores it, counts the omitted needle as missing.
func TestLogsWithUnindexedNeedlesAreCheckedAgain(t *testing.T) {
	f := newFixtureWithUnindexedNeedle(t)
	decision := f.planAfter(0)
	assert.Contains(t, decision.WaitReason, "the logs are kept")
	assert.Equal(t, f.environment.Now.Add(logCheckInterval), decision.WakeTime)

	f.environment.Now = decision.WakeTime
	f.runJob(protocol.JobCheckReplica, protocol.JobStatus{})
	f.planAfter(0)
	assert.Empty(t, f.record.Placement.Replicas)
}

func TestIncompleteIndexWaitsForAMissingLogUntilATimeout(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.record.Placement.Replicas = f.record.Placement.Members[:clustermap.ReplicaCount]
	f.reports[0].Shards[0].IsIncomplete = true
	assert.Contains(t, f.planAfter(0).WaitReason, "has not created its log")
	f.planAfter(catchUpTimeout)
	assert.Empty(t, f.record.Placement.Replicas)
}

func TestVolumeWithADrainedMemberTakesNoUploads(t *testing.T) {
	const slot = clustermap.ShardCount - 1
	for _, isMoving := range []bool{false, true} {
		f := newFixture(t, clustermap.Writable)
		getServer, drained := f.environment.GetServer, f.record.Placement.Members[slot]
		f.environment.GetServer = func(id clustermap.ServerID) ServerState {
			state := getServer(id)
			state.IsDraining = id == drained
			return state
		}
		if isMoving {
			f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationDrain, Slot: slot, Source: drained}}
		}
		assert.Equal(t, isMoving, f.planAfter(0).AcceptsUploads)
		assert.Equal(t, isMoving, f.record.Placement.State == clustermap.Writable)
	}
}

func TestEncodeOfSeveralLogsMovesToMembersWithoutALog(t *testing.T) {
	f := newFixture(t, clustermap.Sealing)
	for _, replica := range f.record.Placement.Replicas {
		f.editReport(replica).Replica = &protocol.ReplicaReport{NeedleCount: 1}
	}
	executors := map[clustermap.ServerID]bool{}
	for range clustermap.ReplicaCount + clustermap.ShardCount {
		job := f.planAfter(time.Minute).Job
		require.NotNil(t, job)
		require.Len(t, job.Sources, clustermap.ReplicaCount)
		executors[job.Executor] = true
		f.planner.StartJob(job, f.reports)
		f.planner.FinishJob(nil, errors.New("a log is unreachable"), f.environment.Now)
	}
	assert.Len(t, executors, clustermap.ShardCount)
}

func TestLogsAreNotKeptForAReplacedReplica(t *testing.T) {
	f := newFixtureWithIncompleteIndex(t)
	f.stopServers(spareServer)
	require.True(t, f.keepsLogsAfter(2*f.environment.RepairDelay))
	getServer := f.environment.GetServer
	f.environment.GetServer = func(id clustermap.ServerID) ServerState {
		state := getServer(id)
		state.IsReplaced = id == spareServer
		return state
	}
	require.False(t, f.keepsLogsAfter(0))
}

package lifecycle

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func (f *fixture) startJob(kind protocol.JobKind) *Job {
	f.t.Helper()
	job := f.planUntilJob()
	require.NotNil(f.t, job)
	require.Equal(f.t, kind, job.Kind)
	f.planner.StartJob(job, f.reports)
	return job
}

func (f *fixture) failEncode(failedTargets ...clustermap.ServerID) {
	f.t.Helper()
	f.startJob(protocol.JobEncode)
	f.planner.FinishJob(&protocol.JobStatus{FailedTargets: failedTargets}, syscall.EIO, f.environment.Now)
}

// requireCancellation plans only at the wake times, and ends the running job once a decision cancels it.
func (f *fixture) requireCancellation(expectedDelay time.Duration) {
	f.t.Helper()
	startTime := f.environment.Now
	for decision := f.planAfter(0); !decision.CancelsJob; decision = f.planAfter(decision.WakeTime.Sub(f.environment.Now)) {
		require.False(f.t, decision.WakeTime.IsZero(), "the job is never canceled")
		require.Less(f.t, f.environment.Now.Sub(startTime), expectedDelay)
	}
	require.Equal(f.t, expectedDelay, f.environment.Now.Sub(startTime))
	f.planner.FinishJob(nil, context.Canceled, f.environment.Now)
}

func (f *fixture) addExpiredGarbage() {
	f.editReport(1).DeletedBytes, f.record.GarbageTime = 1, f.environment.Now.Add(-f.environment.MaxGarbageAge)
}

func TestCompactionReplacesAMemberWhoseTransfersKeepFailing(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.addExpiredGarbage()
	for range maxInPlaceFailureCount {
		f.failEncode(5)
	}
	f.environment.Now = f.environment.Now.Add(time.Minute)
	assert.Equal(t, []Holder{{spareServer + 4, 4}}, f.runJob(protocol.JobCopy, protocol.JobStatus{}).Targets)
	targets := f.startJob(protocol.JobEncode).Targets
	assert.Len(t, targets, clustermap.ShardCount)
	assert.False(t, containsServer(targets, 5))
}

func TestRebuildKeepsTheShardsOfTheTargetsThatWork(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.stopServers(1, 2)
	job := f.startJob(protocol.JobRebuild)
	require.Equal(t, 1, job.SkippableTargetCount)
	f.installShard(job.Targets[1], job.Generation)
	f.planner.FinishJob(&protocol.JobStatus{FailedTargets: []clustermap.ServerID{job.Targets[0].Server}}, nil, f.environment.Now)
	f.planAfter(0)
	assert.Equal(t, job.Targets[1].Server, f.record.Placement.MoveTarget)
}

func TestSealCancelsAScrub(t *testing.T) {
	f := newFixture(t, clustermap.Writable)
	f.record.ScrubTime = time.Time{}
	executor := f.startJob(protocol.JobScrub).Executor
	f.stopServers(executor%clustermap.ReplicaCount + 1)
	f.requireCancellation(maxReplicaDelay + preemptionDelay)
	f.planAfter(0)
	assert.Equal(t, clustermap.Sealing, f.record.Placement.State)
}

func TestRepairCancelsAScrubOrAMoveWhichThenResumes(t *testing.T) {
	for kind, intent := range map[protocol.JobKind]Intent{
		protocol.JobScrub: {Operation: 1, Kind: protocol.OperationScrub},
		protocol.JobCopy:  {Operation: 1, Kind: protocol.OperationMove, Target: spareServer},
	} {
		f := newFixture(t, clustermap.Sealed)
		f.record.Intents = []Intent{intent}
		executor := f.startJob(kind).Executor
		assert.False(t, f.planAfter(time.Minute).CancelsJob)
		f.editReport(9).Shards = nil
		f.requireCancellation(preemptionDelay)
		f.runJob(protocol.JobRebuild, protocol.JobStatus{})
		assert.Equal(t, protocol.Healthy, f.planAfter(0).Status.Health, "the cancellation counts as a failure")
		assert.Equal(t, executor, f.startJob(kind).Executor)
	}
}

func TestUndroppableFileStopsNoMaintenance(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.installShard(Holder{5, 4}, 1)
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationDrain, Source: 1}}
	require.Nil(t, f.planAfter(0).Job)
	assert.False(t, f.planAfter(dropTimeout).Status.IsStalled)

	f.runJob(protocol.JobCopy, protocol.JobStatus{})
	f.planAfter(0)
	f.reportSyncs(append(f.record.Placement.Members[:], spareServer)...)
	f.planAfter(0)
	f.reportSyncs(f.record.Placement.Members[:]...)
	f.planAfter(0)
	require.Empty(t, f.outcomes, "the drained server still has its shard")
	f.reports = f.reports[1:]
	f.planAfter(0)
	assert.Equal(t, []Outcome{{Operation: 1}}, f.outcomes)

	f.record.ScrubTime = time.Time{}
	f.runJob(protocol.JobScrub, protocol.JobStatus{})
	f.record.ScrubTime = f.environment.Now

	decision := f.planAfter(stallTimeout)
	assert.True(t, decision.Status.IsStalled)
	assert.Contains(t, decision.WaitReason, clustermap.ServerID(5).String())
	assert.Len(t, listOrders(decision, OrderDrop), 1)
	f.editReport(5).Shards = f.editReport(5).Shards[:1]
	assert.False(t, f.planAfter(0).Status.IsStalled)
}

func TestMoveWaitsOnlyForTheDropOnItsOwnSource(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.installShard(Holder{spareServer + 1, 4}, f.record.Placement.Generation)
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationMove, Target: spareServer}}
	f.planAfter(0)
	f.planAfter(dropTimeout)
	f.runJob(protocol.JobCopy, protocol.JobStatus{})
	f.planAfter(0)
	f.reportSyncs(append(f.record.Placement.Members[:], spareServer)...)
	f.planAfter(0)
	f.reportSyncs(f.record.Placement.Members[:]...)
	f.planAfter(0)
	require.Equal(t, spareServer, f.record.Placement.Members[0])
	require.Empty(t, f.outcomes, "the source still has its shard")
	f.reports = f.reports[1:]
	f.planAfter(0)
	assert.Equal(t, []Outcome{{Operation: 1}}, f.outcomes)
}

func TestCompactOperationFailsWhileAnOldShardStays(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.installShard(Holder{5, 4}, 1)
	f.addExpiredGarbage()
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationCompact}}
	f.planAfter(0)
	f.planAfter(dropTimeout)
	f.runJob(protocol.JobEncode, protocol.JobStatus{})
	for index := range f.reports {
		report := &f.reports[index]
		report.DeletedBytes, report.Shards = 0, slices.Delete(report.Shards, 0, 1)
	}
	require.Nil(t, f.planUntilJob())
	require.Len(t, f.outcomes, 1)
	assert.Contains(t, f.outcomes[0].Failure, "has not dropped its obsolete files")
}

func TestCompactionThatMakesNoProgressIsStalled(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.addExpiredGarbage()
	f.failEncode()
	f.startJob(protocol.JobEncode)
	assert.False(t, f.planAfter(stallTimeout).Status.IsStalled, "one failure is no stall")
	f.planner.FinishJob(nil, syscall.EIO, f.environment.Now)
	f.failEncode()
	f.failEncode()
	assert.True(t, f.planAfter(0).Status.IsStalled)
	f.startJob(protocol.JobEncode)
	assert.Contains(t, f.planAfter(0).WaitReason, syscall.EIO.Error())
	f.planner.FinishJob(&protocol.JobStatus{}, nil, f.environment.Now)
	assert.False(t, f.planAfter(0).Status.IsStalled)

	f = newFixture(t, clustermap.Sealed)
	f.addExpiredGarbage()
	f.fullServers = []clustermap.ServerID{1, spareServer}
	assert.False(t, f.planAfter(0).Status.IsStalled)
	assert.True(t, f.planAfter(stallTimeout).Status.IsStalled)
}

// The executor of the check had the only copy of a tombstone, so the server of a log refuses its drop.
func TestLogThatStaysAfterItsCheckIsCheckedAndEncodedAgain(t *testing.T) {
	f := newFixture(t, clustermap.Sealing)
	f.runJob(protocol.JobEncode, protocol.JobStatus{})
	f.startJob(protocol.JobCheckReplica)
	f.planner.FinishJob(&protocol.JobStatus{}, nil, f.environment.Now)
	require.Nil(t, f.planUntilJob())
	require.Empty(t, f.record.Placement.Replicas)

	f.environment.Now = f.environment.Now.Add(logCheckInterval)
	f.runJob(protocol.JobCheckReplica, protocol.JobStatus{MissingNeedleCount: 1})
	assert.Len(t, f.runJob(protocol.JobEncode, protocol.JobStatus{}).Sources, clustermap.ReplicaCount)
}

func TestSealAndScrubThatFallBehindAreOverdue(t *testing.T) {
	f := newFixture(t, clustermap.Sealing)
	assert.False(t, f.planAfter(0).Job.IsOverdue)
	assert.True(t, f.planAfter(maxSealDelay).Job.IsOverdue)

	f = newFixture(t, clustermap.Sealed)
	decision := f.planAfter(f.environment.ScrubInterval)
	assert.False(t, decision.Job.IsOverdue)
	f.environment.Now = decision.WakeTime
	assert.True(t, f.planAfter(0).Job.IsOverdue)
}

func TestDrainWaitsForATargetUntilTheIntentTimeout(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	chooseTarget := f.environment.ChooseTarget
	f.environment.ChooseTarget = func(*clustermap.Placement, int, ...clustermap.ServerID) (clustermap.ServerID, error) {
		return 0, errors.New("no live server")
	}
	drain := []Intent{{Kind: protocol.OperationDrain, Source: 1, WaitsForTarget: true}}
	f.record.Intents = drain
	f.planAfter(0)
	f.planAfter(intentTimeout - time.Second)
	require.Empty(t, f.outcomes)
	f.planAfter(time.Second)
	require.Len(t, f.outcomes, 1)
	require.Contains(t, f.outcomes[0].Failure, "no server can take slot 0")

	f.record.Intents = drain
	f.planAfter(0)
	f.environment.ChooseTarget = chooseTarget
	f.runJob(protocol.JobCopy, protocol.JobStatus{})
}

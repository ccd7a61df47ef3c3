package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestHealthyVolumeKeepsNoProgress(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	decision := f.planAfter(0)
	assert.Equal(t, Decision{WakeTime: f.environment.Now.Add(f.environment.ScrubInterval), Status: decision.Status}, decision)
	assert.Equal(t, clustermap.ParityShardCount, decision.Status.FailureTolerance)
	assert.Nil(t, f.planner.progress)
}

func TestFreezeWaitsOutTheLeaseOfAnUnconfirmedReplica(t *testing.T) {
	f := newFixture(t, clustermap.Sealing)
	f.stopServers(1)
	assert.Nil(t, f.planAfter(0).Job)
	assert.Nil(t, f.planAfter(f.environment.LeaseDuration-1).Job)
	f.editReport(2).Replica.IsCaughtUp = false
	job := f.planAfter(1).Job
	require.NotNil(t, job)
	assert.EqualValues(t, 3, job.Executor)
	assert.Len(t, job.Targets, clustermap.ShardCount-1)
}

func TestLogsAreDroppedOnlyAfterAllShardsExistAndACheck(t *testing.T) {
	f := newFixture(t, clustermap.Sealing)
	f.stopServers(14)
	f.runJob(protocol.JobEncode, protocol.JobStatus{})
	f.planAfter(0)
	require.Equal(t, clustermap.Sealed, f.record.Placement.State)
	f.reportSyncs(f.record.Placement.Members[:]...)
	f.runJob(protocol.JobCheckReplica, protocol.JobStatus{})
	decision := f.planAfter(0)
	assert.Nil(t, decision.Change)
	assert.Empty(t, decision.Orders)

	clear(f.downTimes)
	f.runJob(protocol.JobRebuild, protocol.JobStatus{})
	assert.Empty(t, f.planAfter(0).Orders)
	assert.Empty(t, f.record.Placement.Replicas)
	assert.Empty(t, listOrders(f.planAfter(0), OrderDrop))
	f.reportSyncs(f.record.Placement.Members[:]...)
	assert.Len(t, listOrders(f.planAfter(0), OrderDrop), clustermap.ReplicaCount)
}

func TestLateLogWithMissingNeedlesIsEncoded(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.editReport(spareServer).Replica = &protocol.ReplicaReport{NeedleCount: 1}
	assert.Empty(t, f.planAfter(0).Orders)
	f.runJob(protocol.JobCheckReplica, protocol.JobStatus{MissingNeedleCount: 1})
	assert.Empty(t, f.planAfter(0).Orders)
	assert.Equal(t, []Holder{{Server: spareServer}}, f.runJob(protocol.JobEncode, protocol.JobStatus{}).Sources)
}

func TestNeedleThatCannotBeEncodedKeepsItsLogsWithoutALoop(t *testing.T) {
	f := newFixtureWithUnindexedNeedle(t)
	decision := f.planAfter(time.Minute)
	assert.Nil(t, decision.Job)
	assert.Nil(t, decision.Change)
	assert.Contains(t, decision.WaitReason, "could not be encoded")
}

func TestFaultyLogDoesNotBlockTheSeal(t *testing.T) {
	f := newFixture(t, clustermap.Sealing)
	for range clustermap.ReplicaCount {
		job := f.planAfter(time.Minute).Job
		assert.Len(t, job.Sources, clustermap.ReplicaCount)
		f.planner.StartJob(job, f.reports)
		f.planner.FinishJob(nil, errcode.Unavailable, f.environment.Now)
	}
	assert.Len(t, f.planAfter(time.Minute).Job.Sources, 1)
}

func TestIncompleteIndexKeepsItsLogsUntilTheReplicasReturn(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.record.Placement.Replicas = []clustermap.ServerID{1, 2, spareServer}
	for index := range f.reports {
		f.reports[index].Shards[0].IsIncomplete = true
	}
	for _, replica := range f.record.Placement.Replicas {
		f.editReport(replica).Replica = &protocol.ReplicaReport{NeedleCount: 1}
	}
	f.stopServers(spareServer)
	f.runJob(protocol.JobCheckReplica, protocol.JobStatus{})
	assert.Nil(t, f.planAfter(0).Change)
	assert.Equal(t, protocol.Degraded, f.planAfter(0).Status.Health)
	clear(f.downTimes)
	f.runJob(protocol.JobCheckReplica, protocol.JobStatus{})
	assert.Len(t, f.runJob(protocol.JobEncode, protocol.JobStatus{}).Sources, clustermap.ReplicaCount)
}

func TestMoveWaitsForEachSync(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	members := f.record.Placement.Members
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationMove, Target: spareServer}}
	f.runJob(protocol.JobCopy, protocol.JobStatus{})
	assert.Empty(t, f.planAfter(0).Orders)
	require.Equal(t, spareServer, f.record.Placement.MoveTarget)

	f.reportSyncs(members[:9]...)
	f.reportSyncs(spareServer)
	assert.Nil(t, f.planAfter(0).Change, "the source and the target are one slot")
	f.reportSyncs(members[:]...)
	f.editReport(spareServer).SyncedEpoch = clustermap.Epoch{}
	assert.Nil(t, f.planAfter(0).Change, "the target cannot sync")
	f.reportSyncs(spareServer)
	f.editReport(spareServer).Shards[0].IsVerified = false
	assert.Nil(t, f.planAfter(0).Change, "the target has restarted")
	f.editReport(spareServer).Shards[0].IsVerified = true
	f.planAfter(0)
	require.Equal(t, spareServer, f.record.Placement.Members[0])

	assert.Empty(t, listOrders(f.planAfter(0), OrderDrop))
	f.reportSyncs(f.record.Placement.Members[:]...)
	assert.Len(t, listOrders(f.planAfter(0), OrderDrop), 1)
	assert.Len(t, f.record.Intents, 1)
	f.reports = f.reports[1:]
	assert.Equal(t, []Outcome{{Operation: 1}}, f.planAfter(0).Change.Outcomes)
}

func TestMoveIsCanceledWhenItsTargetDies(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	members := f.record.Placement.Members
	f.record.Placement.MoveTarget = spareServer
	f.stopServers(spareServer)
	f.planAfter(0)
	assert.Zero(t, f.record.Placement.MoveTarget)
	assert.Equal(t, members, f.record.Placement.Members)
}

func TestSurplusCopyStaysUntilTheMemberHasVerifiedItsOwn(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.installShard(Holder{spareServer, 0}, f.record.Placement.Generation)
	f.editReport(1).Shards[0].IsVerified = false
	assert.Empty(t, f.planAfter(0).Orders)
	assert.EqualValues(t, 1, f.runJob(protocol.JobCopy, protocol.JobStatus{}).Executor)
	assert.NotEmpty(t, listOrders(f.planAfter(0), OrderDrop))
}

func TestDropAfterRecoveryNeedsAFenceAndANewEpoch(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.environment.Incarnation = 2
	assert.Empty(t, f.planAfter(0).Orders, "an idle volume needs no fence")
	f.installShard(Holder{1, 0}, 8)
	decision := f.planAfter(0)
	require.Equal(t, decision.Orders, listOrders(decision, OrderFence))
	for _, order := range decision.Orders[:clustermap.QuorumSize] {
		assert.Nil(t, f.planAfter(0).Change)
		f.planner.RecordFence(&order, &protocol.FenceResponse{Incarnation: 2, Placements: []*clustermap.Placement{f.record.Placement}})
	}
	assert.Empty(t, f.planAfter(0).Orders)
	assert.Equal(t, clustermap.Epoch{Incarnation: 2, Counter: 6}, f.record.Placement.Epoch)
	f.reportSyncs(f.record.Placement.Members[:]...)
	assert.Len(t, listOrders(f.planAfter(0), OrderDrop), 1)
}

func TestUnknownEpochOfThisIncarnationNeedsAHigherOne(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	newer := *f.record.Placement
	newer.Epoch.Counter++
	f.editReport(3).Epoch = newer.Epoch
	order := f.planAfter(0).Orders[0]
	f.planner.RecordFence(&order, &protocol.FenceResponse{Incarnation: 1, Placements: []*clustermap.Placement{&newer}})
	assert.True(t, f.planAfter(0).NeedsIncarnation)
	f.environment.Incarnation++
	f.planAfter(0)
	assert.Equal(t, &newer, f.record.Placement)
}

func TestRebuildBacksOffAndLeavesAFullServer(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.editReport(1).Shards = nil
	job := f.planAfter(0).Job
	assert.Equal(t, []Holder{{1, 0}}, job.Targets)
	f.planner.StartJob(job, f.reports)
	f.planner.FinishJob(nil, errcode.OutOfSpace, f.environment.Now)
	assert.Nil(t, f.planAfter(minRetryDelay-1).Job)
	assert.Equal(t, []Holder{{spareServer, 0}}, f.planAfter(1).Job.Targets)
}

func TestNothingChangesBelowAQuorum(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	placement := f.record.Placement
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationScrub}}
	f.installShard(Holder{14, 13}, 8)
	f.stopServers(1, 2, 3, 4, 5)
	f.planAfter(0)
	decision := f.planAfter(time.Hour)
	assert.Empty(t, decision.Orders)
	assert.Nil(t, decision.Job)
	assert.Same(t, placement, f.record.Placement)
	assert.Contains(t, decision.Change.Outcomes[0].Failure, "only 9 of 14 members are live")
}

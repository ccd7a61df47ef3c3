package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestUrgentRebuildReplacesARunningOne(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.stopServers(1)
	f.planner.StartJob(f.planAfter(f.environment.RepairDelay).Job, f.reports)
	f.stopServers(2)
	assert.False(t, f.planAfter(0).CancelsJob)
	f.stopServers(3)
	assert.True(t, f.planAfter(0).CancelsJob)
	f.planner.FinishJob(nil, assert.AnError, f.environment.Now)

	job := f.planAfter(minRetryDelay).Job
	assert.Equal(t, PriorityUrgent, job.Priority)
	assert.Len(t, job.Targets, 3)
	f.planner.StartJob(job, f.reports)
	f.stopServers(4)
	assert.False(t, f.planAfter(0).CancelsJob)
}

func TestDrainOfAReplicaDoesNotWaitForTheRepairDelayOfAnotherMember(t *testing.T) {
	const drained, stopped = 2, 9
	f := newFixture(t, clustermap.Sealing)
	f.stopServers(stopped)
	f.runJob(protocol.JobEncode, protocol.JobStatus{})
	f.planAfter(0)
	f.reportSyncs(f.record.Placement.Members[:]...)
	f.runJob(protocol.JobCheckReplica, protocol.JobStatus{})

	// The drain of a server without a log needs no other slot.
	f.record.Intents = []Intent{{Kind: protocol.OperationDrain, Slot: 4, Source: 5}}
	assert.Equal(t, protocol.JobCopy, f.planAfter(0).Job.Kind)

	// A log is dropped only once all 14 shards are intact.
	f.record.Intents = []Intent{{Kind: protocol.OperationDrain, Slot: drained - 1, Source: drained}}
	assert.Equal(t, stopped-1, f.runJob(protocol.JobRebuild, protocol.JobStatus{}).Targets[0].Slot)
}

func TestCatchUpIsOverdueOnlyAfterARepairDelayWithAQuorum(t *testing.T) {
	const restarted = 6
	f := newFixture(t, clustermap.Sealed)
	for _, member := range f.record.Placement.Members {
		f.editReport(member).SyncedEpoch = clustermap.Epoch{}
	}
	f.planAfter(0)
	assert.Nil(t, f.planAfter(2*f.environment.RepairDelay).Job)

	f.reportSyncs(f.record.Placement.Members[:]...)
	f.editReport(restarted).SyncedEpoch = clustermap.Epoch{}
	assert.Nil(t, f.planAfter(0).Job)
	assert.Nil(t, f.planAfter(f.environment.RepairDelay).Job)
	f.planAfter(catchUpTimeout)
	target := f.runJob(protocol.JobRebuild, protocol.JobStatus{}).Targets[0]
	assert.Equal(t, restarted-1, target.Slot)
	f.planAfter(0)
	assert.Equal(t, target.Server, f.record.Placement.MoveTarget)
}

func TestBusyMemberKeepsItsSlotOnlyWithAReason(t *testing.T) {
	const member, slot = 5, 4
	for name, test := range map[string]struct {
		edit           func(*fixture)
		expectedTarget clustermap.ServerID
	}{
		"missing shard": {func(*fixture) {}, spareServer + slot},
		"idle member":   {func(f *fixture) { f.environment.IsBusyTarget = nil }, member},
		"busy spare":    {func(f *fixture) { f.environment.IsBusyTarget = func(clustermap.ServerID) bool { return true } }, member},
		"full rack":     {func(f *fixture) { f.racks = map[clustermap.ServerID]string{member: "a"} }, member},
		"corrupt shard": {func(f *fixture) {
			f.installShard(Holder{member, slot}, f.record.Placement.Generation)
			f.editReport(member).Shards[0].IsCorrupt = true
		}, member},
		"failed attempt": {func(f *fixture) {
			f.planner.StartJob(f.planAfter(0).Job, f.reports)
			f.planner.FinishJob(nil, assert.AnError, f.environment.Now)
		}, member},
	} {
		f := newFixture(t, clustermap.Sealed)
		f.editReport(member).Shards = nil
		f.environment.IsBusyTarget = func(server clustermap.ServerID) bool { return server == member }
		test.edit(f)
		assert.Equal(t, []Holder{{test.expectedTarget, slot}}, f.planAfter(minRetryDelay).Job.Targets, name)
	}
}

func TestErasureIsOverdueOnlyOnceItsCompactionHasHadTime(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.addExpiredGarbage()
	f.record.GarbageTime = f.environment.Now.Add(-f.environment.MaxGarbageAge)
	decision := f.planAfter(0)
	assert.False(t, decision.Status.IsErasureOverdue)
	f.planner.StartJob(decision.Job, f.reports)
	assert.True(t, f.planAfter(f.environment.MaxGarbageAge/deadlineDivisor).Status.IsErasureOverdue)
}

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
	f.grantLeases(f.record.Placement.Members[:]...)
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

	f.grantLeases(f.record.Placement.Members[:]...)
	f.editReport(restarted).SyncedEpoch = clustermap.Epoch{}
	assert.Nil(t, f.planAfter(0).Job)
	assert.Nil(t, f.planAfter(f.environment.RepairDelay).Job)
	f.planAfter(catchUpTimeout)
	target := f.runJob(protocol.JobRebuild, protocol.JobStatus{}).Targets[0]
	assert.Equal(t, restarted-1, target.Slot)
	f.planAfter(0)
	assert.Equal(t, target.Server, f.record.Placement.MoveTarget)
}

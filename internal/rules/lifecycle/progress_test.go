package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// planUntilJob plans once per second while the holders complete their syncs, and returns nil if no job is proposed.
func (f *fixture) planUntilJob() *Job {
	for range 100 {
		for _, server := range f.record.Placement.Holders() {
			f.reportSyncs(server)
		}
		if job := f.planAfter(time.Second).Job; job != nil {
			return job
		}
	}
	return nil
}

func TestSealReplacesMembersUntilTenCanStoreAShard(t *testing.T) {
	for name, servers := range map[string]struct{ down, full []clustermap.ServerID }{
		"4 down and 1 full":    {down: []clustermap.ServerID{1, 2, 13, 14}, full: []clustermap.ServerID{3}},
		"every member is full": {full: []clustermap.ServerID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, clustermap.Sealing)
			f.stopServers(servers.down...)
			f.fullServers = servers.full
			job := f.planUntilJob()
			require.NotNil(t, job)
			assert.Len(t, job.Targets, clustermap.DataShardCount)
			assert.Equal(t, f.record.Placement.Replicas, f.record.Placement.Members[:clustermap.ReplicaCount], "a log serves reads only on a member")
		})
	}
}

func TestSealMovesNoSlotToAnotherFullServer(t *testing.T) {
	f := newFixture(t, clustermap.Sealing)
	placement := f.record.Placement
	for server := range 2 * spareServer {
		f.fullServers = append(f.fullServers, server)
	}
	assert.Nil(t, f.planUntilJob())
	assert.Same(t, placement, f.record.Placement)
}

func TestLateLogDoesNotBlockTheMoveOfAFullMember(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.fullServers = []clustermap.ServerID{5}
	f.editReport(2).Replica = &protocol.ReplicaReport{NeedleCount: 1}
	f.runJob(protocol.JobCheckReplica, protocol.JobStatus{MissingNeedleCount: 1})
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationDrain, Slot: 4, Source: 5}}
	f.runJob(protocol.JobCopy, protocol.JobStatus{})
	job := f.planUntilJob()
	require.NotNil(t, job)
	assert.Equal(t, []Holder{{Server: 2}}, job.Sources)
	assert.Len(t, job.Targets, clustermap.ShardCount)
}

func TestDrainOfAMoveTargetMovesItsSlotAgain(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	const drained = spareServer + 1
	f.record.Placement.MoveTarget = drained
	f.installShard(Holder{drained, 0}, f.record.Placement.Generation)
	f.reportSyncs(drained)
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationDrain, Source: drained}}
	f.planAfter(0)
	require.Equal(t, drained, f.record.Placement.Members[0])
	f.reports = f.reports[1:]
	assert.Equal(t, []Holder{{spareServer, 0}}, f.runJob(protocol.JobCopy, protocol.JobStatus{}).Targets)
}

// The seal has skipped 4 full members, and another member is lost before their repair.
func TestEncodeThatRepairsADegradedSealReplacesMembers(t *testing.T) {
	f := newFixture(t, clustermap.Sealing)
	f.fullServers = []clustermap.ServerID{11, 12, 13, 14}
	f.runJob(protocol.JobEncode, protocol.JobStatus{})
	f.planAfter(0)
	f.stopServers(10)
	f.fullServers = append(f.fullServers, 4)
	job := f.planUntilJob()
	require.NotNil(t, job)
	assert.Equal(t, protocol.JobEncode, job.Kind)
	assert.True(t, f.record.Placement.HasMember(4), "a member with an intact shard was replaced")
}

func TestDeleteOfANeedleThatIsCorruptInEveryLogCompletesTheIndex(t *testing.T) {
	f := newFixtureWithUnindexedNeedle(t)
	for index := range f.reports {
		f.reports[index].Shards[0].IsIncomplete = true
	}
	f.environment.Now = f.planAfter(0).WakeTime
	f.runJob(protocol.JobCheckReplica, protocol.JobStatus{})
	assert.Len(t, f.runJob(protocol.JobEncode, protocol.JobStatus{}).Sources, clustermap.ReplicaCount)
}

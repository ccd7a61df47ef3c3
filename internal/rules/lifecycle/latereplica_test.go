package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// newFixtureWithIncompleteIndex has 14 shards, and the logs of three restarted replicas. Replica 15 has lost its slot.
func newFixtureWithIncompleteIndex(t *testing.T) *fixture {
	f := newFixture(t, clustermap.Sealed)
	f.environment.ScrubInterval = 24 * time.Hour
	f.record.Placement.Replicas = []clustermap.ServerID{1, 2, spareServer}
	for index := range f.reports {
		f.reports[index].HasUploadMark, f.reports[index].Shards[0].IsIncomplete = true, true
	}
	for _, replica := range f.record.Placement.Replicas {
		f.editReport(replica).Replica = &protocol.ReplicaReport{FileBytes: 100, NeedleCount: 1}
	}
	return f
}

// keepsLogsAfter treats an encode like a check, because the same logs give another incomplete index.
func (f *fixture) keepsLogsAfter(delay time.Duration) bool {
	if job := f.planAfter(delay).Job; job != nil {
		f.planner.progress.logs.checked, f.planner.progress.logs.encoded = job.logVersions, job.logVersions
		f.planAfter(0)
	}
	return len(f.record.Placement.Replicas) > 0
}

func TestLogsAreKeptForTheFileOfAMarkedLogDuringTheRepairDelay(t *testing.T) {
	f := newFixtureWithIncompleteIndex(t)
	f.editReport(1).Replica.IsMarked = true
	require.True(t, f.keepsLogsAfter(0))
	require.True(t, f.keepsLogsAfter(f.environment.RepairDelay-time.Second))
	require.False(t, f.keepsLogsAfter(time.Second))
}

func TestLogsAreKeptForAStoppedReplicaUntilTheMaximumGarbageAge(t *testing.T) {
	for name, endWait := range map[string]func(f *fixture){
		"garbage age":     func(f *fixture) { f.environment.Now = f.environment.Now.Add(f.environment.MaxGarbageAge) },
		"acknowledgement": func(f *fixture) { f.record.AcknowledgedGeneration = f.record.Placement.Generation },
		"drop-files": func(f *fixture) {
			f.record.Intents = []Intent{{Kind: protocol.OperationAcknowledge, Generation: f.record.Placement.Generation}}
		},
		"seal":  func(f *fixture) { f.record.Intents = []Intent{{Kind: protocol.OperationSeal}} },
		"drain": func(f *fixture) { f.record.Intents = []Intent{{Kind: protocol.OperationDrain, Source: 1}} },
	} {
		f := newFixtureWithIncompleteIndex(t)
		f.stopServers(spareServer)
		require.True(t, f.keepsLogsAfter(2*f.environment.RepairDelay), name)
		require.Equal(t, protocol.Incomplete, f.planAfter(0).Status.Health, name)
		endWait(f)
		require.False(t, f.keepsLogsAfter(0), name)
	}
}

func TestStoppedReplicaIsNotDrainedAfterTheOtherLogsAreReleased(t *testing.T) {
	f := newFixtureWithIncompleteIndex(t)
	f.stopServers(spareServer)
	f.editReport(1).Replica.IsMarked = true
	require.True(t, f.keepsLogsAfter(0))
	require.True(t, f.keepsLogsAfter(2*f.environment.RepairDelay))
	require.False(t, f.keepsLogsAfter(f.environment.RepairDelay))
	f.editReport(1).Replica, f.editReport(2).Replica = nil, nil
	f.reportSyncs(f.record.Placement.Members[:]...)
	f.record.Intents = []Intent{{Kind: protocol.OperationDrain, Source: spareServer, IsCommitted: true}}
	require.Contains(t, f.planAfter(0).WaitReason, "may hold photos that no other server has")

	f.record.AcknowledgedGeneration = f.record.Placement.Generation
	f.planAfter(0)
	f.reportSyncs(f.record.Placement.Members[:]...)
	f.planAfter(0)
	require.Equal(t, []Outcome{{}}, f.outcomes)
}

func TestRestartOfTheMastersDoesNotRenewTheWaitForALateReplica(t *testing.T) {
	f := newFixtureWithIncompleteIndex(t)
	f.stopServers(spareServer)
	require.True(t, f.keepsLogsAfter(2*f.environment.RepairDelay))
	require.True(t, f.keepsLogsAfter(f.environment.MaxGarbageAge/2))
	f.planner = Planner{}
	f.stopServers(spareServer)
	require.True(t, f.keepsLogsAfter(2*f.environment.RepairDelay))
	require.False(t, f.keepsLogsAfter(f.environment.MaxGarbageAge/2))
}

func TestLeaderWhoseClockIsAheadDoesNotEndTheWaitForALateReplica(t *testing.T) {
	f := newFixtureWithIncompleteIndex(t)
	f.environment.ScrubInterval = 100 * f.environment.MaxGarbageAge
	f.stopServers(spareServer)
	require.True(t, f.keepsLogsAfter(2*f.environment.RepairDelay))
	f.planner = Planner{}
	require.True(t, f.keepsLogsAfter(2*f.environment.MaxGarbageAge))
	require.False(t, f.keepsLogsAfter(f.environment.MaxGarbageAge))
}

func TestReplicaThatRanWithoutItsLogIsNotDrainedOnceItStops(t *testing.T) {
	f := newFixtureWithIncompleteIndex(t)
	f.editReport(spareServer).Replica = &protocol.ReplicaReport{IsMarked: true}
	require.True(t, f.keepsLogsAfter(0))
	require.False(t, f.keepsLogsAfter(f.environment.RepairDelay))
	f.editReport(1).Replica, f.editReport(2).Replica, f.editReport(spareServer).Replica = nil, nil, nil
	f.stopServers(spareServer)
	f.reportSyncs(f.record.Placement.Members[:]...)
	f.record.Intents = []Intent{{Kind: protocol.OperationDrain, Source: spareServer, IsCommitted: true}}
	require.Contains(t, f.planAfter(0).WaitReason, "may hold photos that no other server has")
}

func TestRunningReplicaIsNotDrainedWhileADirectoryIsOutOfService(t *testing.T) {
	f := newFixtureWithIncompleteIndex(t)
	f.editReport(spareServer).Replica = &protocol.ReplicaReport{IsMarked: true}
	require.True(t, f.keepsLogsAfter(0))
	require.False(t, f.keepsLogsAfter(f.environment.RepairDelay))
	f.editReport(1).Replica, f.editReport(2).Replica, f.editReport(spareServer).Replica = nil, nil, nil
	f.reportSyncs(f.record.Placement.Members[:]...)
	getServer := f.environment.GetServer
	f.environment.GetServer = func(id clustermap.ServerID) ServerState {
		state := getServer(id)
		state.HasFailedDirectory = id == spareServer
		return state
	}
	f.record.Intents = []Intent{{Kind: protocol.OperationDrain, Source: spareServer, IsCommitted: true}}
	require.Contains(t, f.planAfter(0).WaitReason, "may hold photos that no other server has")
}

func TestStoppedReplicaIsIrreplaceableWhileNoShardIsReported(t *testing.T) {
	f := newFixtureWithIncompleteIndex(t)
	f.record.Placement.Replicas, f.record.AbsentReplicas = nil, []clustermap.ServerID{spareServer}
	f.stopServers(spareServer)
	f.stopServers(f.record.Placement.Members[:]...)
	status := f.planAfter(0).Status
	require.Equal(t, f.record.AbsentReplicas, ListIrreplaceableReplicas(f.record, &status, f.environment.GetServer))

	f.record.AcknowledgedGeneration = f.record.Placement.Generation
	require.Empty(t, ListIrreplaceableReplicas(f.record, &status, f.environment.GetServer))
}

// A listing of such a volume fails, because an earlier release stored the mark after its first reply.
func TestIncompleteIndexWithANeedleAndNoUploadMarkWaitsForALateReplica(t *testing.T) {
	f := newFixtureWithIncompleteIndex(t)
	for _, member := range f.record.Placement.Members {
		report := f.editReport(member)
		report.HasUploadMark, report.Shards[0].NeedleCount = false, 1
	}
	f.stopServers(spareServer)
	require.True(t, f.keepsLogsAfter(2*f.environment.RepairDelay))
	require.True(t, f.planAfter(0).Status.MayLackPhotos)
}

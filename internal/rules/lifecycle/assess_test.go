package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestMissingLogsMatterOnlyAfterAnUpload(t *testing.T) {
	placement := &clustermap.Placement{Volume: 1, Replicas: []clustermap.ServerID{1, 2, 3}}
	for slot := range placement.Members {
		placement.Members[slot] = clustermap.ServerID(slot + 1)
	}
	getLiveServer := func(clustermap.ServerID) ServerState { return ServerState{IsLive: true} }
	var reports []Report
	for _, member := range placement.Members {
		reports = append(reports, Report{member, protocol.VolumeReport{SyncedEpoch: clustermap.Epoch{Counter: 1}}})
	}
	require.Equal(t, protocol.Healthy, assessVolume(placement, reports, getLiveServer).Health)

	reports[3].HasUploadMark = true
	require.Equal(t, protocol.Unreadable, assessVolume(placement, reports, getLiveServer).Health)
}

func TestMarkedLogDegradesItsVolume(t *testing.T) {
	f := newFixture(t, clustermap.Writable)
	require.Equal(t, protocol.Healthy, f.planAfter(0).Status.Health)
	f.editReport(f.record.Placement.Replicas[0]).Replica.IsMarked = true
	require.Equal(t, protocol.Degraded, f.planAfter(0).Status.Health)
}

func TestDegradedVolumeReportsThatItMayLackPhotos(t *testing.T) {
	f := newFixture(t, clustermap.Writable)
	f.editReport(1).Replica.IsMarked, f.editReport(1).Replica.IsCaughtUp = true, false
	require.False(t, f.planAfter(0).Status.MayLackPhotos, "the other logs have caught up")
	f.editReport(2).Replica.IsCaughtUp, f.editReport(3).Replica.IsCaughtUp = false, false
	require.True(t, f.planAfter(0).Status.MayLackPhotos)

	f = newFixture(t, clustermap.Sealed)
	f.reports[0].Shards[0].IsIncomplete, f.reports[0].HasUploadMark = true, true
	f.stopServers(5)
	status := f.planAfter(0).Status
	require.Equal(t, protocol.Degraded, status.Health)
	require.True(t, status.MayLackPhotos)
	require.Zero(t, status.AcknowledgedGeneration)
	f.record.AcknowledgedGeneration = f.record.Placement.Generation
	status = f.planAfter(0).Status
	require.False(t, status.MayLackPhotos)
	require.Equal(t, f.record.Placement.Generation, status.AcknowledgedGeneration)

	f.reports[0].Shards[0].RetainedGenerations = []clustermap.Generation{f.record.AcknowledgedGeneration}
	require.Zero(t, f.planAfter(0).Status.AcknowledgedGeneration, "a later loss is not acknowledged")
}

func TestAcknowledgementThatMembersDiscardedIsPublishedAgainAfterTheirUpgrade(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.markIncomplete()
	members, generation := f.record.Placement.Members[:], f.record.Placement.Generation
	f.record.AcknowledgedGeneration = generation
	reportAcknowledgement := func(stored clustermap.Generation, servers ...clustermap.ServerID) {
		for _, server := range servers {
			f.editReport(server).AcknowledgedGeneration = &stored
		}
	}
	require.Equal(t, generation, f.planAfter(0).Change.Record.Placement.AcknowledgedGeneration)
	f.reportSyncs(members...)
	reportAcknowledgement(0, members[1:]...)
	require.Nil(t, f.planAfter(0).Change, "one member runs an earlier version")

	reportAcknowledgement(generation, members[0])
	epoch := f.record.Placement.Epoch
	f.planAfter(0)
	require.True(t, f.record.Placement.Epoch.IsAfter(epoch))
	require.Equal(t, generation, f.record.Placement.AcknowledgedGeneration)

	f.reportSyncs(members[:clustermap.QuorumSize]...)
	reportAcknowledgement(generation, members[:clustermap.QuorumSize]...)
	require.Nil(t, f.planAfter(0).Change, "the other members have yet to store the new epoch")
}

func TestAdoptedAcknowledgementCoversNoLaterLoss(t *testing.T) {
	newAdoptedFixture := func() *fixture {
		f := newFixture(t, clustermap.Sealed)
		f.markIncomplete()
		f.record.Placement.AcknowledgedGeneration = f.record.Placement.Generation
		return f
	}
	f := newAdoptedFixture()
	generation := f.record.Placement.Generation
	require.True(t, f.planAfter(0).IsAdopting)
	require.Equal(t, generation, f.planAfter(0).Status.AcknowledgedGeneration)
	f.reports[0].Shards[0].RetainedGenerations = []clustermap.Generation{generation}
	require.Zero(t, f.planAfter(0).Status.AcknowledgedGeneration, "a loss after the recovery")

	f = newAdoptedFixture()
	f.record.Placement.AcknowledgedGeneration--
	f.planAfter(0)
	require.Zero(t, f.record.AcknowledgedGeneration, "the acknowledgement is of an earlier generation")

	f = newAdoptedFixture()
	f.reports[0].Shards[0].RetainedGenerations = []clustermap.Generation{generation - 1}
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationAcknowledge, Generation: generation - 1}}
	require.Nil(t, f.planAfter(0).Job, "an intent from a backup must not discard a later loss")
	require.Contains(t, f.outcomes[0].Failure, "more photos became undecodable")
	f.planAfter(0)
	require.Equal(t, generation, f.record.AcknowledgedGeneration)
}

func TestVolumeWithTooFewIntactJournalsIsUnreadable(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	members := f.record.Placement.Members
	for _, member := range members[clustermap.MinIntactJournalCount:] {
		f.editReport(member).HasDamagedJournal = true
	}
	status := f.planAfter(0).Status
	require.NotEqual(t, protocol.Unreadable, status.Health)
	require.Zero(t, status.FailureTolerance)

	f.editReport(members[0]).HasDamagedJournal = true
	decision := f.planAfter(0)
	require.Equal(t, protocol.Unreadable, decision.Status.Health)
	require.Contains(t, decision.WaitReason, "only 5 live members have an intact journal")
}

func TestGarbageCountIsEstimatedOnlyWithoutExcludedCount(t *testing.T) {
	placement := &clustermap.Placement{Volume: 1, State: clustermap.Sealed, Members: [clustermap.ShardCount]clustermap.ServerID{1}}
	getLiveServer := func(clustermap.ServerID) ServerState { return ServerState{IsLive: true} }
	for excludedCount, expectedCount := range []int64{3, 2} {
		report := Report{Server: 1}
		report.DeletedBytes, report.DeletedCount = 200_050, 3
		report.Shards = []protocol.ShardReport{{ExcludedBytes: 50, ExcludedCount: int64(excludedCount)}}
		status := assessVolume(placement, []Report{report}, getLiveServer)
		require.Equal(t, expectedCount, status.GarbageCount)
		require.Equal(t, excludedCount == 0, status.IsGarbageCountEstimated)
	}
}

func assessVolume(placement *clustermap.Placement, reports []Report, getServer func(clustermap.ServerID) ServerState) protocol.VolumeStatus {
	view := newInventory(placement, reports, getServer)
	return view.getStatus()
}

func TestVolumeThatMayHaveStoredItsMarkLateMayLackPhotos(t *testing.T) {
	for marksBeforeUpload, expected := range map[bool]protocol.Health{true: protocol.Healthy, false: protocol.Incomplete} {
		f := newFixture(t, clustermap.Sealed)
		f.markIncomplete()
		f.record.Placement.MarksBeforeUpload = marksBeforeUpload
		require.Equal(t, expected, f.planAfter(0).Status.Health)
		f.record.AcknowledgedGeneration = f.record.Placement.Generation
		require.Equal(t, protocol.Healthy, f.planAfter(0).Status.Health)
	}
}

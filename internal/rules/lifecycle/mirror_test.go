package lifecycle

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// newAttachedFixture returns a mirror, or the origin if origin is zero.
func newAttachedFixture(t *testing.T, state clustermap.State, origin clustermap.ClusterID) *fixture {
	f := newFixture(t, state)
	placement := f.record.Placement
	placement.Origin, placement.MarksBeforeUpload, placement.Attachment, placement.MergedAttachment, f.environment.Attachment = origin, origin == 0, 1, 1, 1
	return f
}

func (f *fixture) setPeerCopy(peer PeerCopy) {
	f.environment.PeerCopies = map[clustermap.VolumeID]PeerCopy{f.record.Volume: peer}
}

func TestMirrorTakesNoUploadsAndFreezesAfterTheSealOfItsOrigin(t *testing.T) {
	f := newAttachedFixture(t, clustermap.Writable, 9)
	f.setPeerCopy(PeerCopy{IsFrozen: true})
	require.False(t, f.planAfter(0).AcceptsUploads)
	require.Equal(t, clustermap.Writable, f.record.Placement.State)

	f.setPeerCopy(PeerCopy{IsFrozen: true, IsSealed: true})
	f.planAfter(0)
	require.Equal(t, clustermap.Sealing, f.record.Placement.State)
	f.reportSyncs(f.record.Placement.Members[:]...)
	for range maxSealImportFailureCount {
		job := f.planAfter(time.Second).Job
		require.True(t, job.Imports && job.IsFromPeer)
		require.Len(t, job.Sources, clustermap.ReplicaCount)
		f.planner.StartJob(job, f.reports)
		f.planner.FinishJob(nil, errors.New("the peer is unreachable"), f.environment.Now)
	}
	require.False(t, f.planAfter(time.Second).Job.Imports, "the logs are encoded alone")
}

func TestOriginFreezesWithItsMirror(t *testing.T) {
	f := newAttachedFixture(t, clustermap.Writable, 0)
	require.True(t, f.planAfter(0).AcceptsUploads)
	f.setPeerCopy(PeerCopy{IsFrozen: true})
	f.planAfter(0)
	require.Equal(t, clustermap.Sealing, f.record.Placement.State)
}

func TestFirstImportWaitsForASealedCopy(t *testing.T) {
	f := newAttachedFixture(t, clustermap.Sealing, 9)
	f.record.Placement.Replicas, f.reports = nil, nil
	f.reportSyncs(f.record.Placement.Members[:]...)
	require.Nil(t, f.planAfter(0).Job, "an attached cluster must not import from its backup")
	f.setPeerCopy(PeerCopy{IsFrozen: true, IsSealed: true})
	require.True(t, f.runJob(protocol.JobEncode, protocol.JobStatus{}).IsFromPeer)
}

func TestIncompleteOriginImportsTheGenerationThatThePeerExtends(t *testing.T) {
	f := newAttachedFixture(t, clustermap.Sealed, 0)
	for index := range f.reports {
		f.reports[index].Shards[0].IsIncomplete = true
	}
	f.setPeerCopy(PeerCopy{ExtendedGeneration: f.record.Placement.Generation - 1})
	require.Nil(t, f.planAfter(0).Job)
	f.setPeerCopy(PeerCopy{ExtendedGeneration: f.record.Placement.Generation})
	require.True(t, f.runJob(protocol.JobEncode, protocol.JobStatus{}).IsFromPeer)
}

func TestMirrorImportsAgainWhileAMemberIsDown(t *testing.T) {
	f := newAttachedFixture(t, clustermap.Sealed, 9)
	for index := range f.reports {
		f.reports[index].Shards[0].IsIncomplete = true
	}
	f.stopServers(f.record.Placement.Members[3])
	f.setPeerCopy(PeerCopy{ExtendedGeneration: f.record.Placement.Generation})
	job := f.runJob(protocol.JobEncode, protocol.JobStatus{})
	require.Len(t, job.Targets, clustermap.ShardCount-1)
	f.planAfter(0)
	require.Equal(t, job.Generation, f.record.Placement.Generation)
}

func TestMirrorFreezesIfThePeerHasOnlyAMirror(t *testing.T) {
	f := newAttachedFixture(t, clustermap.Writable, 9)
	f.setPeerCopy(PeerCopy{IsFrozen: true, IsMirror: true})
	f.planAfter(0)
	require.Equal(t, clustermap.Sealing, f.record.Placement.State)
}

func TestRetiredVolumeOfASiteKeepsItsJournalsAndNeedsThemToReopen(t *testing.T) {
	f := newAttachedFixture(t, clustermap.Sealed, 0)
	f.record.Placement.State, f.record.Placement.FenceEpoch = clustermap.Retired, f.record.Placement.Epoch
	f.reports[0].Discard = &protocol.DiscardRecord{CoversAll: true, FenceEpoch: f.record.Placement.Epoch}
	orders := listOrders(f.planAfter(0), OrderDrop)
	require.Len(t, orders, clustermap.ShardCount)
	for index, order := range orders {
		require.False(t, order.Journal)
		f.reports[index].Shards = nil
	}
	require.Empty(t, listOrders(f.planAfter(time.Hour), OrderDrop))

	retired, reports, request := f.record.Placement, f.reports, protocol.Operation{Kind: protocol.OperationRestore, IsFromPeer: true}
	f.reports = reports[:clustermap.ParityShardCount]
	require.ErrorContains(t, f.forceEpoch(request), "--old-members-destroyed")
	f.reports = reports
	require.NoError(t, f.forceEpoch(request))
	require.Equal(t, clustermap.AllSlots, f.record.Placement.WitnessSlots)
	require.NoError(t, CheckPeerTombstones(f.record.Placement, &request, PeerCopy{}))

	// The members may have started on old disks.
	f.record.Placement, f.record.Intents = retired, nil
	f.restartMembers()
	require.NoError(t, f.forceEpoch(request))
	require.ErrorContains(t, CheckPeerTombstones(f.record.Placement, &request, PeerCopy{}), "--accept-lost-deletes")
}

func TestRestoreFromAPeerThatHasMissedDeletesNeedsJournalsOrAStatement(t *testing.T) {
	for name, test := range map[string]struct {
		journalCount                                 int
		hasAllDeletes, acceptsLostDeletes, isRefused bool
	}{
		"lost journals": {isRefused: true}, "a merged peer": {hasAllDeletes: true}, "a statement": {acceptsLostDeletes: true},
		"enough journals": {journalCount: clustermap.MinIntactJournalCount},
	} {
		f := newAttachedFixture(t, clustermap.Sealed, 0)
		for index := test.journalCount; index < len(f.reports); index++ {
			f.reports[index].HasDamagedJournal, f.reports[index].SyncedEpoch = true, clustermap.Epoch{}
		}
		request := protocol.Operation{Kind: protocol.OperationRestore, IsFromPeer: true, AreOldMembersDestroyed: true, AcceptsLostDeletes: test.acceptsLostDeletes}
		require.NoError(t, f.forceEpoch(request), name)
		err := CheckPeerTombstones(f.record.Placement, &request, PeerCopy{HasAllDeletes: test.hasAllDeletes})
		require.Equal(t, test.isRefused, err != nil, name)
	}
}

func TestMirrorLogThatAnAppendHasSkippedIsNoCopy(t *testing.T) {
	f := newAttachedFixture(t, clustermap.Writable, 9)
	replicas := f.record.Placement.Replicas
	f.editReport(replicas[0]).Replica.PartialLogMask = 1 << 2
	require.Equal(t, protocol.Degraded, f.planAfter(0).Status.Health)
	f.stopServers(replicas[:2]...)
	require.Negative(t, f.planner.GetToleranceAfterStop(&f.environment, f.record, f.reports, nil))
}

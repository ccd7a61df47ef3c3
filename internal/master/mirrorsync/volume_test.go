package mirrorsync

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const attachment = 3

var startTime = time.Unix(1e9, 0)

// newSealedPair returns a mirror that equals its origin.
func newSealedPair() *volume {
	peer := protocol.SiteVolume{Volume: 1, Origin: 9, Attachment: attachment, MergedAttachment: attachment, State: clustermap.Sealed, Generation: 5, NeedleCount: 10, NeedleBytes: 1000, JournalDigest: 1}
	local := peer
	local.IsImported, local.Generation = true, 6
	return &volume{local: local, peer: peer, coveredTime: startTime, isCovered: true}
}

func (v *volume) planAt(age time.Duration) plan { return v.planSteps(attachment, startTime.Add(age)) }

func (v *volume) completeJob(t *testing.T, age time.Duration, kind protocol.JobKind, status protocol.JobStatus, err error) {
	t.Helper()
	require.Equal(t, kind, v.planAt(age).job)
	v.finishJob(kind, new(v.local), new(v.peer), &status, err, startTime.Add(age))
}

func TestEqualCopiesNeedNothing(t *testing.T) {
	require.Equal(t, plan{isFinal: true}, newSealedPair().planAt(0))
}

func TestMirrorIsCreatedOnlyUnderTheSameAttachment(t *testing.T) {
	pair := newSealedPair()
	pair.local = protocol.SiteVolume{}
	require.Equal(t, plan{isMissing: true, isPending: true, unmirroredBytes: 1000}, pair.planAt(0))
	pair.peer.Attachment--
	require.False(t, pair.planAt(0).isMissing)
	pair.peer.State = clustermap.Retired
	require.Equal(t, plan{isFinal: true}, pair.planAt(0))
}

func TestVolumeOfAnotherOriginIsReportedAndNotImported(t *testing.T) {
	pair := newSealedPair()
	pair.local.Origin, pair.local.IsIncomplete, pair.local.JournalDigest = 8, true, 3
	next := pair.planAt(0)
	require.NotEmpty(t, next.failure)
	require.Equal(t, plan{isPending: true, isUncovered: true, failure: next.failure}, next)
}

func TestDifferingTombstonesAreImportedOnce(t *testing.T) {
	pair := newSealedPair()
	pair.peer.JournalDigest = 3
	require.Equal(t, plan{}, pair.planAt(0))
	pair.completeJob(t, digestDelay, protocol.JobMergeJournals, protocol.JobStatus{}, errors.New("unreachable"))
	require.Empty(t, pair.planAt(digestDelay).job)
	require.Contains(t, pair.planAt(digestDelay).failure, "unreachable")
	pair.completeJob(t, digestDelay+jobRetryDelay, protocol.JobMergeJournals, protocol.JobStatus{}, nil)
	require.Equal(t, plan{isFinal: true}, pair.planAt(time.Hour), "the peer imports the tombstones that only this site has")
}

func TestContinuousDeletesDelayTheImportOfTombstones(t *testing.T) {
	pair := newSealedPair()
	for age := time.Duration(0); age <= maxDigestDelay; age += time.Second {
		pair.peer.JournalDigest += 2
		require.Equal(t, age == maxDigestDelay, pair.planAt(age).job != "", "age %s", age)
	}
}

func TestIncompleteCopyIsImportedOnlyIfThePeerCanExtendIt(t *testing.T) {
	pair := newSealedPair()
	pair.local.IsIncomplete, pair.peer.IsIncomplete = true, true
	pair.completeJob(t, 0, protocol.JobCompareWithPeer, protocol.JobStatus{}, nil)
	require.Equal(t, plan{isFinal: true}, pair.planAt(0))

	pair.peer.Generation++
	extendable := protocol.JobStatus{IsRecoverable: true, MissingNeedleCount: 2}
	pair.completeJob(t, 0, protocol.JobCompareWithPeer, extendable, nil)
	require.Equal(t, plan{isPending: true, isUncovered: true, unmirroredBytes: 200, peerCopy: lifecycle.PeerCopy{ExtendedGeneration: 6}}, pair.planAt(0))

	// An encode that was already running has replaced the generation.
	pair.local.Generation++
	pair.completeJob(t, 0, protocol.JobCompareWithPeer, extendable, nil)
	require.Equal(t, pair.local.Generation, pair.planAt(0).peerCopy.ExtendedGeneration)

	// The import has omitted the needles again.
	pair.local.Generation++
	pair.completeJob(t, 0, protocol.JobCompareWithPeer, extendable, nil)
	require.Zero(t, pair.planAt(reimportDelay-1).peerCopy)
	require.Equal(t, pair.local.Generation, pair.planAt(reimportDelay).peerCopy.ExtendedGeneration)
}

func TestUnreadableCopyIsNoSource(t *testing.T) {
	pair := newSealedPair()
	pair.local.State, pair.local.Generation, pair.local.NeedleCount, pair.peer.IsUnreadable = clustermap.Sealing, 0, 0, true
	failure := "volume 00000001 is unreadable at the peer site, which may have further photos"
	require.Equal(t, plan{isPending: true, unmirroredBytes: 1000, failure: failure, peerCopy: lifecycle.PeerCopy{IsFrozen: true}}, pair.planAt(0))
	pair.peer.NeedleCount, pair.peer.NeedleBytes = 0, 0
	require.True(t, pair.planAt(0).isPending, "the peer's leader has no report of the logs")
}

func TestNewMirrorIsPendingUntilItHasTheEarlierUploads(t *testing.T) {
	pair := newSealedPair()
	pair.local.State, pair.peer.State, pair.local.NeedleCount = clustermap.Writable, clustermap.Writable, 0
	pair.isCovered = false
	require.True(t, pair.planAt(0).isPending)
	pair.isCovered = true
	require.False(t, pair.planAt(0).isPending)
}

func TestWritableMirrorIsPendingOnceItsFollowerIsLate(t *testing.T) {
	pair := newSealedPair()
	pair.local.State, pair.peer.State, pair.progress.Failure = clustermap.Writable, clustermap.Writable, "no permit"
	require.Equal(t, plan{}, pair.planAt(maxFollowerLag))
	require.Equal(t, plan{isPending: true, failure: "no permit"}, pair.planAt(maxFollowerLag+1))
}

func TestTombstonesThatARollbackHasRemovedAreImportedAgain(t *testing.T) {
	pair := newSealedPair()
	pair.peer.JournalDigest = 3
	pair.planAt(0)
	pair.completeJob(t, digestDelay, protocol.JobMergeJournals, protocol.JobStatus{}, nil)
	pair.local.JournalDigest = 3
	require.True(t, pair.planAt(time.Minute).isFinal)
	pair.local.JournalDigest = 1
	pair.planAt(time.Hour)
	require.Equal(t, protocol.JobMergeJournals, pair.planAt(time.Hour+digestDelay).job)
}

func TestDeleteAtOneSiteDoesNotOffsetAMissingUpload(t *testing.T) {
	pair := newSealedPair()
	pair.local.State, pair.peer.JournalDigest = clustermap.Sealing, 3
	require.True(t, pair.planAt(0).isPending)
	pair.local.JournalDigest = 3
	require.False(t, pair.planAt(0).isPending)
	pair.peer.JournalDigest = 5
	require.False(t, pair.planAt(0).isPending, "later deletes do not undo the proof")
}

func TestFrozenMirrorOfAnUnsealedOriginIsPending(t *testing.T) {
	pair := newSealedPair()
	pair.local.IsIncomplete, pair.peer.State = true, clustermap.Writable
	require.True(t, pair.planAt(0).isPending, "the origin's count is a heartbeat old")
}

func TestRetiredCopyIsReopenedWhileThePeerHasTheVolume(t *testing.T) {
	pair := newSealedPair()
	pair.local.State, pair.local.Attachment, pair.peer.MergedAttachment = clustermap.Retired, attachment-1, attachment-2
	require.Equal(t, plan{reopens: true, isPending: true, isUncovered: true, unmirroredBytes: 1000}, pair.planAt(0))
	pair.finishJob("", &pair.local, &pair.peer, nil, errors.New("too few journals"), startTime)
	require.False(t, pair.planAt(0).reopens)
	require.Contains(t, pair.planAt(0).failure, "too few journals")
	pair.peer.State = clustermap.Retired
	require.Equal(t, plan{isFinal: true}, pair.planAt(0))
}

func TestMirrorLearnsThatThePeerHasOnlyAMirror(t *testing.T) {
	pair := newSealedPair()
	pair.local.State, pair.peer.State = clustermap.Writable, clustermap.Sealing
	require.False(t, pair.planAt(0).peerCopy.IsMirror)
	pair.peer.IsImported = true
	require.True(t, pair.planAt(0).peerCopy.IsMirror)
}

func TestOriginFreezesOnceItHasNearlyFilledASmallerMirror(t *testing.T) {
	for _, mirror := range []struct{ sizeLimit, expectedSize int64 }{{800, 700}, {0, 175}} {
		pair := newSealedPair()
		pair.local.IsImported, pair.local.State, pair.local.SizeLimit = false, clustermap.Writable, 3200
		pair.peer.IsImported, pair.peer.State, pair.peer.SizeLimit = true, clustermap.Writable, mirror.sizeLimit
		if pair.peer.IsAwaitingImport = mirror.sizeLimit == 0; pair.peer.IsAwaitingImport {
			pair.peer.State = clustermap.Sealing
		}
		pair.local.NeedleBytes = mirror.expectedSize - 1
		require.False(t, pair.planAt(0).peerCopy.IsFrozen)
		pair.local.NeedleBytes++
		require.True(t, pair.planAt(0).peerCopy.IsFrozen)
	}
}

func TestUnmergedPeerHasAllDeletesOnlyIfItHasDetachedLater(t *testing.T) {
	const current = 5
	for name, test := range map[string]struct {
		local, localMerged, peerMerged clustermap.Attachment
		isExpected                     bool
	}{
		"a merged peer": {4, 4, current, true}, "the survivor": {3, 3, 4, true}, "a returning peer": {4, 4, 3, false},
		"both have detached": {4, 4, 4, false}, "an unfinished attach": {3, 2, 1, false}, "a peer from a backup": {4, 4, 0, false},
	} {
		pair := newSealedPair()
		pair.local.IsUnreadable, pair.local.Attachment, pair.local.MergedAttachment = true, test.local, test.localMerged
		pair.peer.Attachment, pair.peer.MergedAttachment = current, test.peerMerged
		require.Equal(t, test.isExpected, pair.planSteps(current, startTime).peerCopy.HasAllDeletes, name)
	}
}

func TestIncompleteOriginIsUncoveredUntilItsLossIsAcknowledged(t *testing.T) {
	pair := newSealedPair()
	pair.local.IsIncomplete, pair.peer.IsIncomplete, pair.peer.MayLackPhotos = true, true, true
	pair.completeJob(t, 0, protocol.JobCompareWithPeer, protocol.JobStatus{}, nil)
	require.True(t, pair.planAt(0).isUncovered)
	pair.peer.MayLackPhotos = false
	require.Equal(t, plan{isFinal: true}, pair.planAt(0))
}

package journalsync

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rules/lease"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestCoordinatorWithoutADiskFollowsANewEpoch(t *testing.T) {
	t.Parallel()
	for name, isHung := range map[string]bool{"failed": false, "hung": true} {
		t.Run(name, func(t *testing.T) {
			c := startParallelTest(t)
			coordinator := c.tables[clustermap.ShardCount-1]
			getFS(coordinator).SetHook(func(memfs.Operation, string) error {
				if isHung {
					<-t.Context().Done()
				}
				return syscall.EIO
			})
			c.commitEpoch(func(*clustermap.Placement) {})
			c.waitForLeases(c.tables[:clustermap.ShardCount-1]...)
			c.waitUntil(func() bool { return coordinator.CheckQuorumIsReachable(t.Context(), testVolume) == nil })
			require.NoError(t, coordinator.Delete(t.Context(), testVolume, lease.DeleteTarget{ID: testPhoto, RecordSize: 1}))
			require.True(t, c.readIsDeleted(c.tables[0], testPhoto))
		})
	}
}

func TestCoordinatorBlamesTheVolumeOnlyIfFiveMembersAnswer(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		answeringCount int
		expectedReason errcode.Reason
	}{"four members": {4, ""}, "nine members": {9, errcode.NoQuorum}} {
		t.Run(name, func(t *testing.T) {
			c := startParallelTest(t)
			stopServers(c.tables[test.answeringCount:]...)
			err := c.tables[0].Delete(t.Context(), testVolume, lease.DeleteTarget{ID: testPhoto, RecordSize: 1})
			require.ErrorIs(t, err, errcode.Unavailable)
			require.Equal(t, test.expectedReason, errcode.Convert(err).Reason)
			require.ErrorIs(t, c.tables[0].CheckQuorumIsReachable(t.Context(), testVolume), errcode.NoLease)
		})
	}
}

// The coordinator cannot tell a stopped member from one that only other coordinators reach.
func TestCoordinatorDoesNotAddUnreachableMembersToFailedDisks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		failedDiskCount int
		expectedReason  errcode.Reason
	}{"one failed disk": {1, ""}, "five failed disks": {5, errcode.NoQuorum}} {
		t.Run(name, func(t *testing.T) {
			c := startParallelTest(t)
			faulty := c.tables[clustermap.QuorumSize-1 : clustermap.ShardCount]
			for _, table := range faulty[:test.failedDiskCount] {
				getFS(table).SetHook(func(memfs.Operation, string) error { return syscall.ENOSPC })
			}
			stopServers(faulty[test.failedDiskCount:]...)
			err := c.tables[0].Delete(t.Context(), testVolume, lease.DeleteTarget{ID: testPhoto, RecordSize: 1})
			require.ErrorIs(t, err, errcode.Unavailable)
			require.Equal(t, test.expectedReason, errcode.Convert(err).Reason)
		})
	}
}

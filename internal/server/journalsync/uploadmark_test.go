package journalsync

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestMemberThatCannotCreateItsJournalDoesNotDelayTheFirstUpload(t *testing.T) {
	for _, errorDelay := range []time.Duration{0, 4 * pollWriteTimeout} {
		t.Run(errorDelay.String(), func(t *testing.T) {
			c := startParallelTest(t)
			getFS(c.tables[5]).SetHook(func(operation memfs.Operation, _ string) error {
				if operation != memfs.Create {
					return nil
				}
				time.Sleep(errorDelay)
				return syscall.ENOSPC
			})
			c.commitEpoch(func(placement *clustermap.Placement) { placement.Volume++ })
			primary, volume := c.tables[0], c.placement.Volume
			c.waitUntil(func() bool {
				return primary.WaitForFullSync(t.Context(), volume) == nil && !primary.MustDelayFirstUpload(volume)
			})
		})
	}
}

func TestUploadMarkUnderAFrozenEpochAcknowledgesNoUpload(t *testing.T) {
	c := startParallelTest(t)
	require.NoError(t, c.tables[0].StoreUploadMark(t.Context(), testVolume))
	c.commitEpoch(func(placement *clustermap.Placement) { placement.State = clustermap.Sealing })
	require.ErrorIs(t, c.tables[0].StoreUploadMark(t.Context(), testVolume), errcode.Conflict)
}

func TestUploadMarkThatMeetsAFreezeAcknowledgesNoUpload(t *testing.T) {
	c := startParallelTest(t)
	// The hung disk keeps the freeze from the primary until its delete has started under the writable epoch.
	primary := c.tables[1]
	hang, endHang := context.WithCancel(t.Context())
	defer endHang()
	getFS(primary).SetHook(func(memfs.Operation, string) error {
		<-hang.Done()
		return nil
	})
	c.commitEpoch(func(placement *clustermap.Placement) { placement.State = clustermap.Sealing })
	c.waitForSyncedEpoch(c.tables[2:clustermap.ShardCount]...)
	require.Equal(t, clustermap.Writable, primary.GetPlacement(testVolume).State)
	require.ErrorIs(t, primary.StoreUploadMark(t.Context(), testVolume), errcode.Conflict)
}

// createVolume tells the first server alone of a new volume.
func (c *testCluster) createVolume() clustermap.VolumeID {
	c.commitEpoch(func(placement *clustermap.Placement) {
		placement.Volume, placement.Epoch.Counter = placement.Volume+1, 1
	})
	return c.placement.Volume
}

func TestMembersThatAreCreatingTheirJournalsGiveGrantsAndConfirmNothing(t *testing.T) {
	c := startParallelTest(t)
	hang, endHang := context.WithCancel(t.Context())
	defer endHang()
	primary, stopped, hung := c.tables[0], c.tables[1:1+clustermap.ParityShardCount], c.tables[clustermap.QuorumSize:clustermap.ShardCount]
	for _, table := range hung {
		getFS(table).SetHook(func(memfs.Operation, string) error {
			<-hang.Done()
			return nil
		})
	}
	volume := c.createVolume()
	c.waitUntil(func() bool {
		return primary.WaitForFullSync(t.Context(), volume) == nil && !primary.MustDelayFirstUpload(volume)
	})
	require.NoError(t, primary.StoreUploadMark(t.Context(), volume))

	stopServers(stopped...)
	require.True(t, c.readIsDeleted(primary, getUploadMark(volume)), "the sync needs the grants of all hung members")
	id := photoid.ID{Volume: volume, Key: testPhoto.Key}
	require.Error(t, primary.Delete(t.Context(), volume, readbarrier.DeleteTarget{ID: id, RecordSize: 1}), "only 6 members have a journal")
	for _, table := range hung {
		require.Nil(t, table.GetPlacement(volume))
		require.ErrorIs(t, table.WaitForFullSync(t.Context(), volume), errcode.Moved)
	}
	endHang()
	for _, table := range hung {
		require.True(t, c.readIsDeleted(table, getUploadMark(volume)))
	}
}

func TestTombstoneOfAPeerRepeatsAFailedJournalCreation(t *testing.T) {
	c := startParallelTest(t)
	var isFull atomic.Bool
	isFull.Store(true)
	primary, full := c.tables[0], c.tables[5]
	getFS(full).SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Create && isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	volume := c.createVolume()
	c.waitForSyncedEpoch(primary)
	require.NoError(t, primary.StoreUploadMark(t.Context(), volume))
	isFull.Store(false)
	c.waitUntil(func() bool { return full.HasUploadMark(volume) })
	require.Equal(t, c.placement.Epoch, full.getJournalState(volume).Placement.Epoch)
}

package journalsync

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func startParallelTest(t *testing.T) *testCluster {
	t.Parallel()
	return startCluster(t, clustermap.ShardCount+1, newMemoryFS)
}

func TestDeleteSurvivesAPowerLossWithFourOldDisks(t *testing.T) {
	c := startParallelTest(t)
	var disks []*memfs.FS
	for _, table := range c.tables[:4] {
		disks = append(disks, getFS(table).Crash())
	}
	wasDeleted, _, _ := c.tables[5].SnapshotTombstones(testVolume)
	require.NoError(t, c.tables[5].Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 100}))
	require.False(t, wasDeleted(testPhoto))
	for _, table := range c.tables[4:14] {
		disks = append(disks, getFS(table).Crash())
	}
	stopServers(c.tables...)
	for index, disk := range disks {
		c.tables[index] = c.startServer(disk)
	}

	for slot, table := range c.tables[:14] {
		require.True(t, c.readIsDeleted(table, testPhoto))
		require.False(t, hasTombstone(table, photoid.ID{Volume: testVolume, Key: testPhoto.Key}))
		require.True(t, table.IsReady())
		c.waitUntil(func() bool { return table.GetMemberEpoch(testVolume, slot) == c.placement.Epoch })
		require.Zero(t, table.GetMemberEpoch(testVolume, slot+1))
		report := protocol.VolumeReport{Volume: testVolume}
		table.FillReport(&report)
		require.Equal(t, protocol.VolumeReport{Volume: testVolume, Epoch: c.placement.Epoch, SyncedEpoch: c.placement.Epoch, DeletedBytes: 100, DeletedCount: 1}, report)
		isDeleted, log, _ := table.SnapshotTombstones(testVolume)
		require.True(t, isDeleted(testPhoto))
		require.EqualValues(t, 100, log.DeletedBytes)
	}
}

func TestRetryJoinsTheDeleteInProgress(t *testing.T) {
	c := startParallelTest(t)
	stopServers(c.tables[10:]...)
	hang, endHang := context.WithCancel(t.Context())
	defer endHang()
	getFS(c.tables[1]).SetHook(func(memfs.Operation, string) error {
		<-hang.Done()
		return nil
	})
	table := c.tables[0]
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, table.Delete(canceled, testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 100}), errcode.Unavailable)
	c.waitUntil(func() bool { return hasTombstone(table, testPhoto) })
	time.AfterFunc(time.Second, endHang)
	require.NoError(t, table.Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 0}))
	require.Error(t, hang.Err(), "the retry has returned before the tenth member stored the tombstone")
	require.EqualValues(t, 1, testutil.ToFloat64(table.metrics.deletes[readbarrier.Confirmed]))
}

func TestSevenMembersAnswerReadsButCompleteNoFullSync(t *testing.T) {
	c := startParallelTest(t)
	table := c.tables[0]
	require.NoError(t, table.Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 100}))
	stopServers(c.tables[7:]...)
	require.ErrorIs(t, table.WaitForFullSync(t.Context(), testVolume), errcode.NotSynced)
	require.NoError(t, table.WaitForReadBarrier(t.Context(), table.StartReadBarrier(testVolume)))
	require.True(t, hasTombstone(table, testPhoto))
	stopServers(c.tables[6])
	require.ErrorIs(t, table.WaitForReadBarrier(t.Context(), table.StartReadBarrier(testVolume)), errcode.NotSynced)
}

func TestNineMembersAllowNoCatchUpAndNoDeleteButBecomeReady(t *testing.T) {
	c := startParallelTest(t)
	stopServers(c.tables[8:]...)
	table := c.startServer(getFS(c.tables[8]).Crash())
	require.False(t, table.IsReady())
	require.ErrorIs(t, table.WaitForFullSync(t.Context(), testVolume), errcode.NotSynced)
	require.ErrorIs(t, c.tables[0].WaitForFullSync(t.Context(), testVolume), errcode.NotSynced)
	require.ErrorIs(t, c.tables[0].Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 100}), errcode.Unavailable)
	c.waitUntil(table.IsReady)
	require.False(t, table.IsCaughtUp(testVolume))
}

func TestConcurrentDeletesStayDeletedAcrossEpochsAndAFullDisk(t *testing.T) {
	c := startParallelTest(t)
	full := c.tables[13]
	require.False(t, c.readIsDeleted(full, testPhoto))
	getFS(full).SetCapacity(1)
	var deletes sync.WaitGroup
	for index := range 26 {
		deletes.Go(func() {
			id := photoid.ID{Volume: testVolume, Key: photoid.Key(index), Cookie: testPhoto.Cookie}
			assert.NoError(t, c.tables[index%13].Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: id, RecordSize: 1}))
			for _, table := range c.tables {
				if table.WaitForFullSync(t.Context(), testVolume) == nil {
					assert.True(t, hasTombstone(table, id))
				}
			}
		})
		if index%5 == 0 {
			c.commitEpoch(func(*clustermap.Placement) {})
			c.waitForSyncedEpoch(c.tables[:10]...)
		}
	}
	deletes.Wait()
	require.ErrorIs(t, full.WaitForFullSync(t.Context(), testVolume), errcode.NotSynced)
	getFS(full).SetCapacity(memfs.DefaultCapacity)
	require.True(t, c.readIsDeleted(full, testPhoto))
}

func TestDamagedJournalCatchesUpFromPeers(t *testing.T) {
	c := startParallelTest(t)
	require.NoError(t, c.tables[0].Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 100}))
	stopServers(c.tables[0])
	disk := getFS(c.tables[0]).Crash()
	require.NoError(t, vfs.ReplaceFile(disk, "/data/journals/00000001.journal", []byte("not a journal")))
	table := c.startServer(disk)
	require.Empty(t, table.ListVolumes())
	require.NoError(t, table.ApplyRoute(&clustermap.Route{Placement: c.placement}))
	require.True(t, c.readIsDeleted(table, testPhoto))
	c.waitUntil(func() bool { return table.journals.Get(testVolume).GetState().Condition == tombstone.Intact })
	wasCorrupt, err := table.VerifyJournal(testVolume)
	require.NoError(t, err)
	require.False(t, wasCorrupt)
}

func TestOldRouteDoesNotRestoreADroppedJournal(t *testing.T) {
	c := startParallelTest(t)
	source, oldPlacement := c.tables[0], c.placement
	require.ErrorIs(t, source.DropJournal(testVolume), errcode.Conflict)
	c.commitEpoch(func(p *clustermap.Placement) { p.Members[0] = c.tables[14].node.ID })
	require.NoError(t, c.tables[14].ApplyRoute(&clustermap.Route{Placement: c.placement}))
	c.waitForSyncedEpoch(c.tables[1:]...)
	require.Equal(t, c.placement, source.GetPlacement(testVolume))
	require.NoError(t, source.DropJournal(testVolume))

	stopServers(source)
	source = c.startServer(getFS(source).Crash())
	require.NoError(t, source.ApplyRoute(&clustermap.Route{Placement: oldPlacement}))
	require.Nil(t, source.GetPlacement(testVolume))
	require.Empty(t, source.ListVolumes())
	require.EqualValues(t, 3, source.HighestIncarnation())
	require.ErrorIs(t, source.WaitForFullSync(t.Context(), testVolume), errcode.Moved)
	require.ErrorIs(t, source.Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 1}), errcode.Moved)
}

func TestPollFollowsAnAddressChangeAwayFromAnUnresponsiveAddress(t *testing.T) {
	c := startParallelTest(t)
	sender, receiver := c.tables[14], c.tables[0].node.Self()
	unresponsive, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer unresponsive.Close()
	sender.node.Map.MergeServers(clustermap.Server{ID: receiver.ID, Address: unresponsive.Addr().String(), Version: receiver.Version + 1})
	result := make(chan error)
	go func() {
		_, err := sender.sendPoll(receiver.ID, &readbarrier.Poll{Request: &protocol.SyncRequest{Sender: sender.node.Self()}})
		result <- err
	}()
	connection, err := unresponsive.Accept()
	require.NoError(t, err)
	defer connection.Close()
	receiver.Version += 2
	sender.node.Map.MergeServers(receiver)
	require.NoError(t, <-result)
}

func TestApplyRoute(t *testing.T) {
	n := nodetest.Start(t, memfs.New(), clustermap.NewMap())
	var changed []clustermap.VolumeID
	n.MarkChanged = func(volume clustermap.VolumeID) { changed = append(changed, volume) }
	table, err := Open(n)
	require.NoError(t, err)
	defer table.Close()
	table.ExpectJournals([]clustermap.VolumeID{2})

	epoch := clustermap.Epoch{Counter: 1}
	for _, invalid := range []*clustermap.Placement{nil, {Epoch: epoch}, {Volume: 1}, {Volume: 1, Epoch: epoch, MoveSlot: 14}} {
		require.ErrorIs(t, table.ApplyRoute(&clustermap.Route{Placement: invalid}), errcode.InvalidArgument)
	}
	foreign := &clustermap.Placement{Volume: 1, Epoch: epoch}
	own := &clustermap.Placement{Volume: 2, Epoch: epoch, MoveTarget: n.ID}
	for _, placement := range []*clustermap.Placement{foreign, own, own} {
		require.NoError(t, table.ApplyRoute(&clustermap.Route{Placement: placement}))
		require.Equal(t, placement, n.Map.GetPlacement(placement.Volume))
	}
	require.Equal(t, []clustermap.VolumeID{2}, table.ListVolumes())
	require.Equal(t, []clustermap.VolumeID{2}, changed)
	require.Equal(t, tombstone.Damaged, table.journals.Get(2).GetState().Condition)
}

func TestCatchUpRestoresTheFence(t *testing.T) {
	const fence = 9
	c := startParallelTest(t)
	oldDisk := getFS(c.tables[0]).Crash()
	for _, table := range c.tables[:clustermap.QuorumSize] {
		require.NoError(t, table.node.Directories.RaiseFence(fence))
	}
	stopServers(c.tables[0])
	restarted := c.startServer(oldDisk)
	c.waitForSyncedEpoch(restarted)
	require.EqualValues(t, fence, restarted.node.Directories.Fence())
}

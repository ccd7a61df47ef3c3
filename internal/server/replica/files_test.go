package replica

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/progress"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func (c *testCluster) getLogFile(index int) logFile {
	return c.getServer(index).getReplica(testVolume).file
}

func (c *testCluster) requireNoFile(index int, path string) {
	_, err := c.snapshotDisk(index).Open(path)
	require.ErrorIs(c.t, err, os.ErrNotExist)
}

func (c *testCluster) corruptNeedle(index int, id photoid.ID) {
	section, err := c.getServer(index).Find(id)
	require.NoError(c.t, err)
	_, err = section.File.WriteAt([]byte{0xff}, section.Offset+section.Length-1)
	require.NoError(c.t, err)
}

// destroyLog stops a server, makes its log unreadable, and returns the path.
func (c *testCluster) destroyLog(index int) string {
	path := c.getLogFile(index).path
	c.getServer(index).stop()
	require.NoError(c.t, vfs.ReplaceFile(c.getServer(index).disk, path, []byte("damaged")))
	return path
}

// failDirectory makes every operation in the directory of file fail, until the server takes it out of service.
func (c *testCluster) failDirectory(index int, file logFile) {
	c.getServer(index).disk.SetHook(func(_ memfs.Operation, path string) error {
		if strings.HasPrefix(path, file.directory.Path) {
			return syscall.EIO
		}
		return nil
	})
	file.reportError(syscall.EIO)
	c.waitUntil(file.isLost)
}

func TestUnreadableLogIsKeptAfterCatchUpAndRequestsASeal(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	photos := c.uploadPhotos(5)
	path := c.destroyLog(1)
	c.startServer(1, c.snapshotDisk(1))
	c.waitUntilCaughtUp()
	c.requirePhotos(photos, 1)
	require.True(t, c.getReport(1).NeedsSeal)
	_, err := c.snapshotDisk(1).Open(path)
	require.NoError(t, err)
	require.NoError(t, c.getServer(1).DropUnreadableFiles(testVolume))
	c.requireNoFile(1, path)
}

func TestUnreadableLogsAreKeptIfNoReplicaIsIntact(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	paths := []string{c.destroyLog(0), c.destroyLog(1), c.destroyLog(2)}
	for index := range paths {
		c.startServer(index, c.snapshotDisk(index))
	}
	for index, path := range paths {
		require.ErrorIs(t, c.mergePeers(index), errcode.Unavailable)
		contents, err := vfs.ReadFile(c.getServer(index).disk, path)
		require.NoError(t, err)
		require.Equal(t, "damaged", string(contents))
	}
}

// The leader starts no move, compaction or scrub of a volume while a server reports an obsolete file.
func TestUnreadableLogInAFailedDirectoryCountsAsDropped(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	c.uploadPhotos(1)
	c.issueEpoch(clustermap.Sealed, nil)
	c.publishPlacement()
	c.destroyLog(1)
	c.startServer(1, c.snapshotDisk(1), "/data", "/spare")
	server := c.getServer(1)
	require.True(t, server.hasUnreadableFile(testVolume))
	c.failDirectory(1, server.unreadableFiles[testVolume][0].logFile)
	require.NoError(t, server.DropUnreadableFiles(testVolume))
	require.Empty(t, server.ListVolumes())

	c.restartServer(1, c.snapshotDisk(1), "/data", "/spare")
	require.True(t, c.getServer(1).hasUnreadableFile(testVolume), "the file is reported again when its directory returns")
}

func TestLogThatCannotBeCreatedRequestsSeal(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	// After the upload mark, a power loss would need a rewrite of the journal, and this disk has no reserve.
	disk := c.snapshotDisk(1)
	c.uploadPhotos(1)
	require.NoError(t, disk.Remove(c.getLogFile(1).path))
	disk.SetCapacity(0)
	c.restartServer(1, disk)
	listing, err := c.listNeedles(1)
	require.NoError(t, err)
	require.Empty(t, listing.Needles)
	require.False(t, listing.IsCaughtUp)
	require.True(t, c.getReport(1).NeedsSeal)
}

func TestFailedDirectoryIsReplacedAndReturns(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	c.restartServer(1, c.snapshotDisk(1), "/data", "/spare")
	c.waitUntilCaughtUp()
	photos := c.uploadPhotos(5)
	server, lost := c.getServer(1), c.getServer(1).getReplica(testVolume)
	c.failDirectory(1, lost.file)
	c.waitUntil(func() bool { return !server.isOpen(lost) })
	c.waitUntilCaughtUp()
	c.requirePhotos(photos, 1)
	require.NotEqual(t, lost.bootID, server.getReplica(testVolume).bootID)
	maps.Copy(photos, c.uploadPhotos(5))

	c.getServer(0).stop()
	c.getServer(2).stop()
	c.restartServer(1, c.snapshotDisk(1), "/data", "/spare")
	c.requirePhotos(photos, 1)
	c.requireNoFile(1, lost.file.path)
}

func TestDroppedLogIsNotRecreated(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	c.uploadPhotos(1)
	server, path, writable := c.getServer(0), c.getLogFile(0).path, c.placement
	require.ErrorIs(t, server.Drop(testVolume), errcode.Conflict)
	c.issueEpoch(clustermap.Sealed, nil)
	c.publishPlacement()
	listing, err := c.listNeedles(0)
	require.NoError(t, err)
	require.Len(t, listing.Needles, 1)
	for range 2 {
		require.NoError(t, server.Drop(testVolume))
	}
	c.requireNoFile(0, path)

	c.placement = writable
	_, err = c.listNeedles(0)
	require.ErrorIs(t, err, errcode.Moved)
	_, err = server.Find(listing.Needles[0].ID)
	require.ErrorIs(t, err, errcode.Moved)
	require.Nil(t, c.getReport(0))
	require.Empty(t, server.ListVolumes())
}

func TestCorruptNeedleIsHealedAfterTheFreeze(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	photos := c.uploadPhotos(3)
	c.issueEpoch(clustermap.Sealing, c.placement.Replicas)
	c.publishPlacement()
	for id := range photos {
		c.corruptNeedle(0, id)
		c.corruptNeedle(1, id)
		c.getServer(0).VerifyNeedle(id)
	}
	for _, expected := range []int{1, 0} {
		var counter progress.Counter
		corruptFileCount, err := c.getServer(1).Scrub(t.Context(), testVolume, &counter)
		require.Positive(t, counter.DoneBytes.Load())
		require.Equal(t, counter.TotalBytes.Load(), counter.DoneBytes.Load())
		require.NoError(t, err)
		require.Equal(t, expected, corruptFileCount)
	}
	c.restartServer(0, c.snapshotDisk(0))
	c.requirePhotos(photos, 0, 1)
}

func TestScrubRequestsASealIfTheLogWasRemoved(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	photos := c.uploadPhotos(3)
	require.NoError(t, c.getServer(1).disk.Remove(c.getLogFile(1).path))
	require.False(t, c.getReport(1).NeedsSeal)
	corruptFileCount, err := c.getServer(1).Scrub(t.Context(), testVolume, new(progress.Counter))
	require.NoError(t, err)
	require.Equal(t, 1, corruptFileCount)
	require.True(t, c.getReport(1).NeedsSeal)
	c.requirePhotos(photos, 1)
}

func TestMergeTakesEachNeedleFromAnIntactPeer(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	oldDisk := c.snapshotDisk(2)
	photos := c.uploadPhotos(6)
	for id := range photos {
		c.corruptNeedle(int(id.Key.Sequence()%2), id)
	}
	c.restartServer(2, oldDisk)
	c.waitUntilCaughtUp()
	c.requirePhotos(photos, 2)
}

// moveLogToRandomName stops a server, and returns its disk with the log under a name of an earlier release.
func (c *testCluster) moveLogToRandomName(index int) (disk *memfs.FS, path string) {
	file := c.getLogFile(index)
	c.getServer(index).stop()
	disk, path = c.snapshotDisk(index), file.directory.Join(datadir.Replicas, testVolume.String()+"-0123456789abcdef"+logSuffix)
	require.NoError(c.t, errors.Join(disk.Rename(file.path, path), disk.SyncDirectory(filepath.Dir(path))))
	return disk, path
}

func TestLogOfAnEarlierReleaseSurvivesDamageToItsStartAfterOneOpen(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	_, err := c.uploadPhoto(strings.Repeat("damaged", vfs.DirectAlignment))
	require.NoError(t, err)
	photos := c.uploadPhotos(5)
	disk, _ := c.moveLogToRandomName(0)
	c.startServer(0, disk)
	wasDamaged, err := c.getServer(0).verifyHeader(c.getServer(0).getReplica(testVolume))
	require.NoError(t, err)
	require.False(t, wasDamaged, "the rename counts as a removal")
	path := c.getLogFile(0).path
	for index := range clustermap.ReplicaCount {
		c.getServer(index).stop()
	}
	disk = c.snapshotDisk(0)
	disk.EditFile(path, func(contents []byte) []byte { clear(contents[:2*vfs.DirectAlignment]); return contents })
	c.startServer(0, disk)
	c.requirePhotos(photos, 0)
}

func TestRestoredLogOfAnEarlierReleaseDoesNotReplaceTheRenamedOne(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	disk, path := c.moveLogToRandomName(0)
	backup := disk.ReadFiles()[path]
	c.startServer(0, disk)
	c.waitUntilCaughtUp()
	photos := c.uploadPhotos(5)
	for index := range clustermap.ReplicaCount {
		c.getServer(index).stop()
	}
	disk = c.snapshotDisk(0)
	require.NoError(t, vfs.ReplaceFile(disk, path, backup))
	for range 2 {
		c.restartServer(0, disk)
		c.requirePhotos(photos, 0)
		disk = c.snapshotDisk(0)
	}
}

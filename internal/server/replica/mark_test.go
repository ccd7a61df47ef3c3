package replica

import (
	"bytes"
	"maps"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/progress"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func (c *testCluster) stopReplicas() {
	for index := range clustermap.ReplicaCount {
		c.getServer(index).stop()
	}
}

func (c *testCluster) isMarked(index int) bool {
	listing, err := c.listNeedles(index)
	require.NoError(c.t, err)
	return listing.IsMarked
}

// requireDoubt requires that no replica can catch up or denies one of photos.
func (c *testCluster) requireDoubt(photos photoSet) {
	for index := range clustermap.ReplicaCount {
		require.ErrorContains(c.t, c.mergePeers(index), "lost or damaged log")
		for id := range photos {
			_, err := c.getServer(index).Find(id)
			require.NotErrorIs(c.t, err, errcode.NotFound)
		}
	}
}

func rewriteFile(t testing.TB, disk *memfs.FS, path string, change func(contents []byte) []byte) {
	contents, err := vfs.ReadFile(disk, path)
	require.NoError(t, err)
	require.NoError(t, vfs.ReplaceFile(disk, path, change(contents)))
}

func damageLastFrameHeader(t testing.TB, disk *memfs.FS, path string) {
	rewriteFile(t, disk, path, func(contents []byte) []byte {
		contents[bytes.LastIndex(contents, []byte("image/jpeg"))]++
		return contents
	})
}

// logLosses are the detectable ways to lose the last needle of a stopped server's log.
var logLosses = map[string]func(t testing.TB, disk *memfs.FS, path string){
	"removed":        func(t testing.TB, disk *memfs.FS, path string) { require.NoError(t, disk.Remove(path)) },
	"damaged header": damageLastFrameHeader,
	"truncated": func(t testing.TB, disk *memfs.FS, path string) {
		rewriteFile(t, disk, path, func(contents []byte) []byte { return contents[:bytes.LastIndex(contents, []byte("photo"))] })
	},
	"unreadable": func(t testing.TB, disk *memfs.FS, path string) {
		rewriteFile(t, disk, path, func([]byte) []byte { return []byte("damaged") })
	},
}

func TestMarkedLogAndTwoOldLogsProveNoAbsence(t *testing.T) {
	for name, loseLog := range logLosses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, largeSizeLimit)
			c.uploadPhotos(1)
			oldDisks := []*memfs.FS{c.snapshotDisk(0), c.snapshotDisk(1)}
			photos, path := c.uploadPhotos(2), c.getLogFile(2).path
			c.stopReplicas()
			loseLog(t, c.getServer(2).disk, path)
			for index, disk := range append(oldDisks, c.getServer(2).disk) {
				c.startServer(index, disk)
			}
			c.requireDoubt(photos)
			c.restartServer(2, c.snapshotDisk(2))
			c.requireDoubt(photos)
			require.True(t, c.getReport(2).IsMarked)
		})
	}
}

func TestCatchUpFromARunningPeerClearsTheMark(t *testing.T) {
	for name, loseLog := range logLosses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, largeSizeLimit)
			photos, path, server := c.uploadPhotos(2), c.getLogFile(2).path, c.getServer(2)
			server.stop()
			loseLog(t, server.disk, path)
			c.startServer(2, server.disk)
			c.waitUntilCaughtUp()
			require.NoError(t, c.getServer(2).DropUnreadableFiles(testVolume))

			c.stopReplicas()
			for index := range clustermap.ReplicaCount {
				c.startServer(index, c.snapshotDisk(index))
			}
			c.waitUntilCaughtUp()
			c.requirePhotos(photos, 0, 1, 2)
		})
	}
}

func TestCopyOfExactlyTheLostNeedlesClearsTheMark(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	photos, path := c.uploadPhotos(2), c.getLogFile(2).path
	c.stopReplicas()
	damageLastFrameHeader(t, c.getServer(2).disk, path)
	for index := range clustermap.ReplicaCount {
		c.startServer(index, c.getServer(index).disk)
	}
	c.waitUntilCaughtUp()
	c.requirePhotos(photos, 0, 1, 2)
}

func TestReturnOfTheReplacedLogClearsTheMark(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	photos, path := c.uploadPhotos(2), c.getLogFile(2).path
	c.stopReplicas()
	c.getServer(2).disk.SetHook(func(operation memfs.Operation, hookedPath string) error {
		if operation == memfs.Open && hookedPath == path {
			return syscall.EACCES
		}
		return nil
	})
	for index := range clustermap.ReplicaCount {
		c.startServer(index, c.getServer(index).disk)
	}
	c.requireDoubt(photos)
	c.restartServer(2, c.snapshotDisk(2))
	c.waitUntilCaughtUp()
	c.requirePhotos(photos, 0, 1, 2)
}

// The first log returns with its directory, while the directory of its replacement is missing.
func TestOutdatedLogDoesNotClearTheMarkOfItsReplacement(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	paths := []string{"/data", "/spare"}
	c.restartServer(2, c.snapshotDisk(2), paths...)
	c.waitUntilCaughtUp()
	first := c.getServer(2).getReplica(testVolume)
	c.failDirectory(2, first.file)
	c.waitUntil(func() bool { return !c.getServer(2).isOpen(first) })
	c.waitUntilCaughtUp()
	oldDisks := []*memfs.FS{c.snapshotDisk(0), c.snapshotDisk(1)}
	photos, replacementPath := c.uploadPhotos(1), c.getLogFile(2).path
	c.stopReplicas()
	disk := c.snapshotDisk(2)
	require.NoError(t, disk.Remove(replacementPath))
	c.startServer(0, oldDisks[0])
	c.startServer(1, oldDisks[1])
	c.startServer(2, disk, paths...)
	c.requireDoubt(photos)
}

func TestVolumeCreatedAfterALossHasNoMark(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	path := c.getLogFile(2).path
	c.stopReplicas()
	require.NoError(t, c.getServer(2).disk.Remove(path))
	c.startServer(2, c.getServer(2).disk)
	require.True(t, c.isMarked(2))
	c.placement = new(*c.placement)
	c.placement.Volume++
	require.False(t, c.isMarked(2))
}

func TestDropKeepsALogWithLostFrames(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	c.uploadPhotos(2)
	path := c.getLogFile(2).path
	c.issueEpoch(clustermap.Sealed, nil)
	c.publishPlacement()
	c.stopReplicas()
	damageLastFrameHeader(t, c.getServer(2).disk, path)
	c.startServer(2, c.getServer(2).disk)
	server := c.getServer(2)
	require.NoError(t, server.Drop(testVolume))
	require.Nil(t, c.getReport(2))
	require.True(t, server.hasUnreadableFile(testVolume))
	require.NoError(t, server.DropUnreadableFiles(testVolume))
	c.requireNoFile(2, path)
}

func TestScrubDetectsALogThatWasReplacedByAnOlderCopy(t *testing.T) {
	for _, name := range []string{"renamed over it", "written over it"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, largeSizeLimit)
			photos, server, path := c.uploadPhotos(1), c.getServer(2), c.getLogFile(2).path
			olderCopy, err := vfs.ReadFile(server.disk, path)
			require.NoError(t, err)
			maps.Copy(photos, c.uploadPhotos(2))
			isRenamed := strings.HasPrefix(name, "renamed")
			if isRenamed {
				require.NoError(t, vfs.ReplaceFile(server.disk, path, olderCopy))
			} else {
				file, err := server.disk.Open(path)
				require.NoError(t, err)
				require.NoError(t, file.Truncate(0))
				_, err = file.WriteAt(olderCopy, 0)
				require.NoError(t, err)
			}
			corruptFileCount, err := server.Scrub(t.Context(), testVolume, new(progress.Counter))
			require.NoError(t, err)
			require.Equal(t, 1, corruptFileCount)
			require.Equal(t, isRenamed, c.getReport(2).NeedsSeal)
			c.requirePhotos(photos, 2)

			c.stopReplicas()
			c.startServer(2, c.snapshotDisk(2))
			require.Equal(t, isRenamed, c.isMarked(2), "only the open file can be healed")
		})
	}
}

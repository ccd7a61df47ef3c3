package replica

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/server/journalsync"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/needlelog"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// Two replicas return on old disks, so only the third log holds the later photos.
func TestLackOfDescriptorsAtStartLosesNoLog(t *testing.T) {
	for _, failedOperation := range []memfs.Operation{memfs.ListDirectory, memfs.Open} {
		t.Run(string(failedOperation), func(t *testing.T) {
			c := startCluster(t, largeSizeLimit)
			c.uploadPhotos(1)
			oldDisks := []*memfs.FS{c.snapshotDisk(0), c.snapshotDisk(1)}
			photos := c.uploadPhotos(3)
			for index := range clustermap.ReplicaCount {
				c.getServer(index).stop()
			}
			disk := c.snapshotDisk(2)
			n := nodetest.Start(t, disk, c.clusterMap)
			members, err := journalsync.Open(n)
			require.NoError(t, err)
			disk.SetHook(func(operation memfs.Operation, path string) error {
				if operation == failedOperation && strings.Contains(path, string(datadir.Replicas)) {
					return syscall.EMFILE
				}
				return nil
			})
			store := Open(n, members, testMaxPhotoSize)
			require.ErrorIs(t, store.LoadLogs(), syscall.EMFILE)
			require.Error(t, store.CheckLoaded())
			require.NoError(t, members.Close())
			nodetest.Stop(n)

			for index, disk := range append(oldDisks, disk.Crash()) {
				c.startServer(index, disk)
			}
			c.waitUntilCaughtUp()
			c.requirePhotos(photos, 0, 1, 2)
		})
	}
}

// hangLogOperation blocks each hungOperation on a log of the server. Probes of that directory then fail.
func (c *testCluster) hangLogOperation(server *testServer, hungOperation memfs.Operation) {
	directories := server.node.Directories.List()
	var hungDirectory atomic.Pointer[datadir.Directory]
	server.disk.SetHook(func(operation memfs.Operation, path string) error {
		directory := directories[slices.IndexFunc(directories, func(d *datadir.Directory) bool { return strings.HasPrefix(path, d.Path) })]
		if operation == hungOperation && strings.Contains(path, logSuffix) && hungDirectory.CompareAndSwap(nil, directory) {
			directory.ReportError(syscall.EIO)
			<-c.t.Context().Done()
		}
		if directory == hungDirectory.Load() {
			return syscall.EIO
		}
		return nil
	})
}

func (c *testCluster) requireReturn(call func()) {
	var hasReturned atomic.Bool
	go func() {
		call()
		hasReturned.Store(true)
	}()
	c.waitUntil(hasReturned.Load)
}

// A drop holds the server's fence and the mutex of all log files.
func TestHungDropEndsWhenItsDirectoryFails(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	c.issueEpoch(clustermap.Sealed, nil)
	c.publishPlacement()
	server := c.getServer(1)
	c.hangLogOperation(server, memfs.Remove)
	c.requireReturn(func() { _ = server.Drop(testVolume) })
	c.waitUntil(func() bool { return len(server.ListVolumes()) == 0 })
}

func TestHungCreationEndsWhenItsDirectoryFails(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	server, placement := c.getServer(1), *c.placement
	placement.Volume++
	c.hangLogOperation(server, memfs.Create)
	require.NoError(t, server.members.ApplyRoute(c.clusterMap.BuildRoute(&placement)))
	c.requireReturn(func() { _, _ = server.getOrCreateReplica(placement.Volume) })
}

// Server 2 has two logs and no space to merge them. Its peers return on old disks, so the smaller log has
// the only copy of a photo.
func TestFullDiskHidesNoPhotoOfAnUnmergedLog(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	photos := c.uploadPhotos(2)
	oldDisks := []*memfs.FS{c.snapshotDisk(0), c.snapshotDisk(1)}
	maps.Copy(photos, c.uploadPhotos(1))
	for index := range clustermap.ReplicaCount {
		c.getServer(index).stop()
	}
	disk := c.snapshotDisk(2)
	largerLog, err := needlelog.NewTemplate(c.getServer(2).getIdentity(testVolume)).Create(disk, "/data/replicas/"+testVolume.String()+"-0"+logSuffix)
	require.NoError(t, err)
	for cookie := range uint64(len(photos) + 1) {
		content := []byte("unacknowledged")
		header, err := buildHeader(photoid.ID{Volume: testVolume, Cookie: cookie, Checksum: checksum.Compute(content)}, "image/jpeg", content)
		require.NoError(t, err)
		require.NoError(t, largerLog.Append(header, content))
	}
	disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Write && strings.HasSuffix(path, logSuffix) {
			return syscall.ENOSPC
		}
		return nil
	})
	for index, disk := range append(oldDisks, disk) {
		c.startServer(index, disk)
	}
	c.waitUntil(func() bool { return c.getReport(0).IsCaughtUp && c.getReport(1).IsCaughtUp })
	c.requirePhotos(photos, 0, 1, 2)
	require.True(t, c.getReport(2).NeedsSeal)
}

func TestDirectoryThatFailsDuringTheStartCostsOnlyItself(t *testing.T) {
	disk := memfs.New()
	n := nodetest.Start(t, disk, clustermap.NewMap(), "/failing", "/intact")
	members, err := journalsync.Open(n)
	require.NoError(t, err)
	defer members.Close()
	failPaths := func(prefix string) {
		disk.SetHook(func(_ memfs.Operation, path string) error {
			if strings.HasPrefix(path, prefix) {
				return syscall.EIO
			}
			return nil
		})
	}
	failPaths("/failing")
	store := Open(n, members, testMaxPhotoSize)
	require.NoError(t, store.LoadLogs())
	require.Len(t, n.Directories.List(), 1)

	failPaths("/")
	_, err = store.listLogFiles()
	require.ErrorIs(t, err, syscall.EIO, "the last directory fails the start")
}

// occupyUploadSlots leaves room for freeCount small appends in the upload class of a server.
func (c *testCluster) occupyUploadSlots(index, freeCount int) {
	var slots []*admission.Slot
	for {
		slot, err := c.getServer(index).node.Admission.Admit(c.t.Context(), admission.Append)
		if err != nil {
			break
		}
		slots = append(slots, slot)
	}
	for _, slot := range slots[:freeCount] {
		slot.Release()
	}
}

// The upload class admits two appends, and both hang in the log of one volume.
func TestHungLogDoesNotStopTheUploadsOfOtherVolumes(t *testing.T) {
	for name, hungIndex := range map[string]int{"primary": 0, "secondary": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, largeSizeLimit)
			c.occupyUploadSlots(hungIndex, 2)
			other := *c.placement
			other.Volume++
			for index := range c.servers {
				require.NoError(t, c.getServer(index).members.ApplyRoute(c.clusterMap.BuildRoute(&other)))
			}
			request := buildUploadRequest("photo")
			request.Volume = other.Volume
			canUploadToOtherVolume := func() bool {
				_, err := c.sendUpload(0, request, []byte("photo"))
				return err == nil
			}
			c.waitUntil(canUploadToOtherVolume)

			server, hungPath := c.getServer(hungIndex), c.getLogFile(hungIndex).path
			hang, endHang := context.WithCancel(t.Context())
			defer endHang()
			server.disk.SetHook(func(operation memfs.Operation, path string) error {
				if operation == memfs.Sync && path == hungPath {
					<-hang.Done()
				}
				return nil
			})
			uploadToHungLog := func() (photoid.ID, error) { return c.uploadPhoto("photo") }
			for _, getResult := range []func() (photoid.ID, error){startCall(uploadToHungLog), startCall(uploadToHungLog)} {
				_, err := getResult()
				require.Error(t, err)
			}
			c.waitUntil(canUploadToOtherVolume)

			hungLog := server.getReplica(testVolume).log
			fileBytes := hungLog.GetStatus(0).FileBytes
			_, err := uploadToHungLog()
			require.Error(t, err)
			require.Equal(t, fileBytes, hungLog.GetStatus(0).FileBytes, "the hung log queues no further append")
			endHang()
			c.waitUntil(func() bool {
				_, err := uploadToHungLog()
				return err == nil
			})
		})
	}
}

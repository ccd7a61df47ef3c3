package replica

import (
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/progress"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/needlelog"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestNeedleThatNoPeerCanReplaceIsReportedUntilOneCan(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	id, err := c.uploadPhoto("photo")
	require.NoError(t, err)
	c.corruptNeedle(0, id)
	c.corruptNeedle(1, id)
	c.getServer(2).stop()
	c.getServer(0).VerifyNeedle(id)
	require.True(t, c.getReport(0).IsDamaged)
	require.True(t, c.getReport(0).NeedsSeal)

	c.startServer(2, c.snapshotDisk(2))
	c.waitUntilCaughtUp()
	c.getServer(0).VerifyNeedle(id)
	require.False(t, c.getReport(0).IsDamaged)
}

func TestFetchOfALargeNeedleWithABadBlockFailsAsCorrupt(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	content := make([]byte, 2*vfs.MaxLoadSize)
	id := photoid.ID{Volume: testVolume, Checksum: checksum.Compute(content)}
	header, err := buildHeader(id, "image/jpeg", content)
	require.NoError(t, err)
	require.NoError(t, c.getServer(0).getReplica(testVolume).log.Append(header, content))
	c.getServer(0).disk.DamageBlock(c.getLogFile(0).path, int64(len(content))*9/10)
	_, _, err = protocol.FetchNeedle.CallWithBody(t.Context(), c.client, c.getPeer(0), &protocol.FetchNeedleRequest{ID: id}, transport.Body{})
	require.ErrorIs(t, err, errcode.Corrupt)
	require.True(t, c.getReport(0).NeedsSeal)
}

func TestHungScrubEndsWhenItsDirectoryFails(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	server := c.getServer(1)
	c.hangLogOperation(server, memfs.Read)
	var err error
	c.requireReturn(func() { _, err = server.Scrub(t.Context(), testVolume, new(progress.Counter)) })
	require.ErrorIs(t, err, errcode.Unavailable)
}

func TestNeedleThatNoPeerCanReplaceIsReportedAfterARestart(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	id, err := c.uploadPhoto("photo")
	require.NoError(t, err)
	for index := range clustermap.ReplicaCount {
		c.corruptNeedle(index, id)
	}
	c.getServer(0).VerifyNeedle(id)
	c.restartServer(0, c.snapshotDisk(0))
	c.waitUntilCaughtUp()
	require.True(t, c.getReport(0).IsDamaged)
	require.True(t, c.getReport(0).NeedsSeal)
}

func TestHungAppendTakesItsDirectoryOutOfService(t *testing.T) {
	for _, operation := range []memfs.Operation{memfs.GetSize, memfs.Write, memfs.Sync} {
		synctest.Test(t, func(t *testing.T) {
			disk := memfs.New()
			directories, err := datadir.Open(disk, []string{"/data"}, slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			directory := directories.List()[0]
			path := directory.Join(datadir.Replicas, "hung"+logSuffix)
			log, err := needlelog.NewTemplate(needlelog.Identity{Volume: testVolume}).Create(directory.GetWatchedFS(), path)
			require.NoError(t, err)
			disk.SetHook(func(called memfs.Operation, _ string) error {
				if called == operation {
					<-t.Context().Done()
				}
				return nil
			})
			content := []byte("photo")
			header, err := buildHeader(photoid.ID{Volume: testVolume, Checksum: checksum.Compute(content)}, "image/jpeg", content)
			require.NoError(t, err)
			go func() { _ = log.Append(header, content) }()
			time.Sleep(2 * time.Minute)
			require.True(t, directory.IsFailed(), operation)
		})
	}
}

func TestLogThatIsBeingDroppedIsNotDamaged(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	c.issueEpoch(clustermap.Sealed, nil)
	c.publishPlacement()
	server := c.getServer(1)
	dropped, results := server.getReplica(testVolume), make(chan bool, 1)
	server.disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.SyncDirectory && path == filepath.Dir(dropped.file.path) {
			wasDamaged, _ := server.verifyHeader(dropped)
			results <- wasDamaged
		}
		return nil
	})
	require.NoError(t, server.Drop(testVolume))
	require.False(t, <-results)
}

func TestDamageIsDurableBeforeAPeerIsAskedForItsCopy(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	id, err := c.uploadPhoto("photo")
	require.NoError(t, err)
	c.corruptNeedle(0, id)
	record, err := c.getServer(0).Find(id)
	require.NoError(t, err)
	require.NoError(t, record.File.Sync())
	snapshots := make(chan *memfs.FS, clustermap.ReplicaCount)
	c.interceptLog(1, memfs.Read, func() error {
		snapshots <- c.snapshotDisk(0)
		return syscall.ENOMEM
	})
	c.getServer(0).VerifyNeedle(id)
	require.NotEmpty(t, snapshots)
	c.restartServer(0, <-snapshots)
	require.True(t, c.getReport(0).IsDamaged)
}

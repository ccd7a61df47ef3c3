package replica

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/server/journalsync"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestPhotosAreServedBeforeTheScanOfTheirLogEnds(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	photos := c.uploadPhotos(20)
	c.getServer(0).stop()
	disk, blocked, resumed := c.snapshotDisk(0), make(chan struct{}), make(chan struct{})
	blockScan := sync.OnceFunc(func() { close(blocked); <-resumed })
	disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Sync && strings.HasSuffix(path, logSuffix) {
			blockScan()
		}
		return nil
	})
	n := nodetest.Start(t, disk, c.clusterMap)
	members, err := journalsync.Open(n)
	require.NoError(t, err)
	defer members.Close()
	store := Open(n, members, testMaxPhotoSize)
	defer store.Close()
	c.servers[0].Store(&testServer{Store: store})
	go func() { _ = store.LoadLogs() }()

	<-blocked
	c.requirePhotos(photos, 0)
	_, err = store.Find(photoid.ID{Volume: testVolume})
	require.ErrorIs(t, err, errcode.Unavailable)
	close(resumed)
	require.NoError(t, store.LoadLogs())
	c.requirePhotos(photos, 0)
}

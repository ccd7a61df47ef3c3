package replica

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestCorruptCopyHidesNoIntactCopyInAnUnmergedLog(t *testing.T) {
	c := startCluster(t, largeSizeLimit)
	photos := c.uploadPhotos(2)
	original := c.getServer(0).getReplica(testVolume)
	for index := range clustermap.ReplicaCount {
		c.getServer(index).stop()
	}
	disk := c.snapshotDisk(0)
	contents, err := vfs.ReadFile(disk, original.file.path)
	require.NoError(t, err)
	// Each log has one corrupt needle, so the choice of the merge's target does not matter.
	for index, path := range []string{original.file.path, "/data/replicas/" + testVolume.String() + "-0" + logSuffix} {
		damaged, entry := slices.Clone(contents), original.log.ListNeedles()[index]
		damaged[entry.RecordOffset+int64(entry.RecordSize)-1] ^= 1
		require.NoError(t, vfs.ReplaceFile(disk, path, damaged))
	}
	disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Write && strings.HasSuffix(path, logSuffix) {
			return syscall.ENOSPC
		}
		return nil
	})
	c.startServer(0, disk)
	c.requirePhotos(photos, 0)
}

package shardstore

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// An interrupted move between two disks leaves a whole or a partial file of the same name in each.
func TestShardFileInTwoDirectoriesIsReportedAndDroppedTwice(t *testing.T) {
	for _, missingSize := range []int{0, 100} {
		original, path := startWithShard(t)
		fs := original.fs.Crash()
		contents, err := vfs.ReadFile(fs, path)
		require.NoError(t, err)
		require.NoError(t, fs.CreateDirectory("/other/shards"))
		require.NoError(t, vfs.ReplaceFile(fs, "/other/shards/"+filepath.Base(path), contents[:len(contents)-missingSize]))
		identity, err := vfs.ReadFile(fs, "/data/identity")
		require.NoError(t, err)
		require.NoError(t, vfs.ReplaceFile(fs, "/other/identity", identity))

		f := startFixture(t, fs, "/other", "/data")
		require.NoError(t, f.loadFiles())
		reports := f.listReports()
		require.Len(t, reports, 2)
		f.requireReadable()
		for _, report := range reports {
			require.NoError(t, f.Drop(testVolume, report.ShardCopy))
		}
		for _, remaining := range fs.ListPaths() {
			require.NotContains(t, remaining, ".shard")
		}
	}
}

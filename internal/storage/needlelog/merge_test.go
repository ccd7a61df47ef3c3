package needlelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestMergeSucceedsOnlyIfTheTargetHasAnIntactCopyOfEachNeedle(t *testing.T) {
	source, contents := createSyncedLog(t)
	for _, entry := range source.ListNeedles() {
		fs := createFS(t, contents)
		flipByte(t, fs, entry.RecordOffset+int64(entry.RecordSize)-1)
		target := openLog(t, fs)
		fs.SetCapacity(0)
		require.Error(t, target.MergeLog(source), "a full disk cannot replace the corrupt copy")

		fs.SetCapacity(memfs.DefaultCapacity)
		require.NoError(t, openLog(t, fs).MergeLog(source))
		require.Equal(t, readPhotos(t, source), readPhotos(t, openLog(t, fs.Crash())))
	}
}

package tombstone

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestStartOnAFullDiskExposesOnlyDurableRecords(t *testing.T) {
	for _, failing := range [][]memfs.Operation{{memfs.Create}, {memfs.Create, memfs.Write}} {
		journal, fs := createJournal(t)
		fs = fs.Crash()
		// The process is killed between the write and the sync of an append.
		records, err := journal.file.encodeRecords(newPlacement(2), newTombstones(3, 1))
		require.NoError(t, err)
		file, err := fs.Open(testPath)
		require.NoError(t, err)
		_, err = file.WriteAt(records, journal.file.layout.fileSize)
		require.NoError(t, err)
		require.NoError(t, file.Close())

		fs.SetHook(func(operation memfs.Operation, path string) error {
			if slices.Contains(failing, operation) && (operation == memfs.Create || path == testPath) {
				return syscall.ENOSPC
			}
			return nil
		})
		restarted, _ := openJournal(t, fs)
		require.Equal(t, newTombstones(0, 4), restarted.GetState().Log.Entries)
		require.Equal(t, restarted.GetState(), recoverState(t, fs))
	}
}

func TestStartAfterAPowerLossKeepsAnAppendedFile(t *testing.T) {
	journal, fs := createJournal(t)
	require.NoError(t, journal.Append(Update{Tombstones: newTombstones(3, 1)}))
	fs = fs.Crash()
	fs.SetHook(func(operation memfs.Operation, path string) error {
		assert.False(t, operation == memfs.Create && strings.HasPrefix(path, testPath), "the journal is rewritten")
		return nil
	})
	restarted, _ := openJournal(t, fs)
	require.NoError(t, restarted.Append(Update{Tombstones: newTombstones(4, 1)}))
	wasCorrupt, err := restarted.Verify()
	require.NoError(t, err)
	require.False(t, wasCorrupt)
	require.Equal(t, newTombstones(0, 5), recoverState(t, fs).Log.Entries)
}

package tombstone

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/vfs/memfs"
)

func TestStartOnAFullDiskExposesOnlyDurableRecords(t *testing.T) {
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

	fs.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Create {
			return syscall.ENOSPC
		}
		return nil
	})
	restarted, _ := openJournal(t, fs)
	require.Equal(t, restarted.GetState(), recoverState(t, fs))
}

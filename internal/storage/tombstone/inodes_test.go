package tombstone

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestDiskWithoutInodesDropsAJournal(t *testing.T) {
	const formerMember = clustermap.ServerID(999)
	journal, fs := createJournal(t)
	require.NoError(t, vfs.ReplaceFile(fs, "/first/reserve", make([]byte, 2<<20)))
	inodeCount := len(fs.ListPaths())
	fs.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Create && len(fs.ListPaths()) >= inodeCount {
			return syscall.ENOSPC
		}
		return nil
	})
	directory := journal.file.directory
	require.ErrorIs(t, directory.RunEssentialCreation(func() error { return vfs.ReplaceFile(fs, "/first/new", nil) }), syscall.ENOSPC)
	require.NoError(t, journal.Drop(formerMember))
	require.Contains(t, fs.ListPaths(), "/first/reserve")
	require.Equal(t, Dropped, recoverState(t, fs).Condition)
}

package datadir

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestReserveServesAFullDiskAndIsRefilled(t *testing.T) {
	fs := memfs.New()
	require.NoError(t, openSet(t, fs, "/disk").List()[0].probe())
	fs = fs.Crash()
	set := openSet(t, fs, "/disk")
	directory := set.List()[0]
	fs.SetCapacity(memfs.DefaultCapacity - set.Inspect()[0].FreeBytes)

	require.NoError(t, set.RaiseFence(7))
	err := directory.RunEssentialWrite(func() error { return vfs.ReplaceFile(fs, "/disk/large", make([]byte, 2*reserveSize)) })
	require.ErrorIs(t, err, syscall.ENOSPC)

	fs.SetCapacity(memfs.DefaultCapacity)
	require.NoError(t, directory.probe())
	reserve, err := vfs.ReadFile(fs, directory.getReservePath())
	require.NoError(t, err)
	require.Len(t, reserve, reserveSize)
}

func TestFirstWriteOfAStateFileReturnsTheInodeOfTheReserve(t *testing.T) {
	fs := memfs.New()
	set := openSet(t, fs, "/disk")
	require.NoError(t, set.List()[0].probe())
	inodeCount := len(fs.ListPaths())
	fs.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Create && len(fs.ListPaths()) >= inodeCount {
			return syscall.ENOSPC
		}
		return nil
	})
	require.NoError(t, set.WriteState(SalvageFile, struct{}{}))
	set.RecordFiles(Journals, Revisions{1: 1})
	require.NoError(t, set.RaiseFence(7))
}

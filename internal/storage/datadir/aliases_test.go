package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

func TestSharedSubdirectoryIsRefused(t *testing.T) {
	for _, subdirectory := range subdirectories {
		first, second := t.TempDir(), t.TempDir()
		shared := filepath.Join(first, string(subdirectory))
		require.NoError(t, os.Symlink(shared, filepath.Join(second, string(subdirectory))))
		running := openSet(t, vfs.OS, first)
		temporaryPath := filepath.Join(shared, "install"+vfs.TemporarySuffix)
		require.NoError(t, os.WriteFile(temporaryPath, nil, 0o600))
		_, err := Open(vfs.OS, []string{second}, logger)
		require.ErrorContains(t, err, "is shared", "another server uses %s", subdirectory)
		require.FileExists(t, temporaryPath)
		require.NoError(t, running.Close())

		_, err = Open(vfs.OS, []string{first, second}, logger)
		require.ErrorContains(t, err, "is shared", "one server has %s twice", subdirectory)
	}
}

func TestSubdirectoryMayBeASymbolicLinkButItsFilesMayNot(t *testing.T) {
	directory, target := t.TempDir(), t.TempDir()
	require.NoError(t, os.Symlink(target, filepath.Join(directory, string(Replicas))))
	set := openSet(t, vfs.OS, directory)
	require.False(t, set.HasFailedDirectory())
	require.NoError(t, set.Close())

	require.NoError(t, os.Symlink("/moved.log", filepath.Join(target, "moved.log")))
	_, err := Open(vfs.OS, []string{directory}, logger)
	require.ErrorIs(t, err, errSymbolicLink)
}

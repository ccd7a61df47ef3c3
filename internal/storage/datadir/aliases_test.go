package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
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

// viewFS shows the files of /first/replicas in /second/replicas, which keeps its own lock.
type viewFS struct{ vfs.FS }

func resolveView(path string) string {
	return strings.Replace(path, "/second/replicas", "/first/replicas", 1)
}

func (fs viewFS) Create(path string) (vfs.File, error) { return fs.FS.Create(resolveView(path)) }
func (fs viewFS) Remove(path string) error             { return fs.FS.Remove(resolveView(path)) }

func (fs viewFS) ListDirectory(path string) ([]string, error) {
	return fs.FS.ListDirectory(resolveView(path))
}

func TestViewWithItsOwnInodesIsRefused(t *testing.T) {
	fs := memfs.New()
	_, err := Open(viewFS{fs}, []string{"/first", "/second"}, logger)
	require.ErrorContains(t, err, "/second/replicas shows the files of data directory /first")
	for _, directory := range openSet(t, fs, "/first", "/second").List() {
		require.False(t, directory.mayHaveVolumeFiles())
	}
}

func TestSubdirectoryMayBeAMountPointButItsFilesMayNot(t *testing.T) {
	fs := memfs.New()
	fs.SetMounted("/disk/replicas", true)
	require.NoError(t, openSet(t, fs, "/disk").Close())
	fs.SetMounted("/disk/replicas/bound.log", true)
	_, err := Open(fs, []string{"/disk"}, logger)
	require.ErrorContains(t, err, "/disk/replicas/bound.log is a mount point")
}

func TestViewOfTheSubdirectoryOfAnotherServerIsRefused(t *testing.T) {
	fs := memfs.New()
	require.NoError(t, errors.Join(openSet(t, fs, "/first").Close(), openSet(t, fs, "/second").Close()))
	_, err := Open(viewFS{fs}, []string{"/second"}, logger)
	require.ErrorContains(t, err, "/second/replicas belongs to another server")
	openSet(t, fs, "/first")
}

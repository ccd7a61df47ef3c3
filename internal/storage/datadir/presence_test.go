package datadir

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// replaceDirectory has the effect on path of an unmount and a mount of replacementPath.
func replaceDirectory(t *testing.T, path, replacementPath string) {
	require.NoError(t, os.Rename(path, filepath.Join(t.TempDir(), "unmounted")))
	require.NoError(t, os.Rename(replacementPath, path))
}

func requireOutOfService(t *testing.T, set *Set) {
	set.ListAll()[0].startProbe()
	set.probes.Wait()
	require.Empty(t, set.List())
	require.NoError(t, set.Close())
}

func TestFenceIsNotWrittenToAnEmptyMountPoint(t *testing.T) {
	path := t.TempDir()
	set := openSet(t, vfs.OS, path)
	replaceDirectory(t, path, t.TempDir())
	require.ErrorContains(t, set.RaiseFence(7), "was unmounted or replaced")
	require.NoFileExists(t, filepath.Join(path, identityFile.Name))
	requireOutOfService(t, set)
}

func TestDiskOfAnotherServerKeepsItsIdentity(t *testing.T) {
	for replacedName, expectedError := range map[string]string{"": "was unmounted or replaced", identityFile.Name: "belongs to server"} {
		path, otherPath := t.TempDir(), t.TempDir()
		set, other := openSet(t, vfs.OS, path), openSet(t, vfs.OS, otherPath)
		require.NoError(t, other.Close())
		replaceDirectory(t, filepath.Join(path, replacedName), filepath.Join(otherPath, replacedName))
		require.ErrorContains(t, set.RaiseFence(7), expectedError)
		storedID, err := ReadServerID(path)
		require.NoError(t, err)
		require.Equal(t, other.ServerID(), storedID)
		requireOutOfService(t, set)
	}
}

func TestDirectoryWithoutASubdirectoryLeavesService(t *testing.T) {
	for _, subdirectory := range []Subdirectory{Journals, Replicas, Shards} {
		set := openSet(t, vfs.OS, t.TempDir())
		require.NoError(t, os.RemoveAll(set.ListAll()[0].Join(subdirectory, "")))
		requireOutOfService(t, set)
	}
}

func TestRunningServerReplacesADamagedIdentity(t *testing.T) {
	fs := memfs.New()
	set := openSet(t, fs, "/a")
	require.NoError(t, vfs.ReplaceFile(fs, "/a/identity", []byte("damaged")))
	require.NoError(t, set.ListAll()[0].probe())
	require.NoError(t, set.RaiseFence(7))
	require.Equal(t, set.ServerID(), openSet(t, fs.Crash(), "/a").ServerID())
}

func TestReturningDirectoryDoesNotRestoreAReplacedCluster(t *testing.T) {
	fs := memfs.New()
	require.NoError(t, openSet(t, fs, "/returning", "/used").JoinCluster(5))
	fs = fs.Crash()
	require.NoError(t, openSet(t, fs, "/used").updateIdentity(func(next *identity) { next.Cluster = 6 }))
	require.NoError(t, vfs.ReplaceFile(fs, "/used/journals/00000007.journal", nil))
	for _, paths := range [][]string{{"/returning", "/used"}, {"/used", "/returning"}} {
		require.EqualValues(t, 6, openSet(t, fs.Crash(), paths...).Cluster(), "paths %v", paths)
	}
}

func TestLackOfDescriptorsAtStartHidesNoDirectory(t *testing.T) {
	original := memfs.New()
	openSet(t, original, "/a", "/b")
	for callIndex, hasFailed := 0, func() bool { return true }; hasFailed(); callIndex++ {
		fs := original.Crash()
		hasFailed = fs.FailCall(callIndex, syscall.ENFILE)
		if set, err := Open(fs, []string{"/a", "/b"}, logger); err == nil {
			require.Len(t, set.List(), 2, "call %d", callIndex)
		}
	}
}

package datadir

import (
	"encoding/hex"
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

var logger = slog.New(slog.DiscardHandler)

func openSet(t *testing.T, fs vfs.FS, paths ...string) *Set {
	set, err := Open(fs, paths, logger)
	require.NoError(t, err)
	return set
}

func openWithoutMissingDirectories(t *testing.T, fs vfs.FS, paths ...string) *Set {
	set, err := Options{AcceptsMissingDirectories: true}.Open(fs, paths, logger)
	require.NoError(t, err)
	return set
}

func TestIdentityFormatIsStable(t *testing.T) {
	encoded, err := identityFile.Format.Encode(identity{Server: 5, Cluster: 6, Fence: 7})
	require.NoError(t, err)
	require.Equal(t, "42454c4c49444e54"+"00000001"+"00000007"+"a3010502060307", hex.EncodeToString(encoded[:len(encoded)-4]))
}

func TestIdentitySurvivesPowerLossAndSpreadsToNewDirectories(t *testing.T) {
	fs := memfs.New()
	original := openSet(t, fs, "/a")
	require.NoError(t, original.JoinCluster(5))
	require.NoError(t, original.RaiseFence(9))
	require.NoError(t, original.RaiseFence(8))
	fs = fs.Crash()
	openSet(t, fs, "/b", "/a")
	reopened := openSet(t, fs.Crash(), "/b")
	require.Equal(t, identity{Server: original.ServerID(), Cluster: 5, Fence: 9}, *reopened.identity.Load())
	require.ErrorContains(t, reopened.JoinCluster(6), "belong to cluster")
}

func TestOpenRefusesLockedAndForeignDirectories(t *testing.T) {
	first, second := t.TempDir(), t.TempDir()
	set := openSet(t, vfs.OS, first)
	_, err := Open(vfs.OS, []string{second, first}, logger)
	require.ErrorContains(t, err, "locked")
	require.NoError(t, set.Close())
	require.NoError(t, openSet(t, vfs.OS, second).Close())
	_, err = Open(vfs.OS, []string{first, second}, logger)
	require.ErrorContains(t, err, "belongs to server")
}

func TestDamagedIdentityIsNotReplaced(t *testing.T) {
	fs := memfs.New()
	require.NoError(t, openSet(t, fs, "/a").Close())
	require.NoError(t, vfs.ReplaceFile(fs, "/a/identity", []byte("damaged")))
	require.NoError(t, vfs.ReplaceFile(fs, "/a/identity-backup", []byte("damaged")))
	_, err := Open(fs, []string{"/a"}, logger)
	require.ErrorIs(t, err, errcode.Corrupt)
}

func TestOnlyAFailedProbeTakesADirectoryOutOfService(t *testing.T) {
	fs := memfs.New()
	set := openSet(t, fs, "/healthy", "/full", "/failed")
	failedPaths := make(chan string, 3)
	set.OnFailure(func(directory *Directory) { failedPaths <- directory.Path })
	fs.SetHook(func(_ memfs.Operation, path string) error {
		return map[string]error{"full": syscall.ENOSPC, "failed": syscall.EIO}[strings.Split(path, "/")[1]]
	})
	for _, directory := range set.List() {
		directory.ReportError(syscall.EIO)
	}
	set.probes.Wait()
	require.Len(t, set.List(), 2)
	require.Equal(t, "/failed", <-failedPaths)
	require.NotEmpty(t, set.Inspect()[2].Failure)
	chosen, err := set.Choose(Shards, 1)
	require.NoError(t, err)
	require.Equal(t, "/healthy", chosen.Path)
	_, err = set.Choose(Shards, 1<<62)
	require.ErrorIs(t, err, errcode.OutOfSpace)
}

func TestOpenMakesTheRenamesOfAKilledProcessDurable(t *testing.T) {
	fs := memfs.New()
	require.NoError(t, openSet(t, fs, "/a").Close())
	paths := []string{"/a/state", "/a/journals/file", "/a/replicas/file", "/a/shards/file"}
	for _, path := range paths {
		file, err := fs.Create(path + vfs.TemporarySuffix)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		require.NoError(t, fs.Rename(path+vfs.TemporarySuffix, path))
	}
	openSet(t, fs, "/a")
	fs = fs.Crash()
	for _, path := range paths {
		_, err := vfs.ReadFile(fs, path)
		require.NoError(t, err)
	}
}

func TestStartErrorNamesTheForeignDirectory(t *testing.T) {
	fs := memfs.New()
	openSet(t, fs, "/own-1", "/own-2")
	openSet(t, fs, "/foreign")
	for _, paths := range [][]string{{"/foreign", "/own-1", "/own-2"}, {"/own-1", "/foreign", "/own-2"}, {"/own-1", "/own-2", "/foreign"}} {
		_, err := Open(fs.Crash(), paths, logger)
		require.ErrorContains(t, err, "/foreign")
		require.NotContains(t, err.Error(), "/own")
	}
	_, err := Open(fs.Crash(), []string{"/own-1", "/foreign"}, logger)
	require.ErrorContains(t, err, "/foreign")
	require.ErrorContains(t, err, "/own-1")
}

func TestSubdirectoryThatRefusesNewFilesFailsTheProbe(t *testing.T) {
	fs := memfs.New()
	set := openSet(t, fs, "/a")
	fs.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Create && strings.HasPrefix(path, "/a/shards/") {
			return syscall.EACCES
		}
		return nil
	})
	requireOutOfService(t, set)
}

func TestVolumeFilesWithoutAnIdentityMakeNoNewServer(t *testing.T) {
	fs := memfs.New()
	set := openSet(t, fs, "/a")
	require.NoError(t, errors.Join(vfs.ReplaceFile(fs, "/a/replicas/file.log", nil), set.Close(), fs.Remove("/a/identity")))
	_, err := Open(fs, []string{"/a"}, logger)
	require.ErrorContains(t, err, "/a has files of volumes")
	require.NotContains(t, fs.ListPaths(), "/a/identity")
}

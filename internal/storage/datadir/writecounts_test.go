package datadir

import (
	"encoding/hex"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// openWithJournals returns a set of /a and /b, which each have a journal, and /c, which has none.
func openWithJournals(t *testing.T) (*Set, *memfs.FS) {
	fs := newMountedDisks(t, "/a", "/b", "/c")
	set := openSet(t, fs, "/a", "/b", "/c")
	for _, directory := range set.List()[:2] {
		require.NoError(t, vfs.ReplaceFile(fs, directory.Join(Journals, "00000007.journal"), nil))
	}
	return set, fs
}

func listRollbacks(t *testing.T, fs *memfs.FS) []string {
	return openSet(t, fs, "/a", "/b", "/c").ListRolledBackPaths()
}

func TestWriteCountsGoldenBytes(t *testing.T) {
	encoded, err := writeCountsFile.Format.Encode(writeCounts{map[directoryID]uint64{7: 2}})
	require.NoError(t, err)
	require.Equal(t, "42454c4c57434e54"+"00000001"+"00000005"+"a101a10702"+"9311a584", hex.EncodeToString(encoded))
}

func TestRollbackOfSomeDirectoriesIsDetectedUntilTheNextWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, fs := openWithJournals(t)
		for range 2 { // The first backup has no file of counts.
			backup := fs.Clone()
			set.raiseWriteCounts()
			restored := fs.Crash()
			restored.CopyDirectory(backup, "/a")
			restored.CopyDirectory(backup, "/c")
			require.Equal(t, []string{"/a"}, listRollbacks(t, restored))
			restored = restored.Crash()
			restarted := openSet(t, restored, "/a", "/b", "/c")
			require.Equal(t, []string{"/a"}, restarted.ListRolledBackPaths())
			restarted.raiseWriteCounts()
			require.Empty(t, listRollbacks(t, restored.Crash()))
		}
	})
}

func TestPowerLossOrFailedWriteIsNoRollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, fs := openWithJournals(t)
		var mutex sync.Mutex
		var crashes []*memfs.FS
		for _, failingOperation := range []memfs.Operation{"none", memfs.Write, memfs.Sync, memfs.Rename} {
			fs.SetHook(func(operation memfs.Operation, path string) error {
				mutex.Lock()
				defer mutex.Unlock()
				if operation == memfs.SyncDirectory {
					crashes = append(crashes, fs.Crash())
				}
				if operation == failingOperation && path[1] == 'a' {
					return syscall.ENOSPC
				}
				return nil
			})
			set.raiseWriteCounts()
		}
		fs.SetHook(nil)
		require.NotEmpty(t, crashes)
		for _, crashed := range append(crashes, fs.Crash()) {
			require.Empty(t, listRollbacks(t, crashed))
		}
	})
}

func TestDirectoryThatMissedARunIsNotRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, fs := openWithJournals(t)
		set.raiseWriteCounts()
		fs = fs.Crash()
		openSet(t, fs, "/b", "/c").raiseWriteCounts()
		require.Empty(t, listRollbacks(t, fs.Crash()))
	})
}

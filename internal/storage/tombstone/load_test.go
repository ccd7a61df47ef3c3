package tombstone

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestTransientErrorAtStartErasesNoTombstone(t *testing.T) {
	for operation, failure := range map[memfs.Operation]error{memfs.ListDirectory: syscall.EMFILE, memfs.Open: syscall.ENFILE, memfs.Read: syscall.ENOMEM} {
		t.Run(string(operation), func(t *testing.T) {
			_, fs := createJournal(t)
			fs = fs.Crash()
			directories := openDirectories(t, fs, "/first")
			fs.SetHook(func(current memfs.Operation, path string) error {
				if current == operation && strings.HasPrefix(path, "/first/journals") {
					return failure
				}
				return nil
			})
			store, err := Open(directories, testLogger)
			fs.SetHook(nil)
			if err == nil {
				require.NoError(t, store.GetOrCreate(testVolume, Intact).Append(Update{Placement: newPlacement(1)}))
			}
			state := recoverState(t, fs)
			require.Equal(t, newTombstones(0, 3), state.Log.Entries, "condition is %d", state.Condition)
		})
	}
}

func failJournalCalls(fs *memfs.FS, operations ...memfs.Operation) {
	fs.SetHook(func(current memfs.Operation, path string) error {
		if path == testPath && slices.Contains(operations, current) {
			return syscall.EIO
		}
		return nil
	})
}

func TestUnreadableJournalCountsAgainOnceItIsReadable(t *testing.T) {
	for _, operations := range [][]memfs.Operation{{memfs.Open}, {memfs.GetSize}, {memfs.Read}, {memfs.Open, memfs.Rename}} {
		_, fs := createJournal(t)
		fs = fs.Crash()
		openJournal(t, fs, "/second") // It records the journal's revision.
		fs = fs.Crash()
		failJournalCalls(fs, operations...)
		journal, _ := openJournal(t, fs, "/second")
		fs.SetHook(nil)
		require.Equal(t, Damaged, journal.GetState().Condition)
		require.NoError(t, journal.Append(Update{Placement: newPlacement(2), Tombstones: newTombstones(3, 1)}))

		fs = fs.Crash()
		journal, _ = openJournal(t, fs, "/second")
		require.Equal(t, Intact, journal.GetState().Condition, "after errors of %v", operations)
		require.ElementsMatch(t, newTombstones(0, 4), journal.GetState().Log.Entries)
		require.Len(t, listJournalFiles(fs), 1)
	}
}

func TestUnreadableJournalIsRemovedAfterTheCatchUp(t *testing.T) {
	_, fs := createJournal(t)
	for _, isCaughtUp := range []bool{false, true, true} {
		fs = fs.Crash()
		fs.SetHook(func(current memfs.Operation, path string) error {
			if current == memfs.Read && (strings.Contains(path, unreadSuffix) || path == testPath && len(listJournalFiles(fs)) == 1) {
				return syscall.EIO
			}
			return nil
		})
		journal, _ := openJournal(t, fs)
		fs.SetHook(nil)
		if journal.GetState().Condition == Damaged {
			require.NoError(t, journal.Append(Update{Placement: newPlacement(1), Tombstones: newTombstones(0, 3), IsCaughtUp: isCaughtUp}))
			require.Len(t, listJournalFiles(fs), 2)
		}
	}
	require.Equal(t, []string{testPath}, listJournalFiles(fs))
}

func listJournalFiles(fs *memfs.FS) []string {
	return slices.DeleteFunc(fs.ListPaths(), func(path string) bool { return !strings.Contains(path, fileSuffix) })
}

package tombstone

import (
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

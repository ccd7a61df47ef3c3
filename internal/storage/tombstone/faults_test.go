package tombstone

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func failOperations(fs *memfs.FS, failure error, operations ...memfs.Operation) {
	fs.SetHook(func(operation memfs.Operation, _ string) error {
		if slices.Contains(operations, operation) {
			return failure
		}
		return nil
	})
}

// A rewrite for a new epoch leaves the file size as it is, so the size does not reveal the rename.
func TestAppendAfterAnUnsyncedRenameSurvivesPowerLoss(t *testing.T) {
	journal, fs := createJournal(t)
	fs.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.SyncDirectory || operation == memfs.Write && path == testPath {
			return syscall.ENOSPC
		}
		return nil
	})
	require.Error(t, journal.Append(Update{Placement: newPlacement(2)}))
	fs.SetHook(nil)
	require.NoError(t, journal.Append(Update{Tombstones: newTombstones(3, 1)}))
	require.Equal(t, newTombstones(0, 4), recoverState(t, fs).Log.Entries)
}

func TestRestartAfterAFailedSyncExposesOnlyDurableRecords(t *testing.T) {
	journal, fs := createJournal(t)
	failOperations(fs, syscall.ENOSPC, memfs.Sync)
	require.Error(t, journal.Append(Update{Placement: newPlacement(2), Tombstones: newTombstones(3, 1)}))
	require.NoError(t, journal.file.directories.Close())
	failOperations(fs, syscall.ENOSPC, memfs.Create)
	restarted, _ := openJournal(t, fs)
	require.Equal(t, restarted.GetState().Log.Entries, recoverState(t, fs).Log.Entries)
}

func TestRandomErrorsLoseNoAcknowledgedRecord(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		_, fs := createJournal(t)
		fs = fs.Crash()
		acknowledged := Contents{}
		acknowledged.Apply(Update{Placement: newPlacement(1), Tombstones: newTombstones(0, 3)})
		failure := []error{syscall.ENOSPC, syscall.EIO}[seed%2]
		var journal *Journal
		for step := range 40 {
			if journal == nil {
				journal, _ = openJournal(t, fs)
				// A closed set releases its locks and starts no probe, which would make the call order random.
				require.NoError(t, journal.file.directories.Close())
			}
			fs.SetHook(func(_ memfs.Operation, path string) error {
				if !strings.HasSuffix(path, "reserve") && random.IntN(5) == 0 {
					return failure
				}
				return nil
			})
			var update Update
			switch action := random.IntN(10); {
			case action == 0:
				journal = nil
			case action == 1:
				fs, journal = fs.CrashTorn(random.Uint64()), nil
			case action == 2:
				_, _ = journal.Verify()
			case action < 7:
				update.Placement = newPlacement(min(acknowledged.Placement.Epoch.Counter+1, 23))
			default:
				update.Tombstones = newTombstones(3+step, 1)
			}
			if journal != nil && journal.Append(update) == nil {
				acknowledged.Apply(update)
			}
			fs.SetHook(nil)
			recovered := recoverState(t, fs)
			require.Subset(t, recovered.Log.Entries, acknowledged.Log.Entries, "seed %d, step %d", seed, step)
			require.False(t, acknowledged.Placement.Epoch.IsAfter(recovered.Placement.Epoch), "seed %d, step %d", seed, step)
		}
	}
}

func TestReserveIsUsedIfADirectorySyncLacksSpace(t *testing.T) {
	journal, fs := createJournal(t)
	require.NoError(t, vfs.ReplaceFile(fs, filepath.Join(journal.file.directory.Path, "reserve"), []byte("reserved")))
	var hasReleasedSpace atomic.Bool
	fs.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Truncate && strings.HasSuffix(path, "reserve") {
			hasReleasedSpace.Store(true)
		}
		if operation == memfs.SyncDirectory && !hasReleasedSpace.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	require.NoError(t, journal.restoreFile())
}

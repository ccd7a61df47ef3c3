package tombstone

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestTombstonesLeaveAFullDiskSpaceForPlacements(t *testing.T) {
	journal, fs := createJournal(t)
	require.NoError(t, vfs.ReplaceFile(fs, "/first/reserve", make([]byte, 2<<20)))
	usage, err := fs.GetUsage("/first")
	require.NoError(t, err)
	fs.SetCapacity(memfs.DefaultCapacity - usage.FreeBytes)
	buildDeletes := func(count int) Update {
		return Update{Tombstones: newTombstones(len(journal.GetState().Log.Entries), count)}
	}
	fillDisk := func() {
		for _, count := range []int{1024, 1} {
			for err = nil; err == nil; {
				err = journal.Append(buildDeletes(count))
			}
			require.ErrorIs(t, err, syscall.ENOSPC)
		}
	}

	// The reserve is released in 32 steps per MiB, so the tombstones must not get the remainder of a step.
	for range 40 {
		fillDisk()
		journal.joinBatch(buildDeletes(1)) // A concurrent delete must not fail the placement.
		require.NoError(t, journal.Append(Update{Placement: newPlacement(journal.GetState().Placement.Epoch.Counter + 1)}))
	}
	require.Greater(t, len(journal.GetState().Log.Entries), 45_000)
	require.Equal(t, journal.GetState(), recoverState(t, fs))
}

// A disk that was full before an upgrade cannot grow its reserve beyond 1 MiB.
func TestFullDiskWithHalfAReserveTakesTombstones(t *testing.T) {
	journal, fs := createJournal(t)
	require.NoError(t, vfs.ReplaceFile(fs, "/first/reserve", make([]byte, 1<<20)))
	usage, err := fs.GetUsage("/first")
	require.NoError(t, err)
	fs.SetCapacity(memfs.DefaultCapacity - usage.FreeBytes)
	for index := range 20 {
		require.NoError(t, journal.Append(Update{Tombstones: newTombstones(1000*index, 1000)}))
	}
}

package tombstone

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

func TestSnapshotIgnoresLaterUpdatesAndADrop(t *testing.T) {
	const count, snapshotInterval = 400, 25
	journal, _ := createJournal(t)
	entries := newTombstones(0, count)
	snapshots := map[int]func(photoid.ID) bool{}
	for length := snapshotInterval; length <= count; length += snapshotInterval {
		require.NoError(t, journal.Append(Update{Tombstones: entries[:length]}))
		snapshots[length], _, _ = journal.TakeSnapshot()
	}
	require.NoError(t, journal.Drop(99))
	for length, isGarbage := range snapshots {
		for index, entry := range entries {
			require.Equal(t, index < length, isGarbage(photoid.ID{Key: entry.Key, Cookie: entry.Cookie}), "entry %d in a snapshot of %d", index, length)
		}
	}
}

func TestSnapshotCopiesNoTombstones(t *testing.T) {
	const count = 100_000
	journal, _ := createJournal(t)
	require.NoError(t, journal.Append(Update{Tombstones: newTombstones(0, count)}))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, log, _ := journal.TakeSnapshot()
	runtime.ReadMemStats(&after)
	require.Len(t, log.Entries, count)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(count*EncodedSize))
}

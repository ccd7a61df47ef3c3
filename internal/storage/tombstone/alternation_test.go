package tombstone

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

var alternationPlacement = &clustermap.Placement{Volume: 7, Epoch: clustermap.Epoch{Incarnation: 1, Counter: 1}}

// runWithDirectories calls action on the journal of a server that has only paths and accepts that, and returns its disks after a power loss.
func runWithDirectories(t *testing.T, fs *memfs.FS, paths []string, action func(*Journal)) *memfs.FS {
	discard := slog.New(slog.DiscardHandler)
	directories, err := datadir.Options{AcceptsMissingDirectories: true}.Open(fs, paths, discard)
	require.NoError(t, err)
	store, err := Open(directories, discard)
	require.NoError(t, err)
	journal := store.GetOrCreate(alternationPlacement.Volume, Intact)
	action(journal)
	store.RecordJournals(journal)
	return fs.Crash()
}

func TestJournalInTheDirectoryThatThePreviousRunLackedIsDamaged(t *testing.T) {
	for name, prepareJournal := range map[string]func(*Journal) error{
		"empty":               func(*Journal) error { return nil },
		"empty and rewritten": (*Journal).restoreFile,
		"with a tombstone":    func(j *Journal) error { return j.Append(Update{Tombstones: []Tombstone{{Key: 1, Cookie: 1}}}) },
	} {
		t.Run(name, func(t *testing.T) {
			fs := runWithDirectories(t, memfs.New(), []string{"/a"}, func(j *Journal) {
				require.NoError(t, j.Append(Update{Placement: alternationPlacement}))
				require.NoError(t, prepareJournal(j))
			})
			fs = runWithDirectories(t, fs, []string{"/a", "/b"}, func(*Journal) {})
			confirmed := Tombstone{Key: 2, Cookie: 2}
			fs = runWithDirectories(t, fs, []string{"/b"}, func(j *Journal) {
				require.NoError(t, j.Append(Update{Placement: alternationPlacement, IsCaughtUp: true}))
				require.NoError(t, j.Append(Update{Tombstones: []Tombstone{confirmed}}))
			})
			fs = runWithDirectories(t, fs, []string{"/a"}, func(j *Journal) { require.Equal(t, Damaged, j.GetState().Condition) })
			runWithDirectories(t, fs, []string{"/a", "/b"}, func(j *Journal) {
				require.Equal(t, Intact, j.GetState().Condition)
				require.Contains(t, j.GetState().Log.Entries, confirmed)
			})
		})
	}
}

// The power loss leaves the synced size before all of the tombstones.
func TestUnreadableBlockDamagesAJournalAndCostsOnlyItsRecords(t *testing.T) {
	tombstones := make([]Tombstone, 3*vfs.DirectAlignment/tombstoneRecordSize)
	for index := range tombstones {
		tombstones[index] = Tombstone{Key: 1, Cookie: uint64(index)}
	}
	fs := runWithDirectories(t, memfs.New(), []string{"/a"}, func(j *Journal) {
		require.NoError(t, j.Append(Update{Placement: alternationPlacement}))
		require.NoError(t, j.Append(Update{Tombstones: tombstones}))
	})
	fs.DamageBlock("/a/journals/00000007.journal", vfs.DirectAlignment)
	runWithDirectories(t, fs, []string{"/a"}, func(j *Journal) {
		require.Equal(t, Damaged, j.GetState().Condition)
		require.InDelta(t, len(tombstones)-vfs.DirectAlignment/tombstoneRecordSize, len(j.GetState().Log.Entries), 2)
	})
}

package server

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestOutdatedJournalIsDamagedUntilItsCatchUp(t *testing.T) {
	placement := &clustermap.Placement{Volume: 7, Epoch: clustermap.Epoch{Incarnation: 1, Counter: 1}}
	for _, tombstones := range [][]tombstone.Tombstone{nil, {{Key: 1}}} {
		fs, logger := memfs.New(), slog.New(slog.DiscardHandler)
		restartAndAppend := func(expected tombstone.Condition, update tombstone.Update) *datadir.Set {
			fs = fs.Crash()
			directories, err := datadir.Open(fs, []string{"/data"}, logger)
			require.NoError(t, err)
			t.Cleanup(func() { _ = directories.Close() })
			store, err := tombstone.Open(directories, logger)
			require.NoError(t, err)
			journal := store.GetOrCreate(placement.Volume, tombstone.Intact)
			require.Equal(t, expected, journal.GetState().Condition)
			require.NoError(t, journal.Append(update))
			store.RecordJournals(journal)
			return directories
		}
		directories := restartAndAppend(tombstone.Intact, tombstone.Update{Placement: placement, Tombstones: tombstones})
		require.NoError(t, directories.MarkFilesOutdated())
		restartAndAppend(tombstone.Damaged, tombstone.Update{})
		restartAndAppend(tombstone.Damaged, tombstone.Update{IsCaughtUp: true})
		restartAndAppend(tombstone.Intact, tombstone.Update{})
	}
}

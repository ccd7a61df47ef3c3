package tombstone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// testHost is a server whose journal starts in /first, with the keys 0 to 2. /kept has no journal.
type testHost struct {
	t     *testing.T
	fs    *memfs.FS
	store *Store
}

func startTestHost(t *testing.T) *testHost {
	_, fs := createJournal(t)
	h := &testHost{t: t, fs: fs}
	h.restartServer("/first", "/second", "/kept")
	return h
}

func (h *testHost) restartServer(paths ...string) State {
	h.fs = h.fs.Crash()
	var err error
	h.store, err = Open(openDirectories(h.t, h.fs, paths...), testLogger)
	require.NoError(h.t, err)
	return h.store.GetOrCreate(testVolume, Intact).GetState()
}

func (h *testHost) appendUpdate(update Update) {
	require.NoError(h.t, h.store.Get(testVolume).Append(update))
	h.store.RecordJournals(h.store.Get(testVolume))
}

func TestRemovedJournalIsMarked(t *testing.T) {
	h := startTestHost(t)
	require.NoError(t, h.fs.Remove(testPath))
	require.NoError(t, h.fs.SyncDirectory("/first/journals"))
	require.Equal(t, Damaged, h.restartServer("/first").Condition)
}

func TestJournalOfAMissingDirectoryIsMarkedUntilItReturns(t *testing.T) {
	h := startTestHost(t)
	require.Equal(t, Damaged, h.restartServer("/second").Condition)
	require.Equal(t, Intact, h.store.GetOrCreate(testVolume+1, Intact).GetState().Condition, "a volume created after the loss")
	h.appendUpdate(Update{Placement: newPlacement(2), Tombstones: newTombstones(3, 1)})
	require.Equal(t, Damaged, h.restartServer("/second").Condition)

	for _, paths := range [][]string{{"/second", "/first"}, {"/first", "/second"}} {
		returned := *h
		state := returned.restartServer(paths...)
		require.Equal(t, Intact, state.Condition)
		require.Equal(t, newPlacement(2), state.Placement)
		require.ElementsMatch(t, newTombstones(0, 4), state.Log.Entries)
	}
}

func TestOutdatedCopyDoesNotStandForItsReplacement(t *testing.T) {
	h := startTestHost(t)
	h.restartServer("/second")
	h.appendUpdate(Update{Placement: newPlacement(1), Tombstones: newTombstones(0, 4), IsCaughtUp: true})
	require.Equal(t, Intact, h.restartServer("/second", "/kept").Condition)

	missing := *h
	require.Equal(t, Damaged, missing.restartServer("/first", "/kept").Condition)
	require.Equal(t, Damaged, missing.restartServer("/first").Condition, "the mark is in the file")
	require.Equal(t, Intact, missing.restartServer("/first", "/second").Condition)

	require.NoError(t, vfs.ReplaceFile(h.fs, "/second/journals/00000007.journal", []byte("damaged")))
	require.Equal(t, Damaged, h.restartServer("/first", "/second").Condition)
}

func TestUnrecordedCopiesAreIntactOnlyIfAllAre(t *testing.T) {
	damaged := Copy{Contents: Contents{State: State{Condition: Damaged}}}
	require.Equal(t, Damaged, MergeCopies([]Copy{{}, damaged}, Expectation{}).Condition)
	require.Equal(t, Intact, MergeCopies([]Copy{{}, {}}, Expectation{}).Condition)
}

func TestDropIsCounted(t *testing.T) {
	const formerMember = 99
	journal, _ := createJournal(t)
	require.NoError(t, journal.Drop(formerMember))
	require.NoError(t, journal.Append(Update{Placement: newPlacement(2), IsCaughtUp: true}))
	require.Equal(t, 1, journal.CountDrops())
}

package tombstone

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func openWithLogDirectory(t *testing.T, fs *memfs.FS, acceptsMissing bool) (*Journal, *Store) {
	directories, err := datadir.Options{LogDirectory: "/log", AcceptsMissingDirectories: acceptsMissing}.Open(fs, []string{"/first"}, testLogger)
	require.NoError(t, err)
	store, err := Open(directories, testLogger)
	require.NoError(t, err)
	return store.Get(testVolume), store
}

// Whichever call of a move fails, a copy that lacks a later delete must not pass for intact once the other disk is lost.
func TestNoCopyOfAMovedJournalHidesALaterDelete(t *testing.T) {
	_, original := createJournal(t)
	for _, errno := range []error{syscall.EIO, syscall.ENOSPC} {
		for callIndex, hasFailed := 0, true; hasFailed; callIndex++ {
			fs := original.Crash()
			journal, store := openWithLogDirectory(t, fs, false)
			hasCallFailed := fs.FailCall(callIndex, errno)
			_ = store.RelocateJournals(t.Context())
			fs.SetHook(nil)
			require.NoError(t, journal.Append(Update{Tombstones: newTombstones(3, 1)}))
			store.RecordJournals(journal)
			if hasFailed = hasCallFailed(); !hasFailed {
				require.Equal(t, "/log", journal.getDirectory().Path)
			}
			for _, lostPath := range []string{"/none", "/first", "/log"} {
				restarted := fs.Clone()
				restarted.MoveDirectory(lostPath, "/lost")
				// After an I/O error, the other directory may lack the latest record, and then starts only with the operator's consent.
				// The option changes nothing in a start that would succeed without it.
				recovered, _ := openWithLogDirectory(t, restarted, hasFailed && errors.Is(errno, syscall.EIO) && lostPath != "/none")
				state := recovered.GetState()
				require.True(t, len(state.Log.Entries) == 4 || state.Condition == Damaged && lostPath != "/none", "%v at call %d, without %s: %+v", errno, callIndex, lostPath, state)
			}
		}
	}
}

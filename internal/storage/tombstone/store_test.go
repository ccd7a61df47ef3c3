package tombstone

import (
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

const testPath = "/first/journals/00000007.journal"

var testLogger = slog.New(slog.DiscardHandler)

func openDirectories(t testing.TB, fs vfs.FS, paths ...string) *datadir.Set {
	directories, err := datadir.Open(fs, paths, testLogger)
	require.NoError(t, err)
	t.Cleanup(func() { _ = directories.Close() })
	return directories
}

func openJournal(t *testing.T, fs vfs.FS, extraPaths ...string) (*Journal, *Store) {
	store, err := Open(openDirectories(t, fs, append([]string{"/first"}, extraPaths...)...), testLogger)
	require.NoError(t, err)
	return store.GetOrCreate(testVolume, Intact), store
}

// createJournal returns a journal at epoch 1 with the keys 0 to 2.
func createJournal(t *testing.T) (*Journal, *memfs.FS) {
	fs := memfs.New()
	journal, _ := openJournal(t, fs)
	require.NoError(t, journal.Append(Update{Placement: newPlacement(1), Tombstones: newTombstones(0, 3)}))
	return journal, fs
}

func recoverState(t *testing.T, fs *memfs.FS) State {
	journal, _ := openJournal(t, fs.Crash())
	return journal.GetState()
}

func corruptLastRecord(t *testing.T, fs vfs.FS) {
	file, err := vfs.ReadFile(fs, testPath)
	require.NoError(t, err)
	file[len(file)-1] ^= 1
	require.NoError(t, vfs.ReplaceFile(fs, testPath, file))
}

func TestAppendIgnoresDuplicatesAndOlderPlacements(t *testing.T) {
	journal, fs := createJournal(t)
	require.NoError(t, journal.Append(Update{Placement: newPlacement(3), Tombstones: newTombstones(2, 2)}))
	require.NoError(t, journal.Append(Update{Placement: newPlacement(2)}))
	state := recoverState(t, fs)
	require.Equal(t, journal.GetState(), state)
	require.Equal(t, newPlacement(3), state.Placement)
	require.Equal(t, newTombstones(0, 4), state.Log.Entries)
}

func TestPowerLossAtEveryStepKeepsAcknowledgedRecords(t *testing.T) {
	journal, fs := createJournal(t)
	acknowledgedCount, partialCount := 3, 0
	fs.SetHook(func(memfs.Operation, string) error {
		for seed := range uint64(10) {
			crashed := fs.CrashTorn(seed)
			recovered, _ := openJournal(t, crashed)
			state := recovered.GetState()
			require.Equal(t, Intact, state.Condition)
			require.Equal(t, newTombstones(0, acknowledgedCount), state.Log.Entries[:acknowledgedCount])
			if len(state.Log.Entries)%400 != 3 {
				partialCount++
			}
			require.NoError(t, recovered.Append(Update{Tombstones: newTombstones(9000, 1)}))
			require.Equal(t, recovered.GetState(), recoverState(t, crashed))
		}
		return nil
	})
	for ; acknowledgedCount < 1000; acknowledgedCount += 400 {
		require.NoError(t, journal.Append(Update{Tombstones: newTombstones(acknowledgedCount, 400)}))
	}
	fs.SetHook(nil)
	require.Positive(t, partialCount)
}

func TestAppendSurvivesAnErrorAtEveryStep(t *testing.T) {
	for callIndex, hasFailed := 0, true; hasFailed; callIndex++ {
		journal, fs := createJournal(t)
		wasReached := fs.FailCall(callIndex, syscall.EIO)
		require.NoError(t, journal.Append(Update{Tombstones: newTombstones(3, 1)}))
		hasFailed = wasReached()
		require.Equal(t, newTombstones(0, 4), recoverState(t, fs).Log.Entries)
	}
}

func TestConcurrentAppendsShareOneSync(t *testing.T) {
	journal, fs := createJournal(t)
	var syncCount atomic.Int32
	fs.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Sync {
			syncCount.Add(1)
		}
		return nil
	})
	journal.writeMutex.Lock()
	var appends sync.WaitGroup
	for index := range 50 {
		appends.Go(func() { assert.NoError(t, journal.Append(Update{Tombstones: newTombstones(3+index, 1)})) })
	}
	require.Eventually(t, func() bool {
		journal.mutex.RLock()
		defer journal.mutex.RUnlock()
		return journal.nextBatch != nil && len(journal.nextBatch.contents.Log.Entries) == 50
	}, time.Minute, time.Millisecond)
	require.Len(t, journal.GetState().Log.Entries, 3, "unsynced tombstones must not be visible")
	journal.writeMutex.Unlock()
	appends.Wait()
	require.EqualValues(t, 1, syncCount.Load())
	require.ElementsMatch(t, newTombstones(0, 53), recoverState(t, fs).Log.Entries)
}

func TestFullDiskRefusesOnlyNewRecords(t *testing.T) {
	journal, fs := createJournal(t)
	fs.SetCapacity(1)
	err := journal.Append(Update{Tombstones: newTombstones(3, 1)})
	require.Equal(t, errcode.OutOfSpace, errcode.Classify(err))
	require.Len(t, journal.GetState().Log.Entries, 3)
	require.NoError(t, journal.Append(Update{Placement: newPlacement(1)}))

	fs.SetCapacity(memfs.DefaultCapacity)
	require.NoError(t, journal.Append(Update{Tombstones: newTombstones(3, 1)}))
	require.Equal(t, newTombstones(0, 4), recoverState(t, fs).Log.Entries)
}

func TestDamageIsRememberedUntilCatchUp(t *testing.T) {
	_, fs := createJournal(t)
	corruptLastRecord(t, fs)
	fs = fs.Crash()
	journal, _ := openJournal(t, fs)
	require.NoError(t, journal.Append(Update{Tombstones: newTombstones(2, 1)}))
	require.Equal(t, Damaged, recoverState(t, fs).Condition)

	require.NoError(t, journal.Append(Update{IsCaughtUp: true}))
	state := recoverState(t, fs)
	require.Equal(t, Intact, state.Condition)
	require.Equal(t, newTombstones(0, 3), state.Log.Entries)
}

func TestVerifyRestoresTheFileFromMemory(t *testing.T) {
	journal, fs := createJournal(t)
	verifyJournal := func() bool {
		wasCorrupt, err := journal.Verify()
		require.NoError(t, err)
		require.Equal(t, journal.GetState(), recoverState(t, fs))
		return wasCorrupt
	}
	require.False(t, verifyJournal())
	corruptLastRecord(t, fs)
	require.True(t, verifyJournal())
	require.NoError(t, fs.Remove(testPath))
	require.True(t, verifyJournal())
}

func TestJournalLeavesAFailedDirectoryAndMergesItsOldCopy(t *testing.T) {
	_, fs := createJournal(t)
	fs = fs.Crash()
	journal, store := openJournal(t, fs, "/second")
	first := journal.file.directory
	fs.SetHook(func(_ memfs.Operation, path string) error {
		if strings.HasPrefix(path, first.Path) {
			return syscall.EIO
		}
		return nil
	})
	first.ReportError(syscall.EIO)
	require.Eventually(t, first.IsFailed, time.Minute, time.Millisecond)
	require.NoError(t, store.RelocateJournals(t.Context()))
	require.Equal(t, "/second", journal.file.directory.Path)
	require.NoError(t, journal.Append(Update{Placement: newPlacement(2), Tombstones: newTombstones(3, 1)}))

	merged, store := openJournal(t, fs.Crash(), "/second")
	require.Equal(t, journal.GetState(), merged.GetState())
	files, err := store.findFiles()
	require.NoError(t, err)
	require.Len(t, files[testVolume], 1)
}

func TestDropKeepsOnlyThePlacement(t *testing.T) {
	const member, formerMember = 1, 99
	journal, fs := createJournal(t)
	require.ErrorIs(t, journal.Drop(member), errcode.Conflict)
	require.NoError(t, journal.Drop(formerMember))
	require.NoError(t, journal.Append(Update{Placement: newPlacement(1), Tombstones: newTombstones(0, 1)}))
	require.Equal(t, State{Placement: newPlacement(1), Log: Log{Entries: []Tombstone{}}, Condition: Dropped}, recoverState(t, fs))

	require.NoError(t, journal.Append(Update{Placement: newPlacement(2)}))
	require.Equal(t, Damaged, recoverState(t, fs).Condition)
}

func TestOpenRefusesAnotherFormatVersion(t *testing.T) {
	_, fs := createJournal(t)
	header, err := fileheader.Format{Magic: journalFormat.Magic, Version: 2}.Encode(headerFields{})
	require.NoError(t, err)
	require.NoError(t, vfs.ReplaceFile(fs, testPath, header))
	_, err = Open(openDirectories(t, fs.Crash(), "/first"), testLogger)
	require.ErrorIs(t, err, fileheader.ErrUnsupportedVersion)
}

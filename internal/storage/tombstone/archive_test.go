package tombstone

import (
	"encoding/hex"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

const archivedTestCount = 1000

func getID(entry Tombstone) photoid.ID { return photoid.ID{Key: entry.Key, Cookie: entry.Cookie} }

var archivedID, liveID = getID(newTombstones(5, 1)[0]), getID(newTombstones(5000, 1)[0])

// cleanupRegistrar is a *testing.T or a *rapid.T.
type cleanupRegistrar interface {
	require.TestingT
	Cleanup(func())
}

func openWithoutMemory(t cleanupRegistrar, fs vfs.FS) *Store {
	directories, err := datadir.Open(fs, []string{"/first", "/second"}, testLogger)
	require.NoError(t, err)
	t.Cleanup(func() { _ = directories.Close() })
	store, err := OpenWithLimit(directories, testLogger, 0)
	require.NoError(t, err)
	return store
}

// archiveAll evicts the journal that was used last.
func archiveAll(store *Store) {
	other := &Journal{store: store}
	other.writeMutex.Lock()
	other.unlockWrites()
}

// createArchivedJournal returns a journal in /first with the upload mark and the keys 1 to archivedTestCount.
func createArchivedJournal(t *testing.T) (*Journal, *memfs.FS) {
	fs := memfs.New()
	journal, store := openJournal(t, fs)
	require.NoError(t, journal.Append(Update{Placement: newPlacement(1), Tombstones: append([]Tombstone{{}}, newTombstones(1, archivedTestCount)...)}))
	store.RecordJournals(journal)
	fs = fs.Clone()
	store = openWithoutMemory(t, fs)
	archiveAll(store)
	require.Equal(t, 512, store.Get(testVolume).GetState().Log.CountArchived())
	return store.Get(testVolume), fs
}

func TestKeySetHasExactlyItsValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.OneOf(rapid.Uint32Range(0, 2000), rapid.Uint32Range(0, photoid.MaxSequence), rapid.Uint32Min(absentShardIndex<<28))
		values := rapid.SliceOf(value).Draw(t, "values")
		set := newKeySet(values)
		require.LessOrEqual(t, len(set.Bitmap), 4*len(values))
		require.Equal(t, slices.Compact(slices.Sorted(slices.Values(values))), slices.Sorted(slices.Values(set.listValues())))
		for _, probe := range append(rapid.SliceOf(value).Draw(t, "probes"), values...) {
			require.Equal(t, slices.Contains(values, probe), set.hasKey(photoid.Key(probe)))
		}
	})
}

func TestSummaryGoldenBytes(t *testing.T) {
	const expected = "42454c4c4a524e4c" + "00000001" + "00000042" + "a3" + "0109" + "0207" +
		"05a4" + "01811babf67022f49ffb30" + "02a1015821" + "feffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff01" + "041a0003e800" + "05190100" +
		"738f06e7" + "530008" + "0000000000002e85" + "56d41659" + "540010" + "000000011122334455667788000003e8" + "5638d849"
	file := encodeTestFile(t, 2*checkpointInterval)
	require.Equal(t, expected, hex.EncodeToString(file[:len(expected)/2]))
}

// The tests that load an archive run in virtual time, so that a busy machine does not exceed loadTimeout.
func TestArchivedJournalEqualsOneInMemory(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) { rapid.SyncTest(r, compareWithJournalInMemory) })
}

func compareWithJournalInMemory(r *rapid.T) {
	fs, model := memfs.New(), Contents{}
	store := openWithoutMemory(r, fs)
	newID := func(sequence int) photoid.ID {
		return photoid.ID{Key: photoid.NewKey(sequence%clustermap.DataShardCount, uint32(sequence)), Cookie: uint64(sequence)}
	}
	for range 12 {
		journal := store.GetOrCreate(testVolume, Intact)
		first := rapid.IntRange(0, 2000).Draw(r, "first")
		update := Update{Placement: newPlacement(rapid.Uint64Range(1, 3).Draw(r, "epoch"))}
		for sequence := range rapid.SampledFrom([]int{0, 1, 300, 600}).Draw(r, "count") {
			id := newID(first + sequence)
			update.Tombstones = append(update.Tombstones, [...]Tombstone{New(id, 9), New(id, 9), New(id, UnknownRecordSize), NewAbsent(id), NewCancellation(id, 9)}[(sequence+first/7)%5])
		}
		model.Apply(update)
		require.NoError(r, journal.Append(update))
		archiveAll(store)
		switch rapid.IntRange(0, 3).Draw(r, "action") {
		case 0:
			require.NoError(r, store.SummarizeJournals(r.Context()))
		case 1:
			fs = fs.Crash()
			store = openWithoutMemory(r, fs)
			store.residency.hasExceededLimit.Store(true)
			source := store.Get(testVolume).file.getLocation(store.Get(testVolume).directory)
			delete(store.journals, testVolume)
			require.NoError(r, store.loadJournal(testVolume, []location{source}, Expectation{}))
		}
		journal = store.Get(testVolume)
		state := journal.GetState()
		require.Equal(r, model.Summarize(), state.Summarize())
		require.Equal(r, model.Log.DeletedBytes, state.Log.DeletedBytes)
		require.Equal(r, model.Log.DeletedCount, state.Log.DeletedCount)
		require.Equal(r, model.Log.ListPrefixDigests(), state.Log.ListPrefixDigests())
		id := newID(rapid.IntRange(0, 2600).Draw(r, "probe"))
		expected, isExpected := model.Find(id)
		entry, found, err := journal.Find(id)
		require.Equal(r, []any{expected, isExpected, nil}, []any{entry, found, err})
	}
	state, err := store.Get(testVolume).LoadState()
	require.NoError(r, err)
	require.True(r, slices.Equal(model.Log.Entries, state.Log.Entries))
}

func TestOnlyArchivedKeysWaitForAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		journal, fs := createArchivedJournal(t)
		resume := make(chan struct{})
		fs.SetHook(func(memfs.Operation, string) error {
			<-resume
			return nil
		})
		for range 2 {
			_, _, err := journal.Find(archivedID)
			require.ErrorIs(t, err, errcode.NotSynced)
			_, found, err := journal.Find(liveID)
			require.True(t, err == nil && !found && journal.HasMark(photoid.ID{}))
			require.Equal(t, Intact, journal.GetState().Condition)
		}
		pending := journal.startLoad()
		close(resume)
		<-pending.done
		_, found, err := journal.Find(archivedID)
		require.True(t, err == nil && found)
		require.EqualValues(t, 1, journal.store.CountLoads())
	})
}

func TestLostArchiveDeniesNoDelete(t *testing.T) {
	editFile := func(edit func([]byte) []byte) func(*Journal, *memfs.FS) {
		return func(_ *Journal, fs *memfs.FS) {
			file, err := vfs.ReadFile(fs, testPath)
			require.NoError(t, err)
			require.NoError(t, vfs.ReplaceFile(fs, testPath, edit(file)))
		}
	}
	for name, damage := range map[string]func(*Journal, *memfs.FS){
		"overwritten": editFile(func(file []byte) []byte { clear(file[100:4096]); return file }),
		"truncated":   editFile(func(file []byte) []byte { return file[:100] }),
		"older file":  editFile(func([]byte) []byte { return encodeTestFile(t, 3) }),
		"removed":     func(_ *Journal, fs *memfs.FS) { require.NoError(t, fs.Remove(testPath)) },
		"failed disk": func(journal *Journal, _ *memfs.FS) { journal.directory.MarkFailed(syscall.EIO) },
		"read error": func(_ *Journal, fs *memfs.FS) {
			fs.SetHook(func(operation memfs.Operation, path string) error {
				if operation == memfs.Read && path == testPath {
					return syscall.EIO
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				journal, fs := createArchivedJournal(t)
				var observedCount atomic.Int64
				journal.store.SetObserver(func(*Journal) { observedCount.Store(int64(journal.GetState().LossCount)) })
				damage(journal, fs)
				_, _, err := journal.Find(archivedID)
				require.ErrorIs(t, err, errcode.NotSynced)
				_, _, err = journal.TakeSnapshot()
				require.ErrorIs(t, err, errcode.NotSynced)
				require.True(t, journal.HasMark(photoid.ID{}) && observedCount.Load() == 1 && journal.CountDrops() == 1)
				fs.SetHook(nil)

				restarted := openWithoutMemory(t, fs.Crash()).Get(testVolume)
				_, found, _ := restarted.Find(archivedID)
				require.Equal(t, name == "failed disk" || name == "read error", found, "a start merges the file that was unreadable")
				require.True(t, found || restarted.GetState().Condition == Damaged)

				require.NoError(t, journal.Append(Update{IsCaughtUp: true}))
				require.Equal(t, Damaged, journal.GetState().Condition, "that catch-up precedes the loss")
				require.NoError(t, journal.Append(Update{Tombstones: newTombstones(1, archivedTestCount), IsCaughtUp: true, LossCount: 1}))
				isGarbage, log, err := journal.TakeSnapshot()
				require.True(t, err == nil && isGarbage(archivedID) && log.Len() == archivedTestCount+1 && journal.GetState().Condition == Intact)
			})
		})
	}
}

func TestLackOfDescriptorsIsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		journal, fs := createArchivedJournal(t)
		fs.FailCall(0, syscall.EMFILE)
		_, _, err := journal.Find(archivedID)
		require.ErrorIs(t, err, errcode.NotSynced)
		_, found, err := journal.Find(archivedID)
		require.True(t, err == nil && found && journal.GetState().LossCount == 0)
	})
}

func TestStartBeyondTheLimitSkipsTheSummarizedRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const volumeCount = 4 * loadsPerDirectory
		fs := memfs.New()
		store := openWithoutMemory(t, fs)
		for volume := range clustermap.VolumeID(volumeCount) {
			placement := newPlacement(1)
			placement.Volume = volume
			journal := store.GetOrCreate(volume, Intact)
			require.NoError(t, journal.Append(Update{Placement: placement}))
			require.NoError(t, journal.Append(Update{Tombstones: newTombstones(1, archivedTestCount)}))
		}
		require.NoError(t, store.SummarizeJournals(t.Context()))
		// Only a start that reads a record notices its damage.
		for _, journal := range store.List() {
			path := journal.file.getPath(journal.directory)
			file, err := vfs.ReadFile(fs, path)
			require.NoError(t, err)
			file[journal.file.layout.headerSize+syncedSizeRecordSize+4*tombstoneRecordSize+payloadOffset] ^= 1
			require.NoError(t, vfs.ReplaceFile(fs, path, file))
		}
		intactCount := 0
		for _, journal := range openWithoutMemory(t, fs.Crash()).List() {
			if journal.GetState().Condition == Intact {
				intactCount++
				require.Equal(t, archivedTestCount, journal.GetState().Log.Len())
				_, _, err := journal.Find(archivedID)
				require.ErrorIs(t, err, errcode.NotSynced)
				require.Equal(t, Damaged, journal.GetState().Condition)
			}
		}
		require.Greater(t, intactCount, loadsPerDirectory)
	})
}

func TestHighestIncarnationSurvivesARestart(t *testing.T) {
	journal, fs := createJournal(t)
	placement := newPlacement(1)
	placement.Epoch.Incarnation = 9
	require.NoError(t, journal.Append(Update{Placement: placement}))
	_, restarted := openJournal(t, fs.Crash())
	require.Equal(t, []uint64{9, 9}, []uint64{journal.store.GetHighestIncarnation(), restarted.GetHighestIncarnation()})
}

func TestMostlyUnreadableFileKeepsLittleMemory(t *testing.T) {
	file := encodeTestFile(t, 10_000)
	clear(file[:len(file)-10*tombstoneRecordSize])
	decoded, _, err := testCodec.decodeExcerpt(file, 0)
	require.NoError(t, err)
	_, found := decoded.Find(getID(newTombstones(10_000, 1)[0]))
	require.True(t, found)
	require.Less(t, cap(decoded.Log.Entries)+len(decoded.buckets), 100)
}

func TestHungDiskDelaysNoLoadFromAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		journal, _ := createArchivedJournal(t)
		for range maxPendingLoadCount {
			hung := &Journal{store: journal.store, directory: journal.store.directories.List()[1], isDurable: true}
			hung.writeMutex.Lock()
			defer hung.writeMutex.Unlock()
			require.NotNil(t, hung.startLoad())
		}
		_, found, err := journal.Find(archivedID)
		require.True(t, err == nil && found, err)
	})
}

func TestUnreadableFileBlocksADrainOnlyUntilTheCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		journal, fs := createArchivedJournal(t)
		store, draining := journal.store, journal.directory
		fs.DamageBlock(testPath, 4096)
		require.NoError(t, store.directories.StartDrain(draining))
		finishDrain := func() string {
			require.NoError(t, store.RelocateJournals(t.Context()))
			remainingPath, err := store.directories.FinishDrain(draining)
			require.NoError(t, err)
			return remainingPath
		}
		require.Contains(t, finishDrain(), unreadSuffix)
		require.NoError(t, journal.Append(Update{Tombstones: newTombstones(1, archivedTestCount), IsCaughtUp: true, LossCount: 1}))
		require.Empty(t, finishDrain())
	})
}

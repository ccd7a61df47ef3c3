package tombstone

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// truncatingFS calls beforeCall ahead of each size check, write and sync of an existing file.
type truncatingFS struct {
	vfs.FS
	beforeCall func(vfs.File)
}

type truncatingFile struct {
	vfs.File
	beforeCall func(vfs.File)
}

func (fs *truncatingFS) Open(path string) (vfs.File, error) {
	file, err := fs.FS.Open(path)
	if err != nil || path != testPath || fs.beforeCall == nil {
		return file, err
	}
	return truncatingFile{file, fs.beforeCall}, nil
}

func (f truncatingFile) Size() (int64, error) { f.beforeCall(f.File); return f.File.Size() }
func (f truncatingFile) Sync() error          { f.beforeCall(f.File); return f.File.Sync() }

func (f truncatingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.beforeCall(f.File)
	return f.File.WriteAt(data, offset)
}

func TestTruncationAtAnyStepOfAnAppendIsRepairedOrDetected(t *testing.T) {
	const callCount = 4
	for step := range callCount {
		for removedSize, size := int64(1), int64(1); removedSize <= size; removedSize++ {
			_, created := createJournal(t)
			fs := &truncatingFS{FS: created.Crash()}
			journal, _ := openJournal(t, fs)
			remainingCount := step
			fs.beforeCall = func(file vfs.File) {
				if remainingCount--; remainingCount == -1 {
					size, _ = file.Size()
					require.NoError(t, errors.Join(file.Truncate(size-removedSize), file.Sync()))
				}
			}
			require.NoError(t, journal.Append(Update{Tombstones: newTombstones(3, 1)}))
			require.Negative(t, remainingCount)
			restarted, _ := openJournal(t, fs.FS.(*memfs.FS).Clone())
			if state := restarted.GetState(); state.Condition == Intact {
				require.Equal(t, newTombstones(0, 4), state.Log.Entries, "%d bytes removed before call %d", removedSize, step)
			}
		}
	}
}

func TestDamageToTheLastAppendIsDetectedAfterAnImmediatePowerLoss(t *testing.T) {
	for _, removedSize := range []int{1, tombstoneRecordSize} {
		synctest.Test(t, func(t *testing.T) {
			_, fs := createJournal(t)
			fs = fs.Crash()
			journal, store := openJournal(t, fs)
			require.NoError(t, journal.Append(Update{Tombstones: newTombstones(3, 1)}))
			store.RecordJournals(journal)
			fs = fs.Crash()
			fs.EditFile(testPath, func(contents []byte) []byte { return contents[:len(contents)-removedSize] })
			require.Equal(t, Damaged, recoverState(t, fs).Condition)
		})
	}
}

func TestHungSyncOfTheSizeDelaysOnlyOneRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, fs := createJournal(t)
		fs = fs.Crash()
		journal, store := openJournal(t, fs)
		require.NoError(t, journal.Append(Update{Tombstones: newTombstones(3, 1)}))
		fs.SetHook(func(memfs.Operation, string) error { <-t.Context().Done(); return nil })
		startTime := time.Now()
		for range 3 {
			store.RecordJournals(journal)
		}
		require.Equal(t, datadir.StallTimeout, time.Since(startTime))
	})
}

func TestDeleteThatIsRepeatedAfterARestartSyncsTheSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, fs := createJournal(t)
		fs = fs.Crash()
		update := Update{Tombstones: newTombstones(3, 1)}
		journal, _ := openJournal(t, fs)
		require.NoError(t, journal.Append(update))
		fs = fs.Crash()
		// This start syncs the tail, and leaves the new size in the page cache.
		journal, store := openJournal(t, fs)
		require.NoError(t, journal.Append(update))
		store.RecordJournals(journal)
		fs = fs.Crash()
		fs.EditFile(testPath, func(contents []byte) []byte { return contents[:len(contents)-1] })
		require.Equal(t, Damaged, recoverState(t, fs).Condition)
	})
}

func TestFailureOfADirectorySyncsNoJournalOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, fs := createJournal(t)
		fs = fs.Crash()
		journal, _ := openJournal(t, fs)
		require.NoError(t, journal.Append(Update{Tombstones: newTombstones(3, 1)}))
		fs = fs.Crash()
		_, store := openJournal(t, fs)
		fs.SetHook(func(operation memfs.Operation, path string) error {
			assert.False(t, operation == memfs.Sync && path == testPath)
			return nil
		})
		require.NoError(t, store.RelocateJournals(t.Context()))
	})
}

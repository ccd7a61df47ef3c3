package tombstone

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// BenchmarkOpen loads the journals of a full server from the page cache.
func BenchmarkOpen(b *testing.B) {
	const volumeCount, tombstoneCount = 1400, 10000
	directories := openDirectories(b, vfs.OS, b.TempDir())
	for volume := clustermap.VolumeID(1); volume <= volumeCount; volume++ {
		file := journalFile{codec: codec{volume}, directories: directories}
		require.NoError(b, file.replaceContents(State{}, State{Placement: newPlacement(1), Log: Log{Entries: newTombstones(0, tombstoneCount)}}))
	}
	var store *Store
	for b.Loop() {
		var err error
		store, err = Open(directories, testLogger)
		require.NoError(b, err)
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	require.Len(b, store.Get(volumeCount).GetState().Log.Entries, tombstoneCount)
	b.ReportMetric(float64(memory.HeapAlloc)/(volumeCount*tombstoneCount), "heap-bytes/tombstone")
}

// BenchmarkOpenAfterPowerLoss loads journals whose last update of the synced size was lost, with a cold page cache.
func BenchmarkOpenAfterPowerLoss(b *testing.B) {
	const volumeCount, tombstoneCount = 470, 10000
	directories := openDirectories(b, vfs.OS, b.TempDir())
	for b.Loop() {
		b.StopTimer()
		for volume := clustermap.VolumeID(1); volume <= volumeCount; volume++ {
			journal := journalFile{codec: codec{volume}, directories: directories}
			require.NoError(b, journal.replaceContents(State{}, State{Placement: newPlacement(1), Log: Log{Entries: newTombstones(0, tombstoneCount)}}))
			records, err := journal.encodeRecords(nil, newTombstones(tombstoneCount, 1))
			require.NoError(b, err)
			file, err := vfs.OS.Open(journal.getPath(journal.directory))
			require.NoError(b, err)
			_, err = file.WriteAt(records, journal.layout.fileSize)
			require.NoError(b, err)
			require.NoError(b, file.Sync())
			file.DropCache()
			require.NoError(b, file.Close())
		}
		b.StartTimer()
		store, err := Open(directories, testLogger)
		require.NoError(b, err)
		require.Len(b, store.Get(volumeCount).GetState().Log.Entries, tombstoneCount+1)
	}
}

// BenchmarkFindLivePhoto looks up random live photos in 2,000 volumes of which a quarter is deleted.
func BenchmarkFindLivePhoto(b *testing.B) {
	const volumeCount, needleCount = 2000, 100_000
	for _, isArchived := range []bool{false, true} {
		journals := make([]*Journal, volumeCount)
		for index := range journals {
			journals[index] = &Journal{}
			for key := 0; key < needleCount; key += 4 {
				journals[index].contents.addTombstone(Tombstone{Key: photoid.Key(key), Cookie: 1})
			}
			if isArchived {
				journals[index].contents = journals[index].contents.archiveEntries()
			}
		}
		b.Run(fmt.Sprint("archived=", isArchived), func(b *testing.B) {
			for b.Loop() {
				if _, found, err := journals[rand.N(volumeCount)].Find(photoid.ID{Key: photoid.Key(rand.N(needleCount) | 1), Cookie: 1}); found || err != nil {
					b.Fatalf("Find returns %t and %v, expected false and nil", found, err)
				}
			}
		})
	}
}

// BenchmarkLoadArchive reads a journal of 25,000 tombstones back from the page cache, and archives it again.
func BenchmarkLoadArchive(b *testing.B) {
	store, err := OpenWithLimit(openDirectories(b, vfs.OS, b.TempDir()), testLogger, 0)
	require.NoError(b, err)
	journal := store.GetOrCreate(testVolume, Intact)
	require.NoError(b, journal.Append(Update{Placement: newPlacement(1), Tombstones: newTombstones(1, 25_000)}))
	for b.Loop() {
		archiveAll(store)
		_, err := journal.LoadState()
		require.NoError(b, err)
	}
}

// BenchmarkOpenSummaries starts a store that reads only the summaries of its journals, from the page cache.
func BenchmarkOpenSummaries(b *testing.B) {
	const volumeCount, tombstoneCount = 1000, 25_000
	directories := openDirectories(b, vfs.OS, b.TempDir())
	entries := newTombstones(0, tombstoneCount)
	for index := range entries {
		entries[index].Key *= 4
	}
	for volume := clustermap.VolumeID(1); volume <= volumeCount; volume++ {
		file := journalFile{codec: codec{volume}, directories: directories}
		require.NoError(b, file.replaceContents(State{}, State{Placement: newPlacement(1), Log: Log{Entries: entries}}))
	}
	for b.Loop() {
		_, err := OpenWithLimit(directories, testLogger, 0)
		require.NoError(b, err)
	}
}

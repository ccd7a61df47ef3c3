package needlelog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

const searchedNeedleCount = 4096

// buildReorderedLog returns a log whose frames are shuffled in groups of groupSize.
func buildReorderedLog(t *testing.T, groupSize int) (contents []byte, frames []frameHeader) {
	random := rand.New(rand.NewPCG(1, 0))
	contents, err := encodeHeaderArea(testHeader, checkpoint{SyncedSize: firstFrameOffset})
	require.NoError(t, err)
	contents = slices.Concat(contents, make([]byte, firstFrameOffset-len(contents)))
	for first := 0; first < searchedNeedleCount; first += groupSize {
		for _, index := range random.Perm(groupSize) {
			content := make([]byte, 1+random.IntN(10_000))
			frame := frameHeader{offset: int64(len(contents)), salt: testHeader.Salt, needle: buildHeader(content)}
			frame.needle.ID.Key = photoid.NewKey(random.IntN(10), uint32(first+index))
			contents, frames = append(append(contents, frame.encode()...), content...), append(frames, frame)
		}
	}
	return contents, frames
}

func TestSearchFindsNeedlesOfConcurrentUploadsInFewReads(t *testing.T) {
	for concurrency, maxReadCount := range map[int]int{1: 100, maxReorderDistance: 600} {
		contents, frames := buildReorderedLog(t, concurrency)
		fs, readCount := createFS(t, contents), 0
		unscanned, err := OpenUnscanned(fs, testPath, testHeader.Identity)
		require.NoError(t, err)
		fs.SetHook(func(memfs.Operation, string) error { readCount++; return nil })
		for index := 0; index < searchedNeedleCount; index += 5 {
			id := frames[index].needle.ID
			readCount = 0
			record, found := unscanned.SearchNeedle(id)
			require.True(t, found, "frame %d", index)
			require.Equal(t, frames[index].offset+framePrefixSize, record.Offset)
			require.Less(t, readCount, maxReadCount)
			id.Cookie++
			_, found = unscanned.SearchNeedle(id)
			require.False(t, found)
		}
	}
}

// requireSearchResults compares the search after a power loss with the index of log.
func requireSearchResults(t *testing.T, fs *memfs.FS, log *Log, maxReadCount int) {
	crashed, readCount := fs.Crash(), 0
	unscanned, err := OpenUnscanned(crashed, testPath, testHeader.Identity)
	require.NoError(t, err)
	crashed.SetHook(func(memfs.Operation, string) error { readCount++; return nil })
	for index, entry := range log.ListNeedles() {
		readCount = 0
		record, found := unscanned.SearchNeedle(entry.ID)
		require.True(t, found, "needle %d", index)
		require.Equal(t, entry.RecordOffset, record.Offset, "needle %d", index)
		require.Less(t, readCount, maxReadCount, "needle %d", index)
	}
}

// The log is one of an earlier release, whose first Open writes the run list.
func TestSearchFindsNeedlesThatAreFarOutOfOrder(t *testing.T) {
	contents, _ := buildReorderedLog(t, searchedNeedleCount)
	fs := createFS(t, contents)
	requireSearchResults(t, fs, openLog(t, fs), 2*searchedNeedleCount)
}

func TestSearchFindsMergedAndRepairedNeedles(t *testing.T) {
	fs, log := createLog(t)
	content := make([]byte, 8000)
	appendNeedles := func(firstSequence, endSequence uint32) {
		for sequence := firstSequence; sequence < endSequence; sequence++ {
			header := buildHeader(content)
			header.ID.Key = photoid.NewKey(0, sequence)
			require.NoError(t, log.Append(header, content))
		}
	}
	appendNeedles(0, 100)
	appendNeedles(700, 1500)
	appendNeedles(100, 700)
	appendNeedles(1500, 2000)
	appendNeedles(0, 8)
	requireSearchResults(t, fs, log, 1600)
}

func TestSearchFindsEveryAcknowledgedNeedleAfterATornWrite(t *testing.T) {
	for seed := range uint64(12) {
		random, content := rand.New(rand.NewPCG(seed, 0)), make([]byte, 300)
		fs, log := createLog(t)
		acknowledged := map[photoid.ID]bool{}
		for range 1 + random.IntN(8) {
			// A range ascends like a merge, descends, or is shuffled. It may repeat earlier needles.
			first, stride, offsets := random.IntN(600), 1+random.IntN(3), random.Perm(1+random.IntN(300))
			if order := random.IntN(3); order > 0 {
				if slices.Sort(offsets); order == 2 {
					slices.Reverse(offsets)
				}
			}
			for _, offset := range offsets {
				header := buildHeader(content)
				header.ID.Key = photoid.NewKey(0, uint32(first+stride*offset))
				require.NoError(t, log.Append(header, content))
				acknowledged[header.ID] = true
			}
		}
		unscanned, err := OpenUnscanned(fs.CrashTorn(seed), testPath, testHeader.Identity)
		require.NoError(t, err)
		for id := range acknowledged {
			_, found := unscanned.SearchNeedle(id)
			require.True(t, found, "seed %d, sequence number %d", seed, id.Key.Sequence())
		}
	}
}

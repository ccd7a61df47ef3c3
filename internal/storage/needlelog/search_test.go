package needlelog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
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

func TestSearchFindsNeedlesThatAreFarOutOfOrder(t *testing.T) {
	contents, frames := buildReorderedLog(t, searchedNeedleCount)
	unscanned, err := OpenUnscanned(createFS(t, contents), testPath, testHeader.Identity)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "K18", func() error {
		for index, frame := range frames {
			if _, found := unscanned.SearchNeedle(frame.needle.ID); !found {
				return fmt.Errorf("SearchNeedle misses frame %d", index)
			}
		}
		return nil
	})
}

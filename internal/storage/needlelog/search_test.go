package needlelog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestSearchFindsNeedlesOfConcurrentUploadsInFewReads(t *testing.T) {
	const needleCount = 4096
	for concurrency, maxReadCount := range map[int]int{1: 100, maxReorderDistance: 600} {
		random := rand.New(rand.NewPCG(1, 0))
		contents, err := encodeHeaderArea(testHeader, checkpoint{SyncedSize: firstFrameOffset})
		require.NoError(t, err)
		contents = slices.Concat(contents, make([]byte, firstFrameOffset-len(contents)))
		var frames []frameHeader
		for first := 0; first < needleCount; first += concurrency {
			for _, index := range random.Perm(concurrency) {
				content := make([]byte, 1+random.IntN(10_000))
				frame := frameHeader{offset: int64(len(contents)), salt: testHeader.Salt, needle: buildHeader(content)}
				frame.needle.ID.Key = photoid.NewKey(random.IntN(10), uint32(first+index))
				contents, frames = append(append(contents, frame.encode()...), content...), append(frames, frame)
			}
		}
		fs, readCount := createFS(t, contents), 0
		unscanned, err := OpenUnscanned(fs, testPath, testHeader.Identity)
		require.NoError(t, err)
		fs.SetHook(func(memfs.Operation, string) error { readCount++; return nil })
		for index := 0; index < needleCount; index += 5 {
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

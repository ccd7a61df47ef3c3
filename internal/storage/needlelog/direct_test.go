package needlelog

import (
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

func TestAlignedContentIsWrittenWithoutACopy(t *testing.T) {
	content := buffer.Get(minAlignedContentSize + 1).Bytes
	parts := net.Buffers{make([]byte, vfs.DirectAlignment-1), content}
	blocks, length := gatherBlocks(buffer.Get(maxDirectWriteSize).Bytes, 1, &parts)
	require.Equal(t, vfs.DirectAlignment+len(content), length)
	require.Len(t, blocks, 3)
	require.Same(t, &content[0], &blocks[1][0])
}

func TestDirectAppendsOfMixedSizesSurviveAReopen(t *testing.T) {
	path := filepath.Join(t.TempDir(), "volume.log")
	log, err := createWithHeader(vfs.OS, path, testHeader)
	require.NoError(t, err)
	source := rand.NewChaCha8([32]byte{1})
	random, expected := rand.New(source), photoSet{}
	sizes := []int{100, vfs.DirectAlignment, minAlignedContentSize, minAlignedContentSize + 1, 300_000, maxDirectWriteSize + 5}
	for round := range 12 {
		var appends sync.WaitGroup
		for range min(round+1, 4) {
			// Half of the contents are unaligned in memory, like a record that a repair has fetched.
			skippedCount := random.IntN(2)
			content := buffer.Get(sizes[random.IntN(len(sizes))] + skippedCount).Bytes[skippedCount:]
			_, _ = source.Read(content) // It never fails.
			header := buildHeader(content)
			expected[header.ID] = content
			appends.Go(func() { assert.NoError(t, log.Append(header, content)) })
		}
		appends.Wait()
	}
	require.NoError(t, log.Close())
	log, err = Open(vfs.OS, path, testHeader.Identity)
	require.NoError(t, err)
	defer log.Close()
	require.Equal(t, expected, readPhotos(t, log))
	require.Zero(t, log.checkpoint.LostDigest)
	for id, content := range expected {
		if record, _ := log.Find(id); len(content) >= minAlignedContentSize && record.Offset > firstFrameOffset+framePrefixSize {
			require.Zero(t, (record.Offset+record.Length-int64(len(content)))%vfs.DirectAlignment, "offset of the content of %s", id)
		}
	}
}

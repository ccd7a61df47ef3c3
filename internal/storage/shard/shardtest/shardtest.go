// Package shardtest builds needles and whole generations in memory for tests.
package shardtest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/checksum"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/erasure"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const (
	// Volume is the volume of every needle.
	Volume clustermap.VolumeID = 0x0a0b0c0d
	// MinRecordSize is the size of a record with 1 byte of content.
	MinRecordSize = 30
)

// Needle is a needle record and its ID.
type Needle struct {
	ID     photoid.ID
	Record []byte
}

// MakeNeedles returns one deterministic needle for each record size. Needle i is in data shard i % 10.
func MakeNeedles(recordSizes ...int) []Needle {
	random := rand.NewChaCha8([32]byte{})
	needles := make([]Needle, len(recordSizes))
	for index, recordSize := range recordSizes {
		record := make([]byte, recordSize)
		content := record[needle.Header{}.Size():]
		_, _ = random.Read(content) // ChaCha8.Read never returns an error.
		key := photoid.NewKey(index%clustermap.DataShardCount, uint32(index))
		id := photoid.ID{Volume: Volume, Key: key, Cookie: random.Uint64(), Checksum: checksum.Compute(content)}
		needle.Header{ID: id, ContentSize: uint32(len(content))}.Append(record[:0])
		needles[index] = Needle{ID: id, Record: record}
	}
	return needles
}

// Generation is all shards of one encoding.
type Generation struct {
	shard.Manifest
	Entries map[photoid.ID]shard.IndexEntry
	Bodies  [clustermap.ShardCount][]byte
}

// Encode encodes needles in one step, without the streaming of the encode job.
func Encode(t testing.TB, generation clustermap.Generation, needles []Needle) *Generation {
	t.Helper()
	var entries []shard.IndexEntry
	shards := make([][]byte, clustermap.ShardCount)
	for _, sorted := range slices.SortedFunc(slices.Values(needles), func(a, b Needle) int { return photoid.Compare(a.ID, b.ID) }) {
		entries = append(entries, shard.IndexEntry{ID: sorted.ID, RecordSize: uint32(len(sorted.Record))})
		shardIndex := sorted.ID.Key.ShardIndex()
		shards[shardIndex] = append(shards[shardIndex], sorted.Record...)
	}
	encoded := &Generation{
		Manifest: shard.Manifest{Cluster: nodetest.Cluster, Volume: Volume, Generation: generation},
		Entries:  map[photoid.ID]shard.IndexEntry{},
	}
	indexPages := encoded.LayOutNeedles(entries)
	for _, entry := range entries {
		encoded.Entries[entry.ID] = entry
	}
	for shardIndex, data := range shards {
		shards[shardIndex] = make([]byte, encoded.GetDataSize(clustermap.DataShardCount))
		copy(shards[shardIndex], data)
	}
	if len(needles) > 0 {
		require.NoError(t, erasure.Encode(shards))
	}
	for shardIndex, data := range shards {
		encoded.Bodies[shardIndex] = slices.Concat(data[:encoded.GetDataSize(shardIndex)], indexPages)
	}
	return encoded
}

// WriteFile installs one shard at path.
func (g *Generation) WriteFile(t testing.TB, fs vfs.FS, path string, shardIndex int) {
	t.Helper()
	header := g.GetHeader(shardIndex)
	writer, err := shard.Create(fs, path, header)
	require.NoError(t, err)
	require.NoError(t, g.WriteChunks(shardIndex, func(offset int64, blocks []byte) error {
		return writer.WriteBlocks(offset, blocks, header.ComputeChecksums(offset, blocks))
	}))
	file, err := writer.Install()
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// WriteChunks calls write for each chunk of one shard's body, until it fails.
func (g *Generation) WriteChunks(shardIndex int, write func(offset int64, blocks []byte) error) (err error) {
	body := g.Bodies[shardIndex]
	for offset := 0; offset < len(body) && err == nil; offset += shard.ChunkSize {
		err = write(int64(offset), body[offset:min(offset+shard.ChunkSize, len(body))])
	}
	return err
}

// FlipByte inverts the byte at offset of the file at path, in place.
func FlipByte(t testing.TB, fs vfs.FS, path string, offset int64) {
	t.Helper()
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer file.Close()
	var value [1]byte
	_, err = file.ReadAt(value[:], offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{^value[0]}, offset)
	require.NoError(t, err)
}

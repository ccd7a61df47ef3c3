package shard_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// sparseFS creates files that allocate only the written blocks.
type sparseFS struct{ vfs.FS }

type sparseFile struct{ vfs.File }

func (fs sparseFS) Create(path string) (vfs.File, error) {
	file, err := fs.FS.Create(path)
	return sparseFile{file}, err
}

func (sparseFile) Preallocate(_, _ int64) {}

// Only the last record and the index are written. The records before them are a hole of 4 GiB.
func TestRecordBeyond4GiBIsWrittenFoundAndVerified(t *testing.T) {
	const holeSize, holeRecordSize, recordSize = 1 << 32, 1 << 24, 2 * shard.BlockSize
	last := shardtest.MakeNeedles(slices.Repeat([]int{recordSize}, 301)...)[300]
	var entries []shard.IndexEntry
	for sequence := range uint32(holeSize / holeRecordSize) {
		entries = append(entries, shard.IndexEntry{ID: photoid.ID{Volume: shardtest.Volume, Key: photoid.NewKey(0, sequence)}, RecordSize: holeRecordSize})
	}
	manifest := &shard.Manifest{Volume: shardtest.Volume, Generation: 1}
	pages := manifest.LayOutNeedles(append(entries, shard.IndexEntry{ID: last.ID, RecordSize: recordSize}))
	header, blocks, path := manifest.GetHeader(0), slices.Concat(last.Record, pages), filepath.Join(t.TempDir(), "large")
	writer, err := shard.Create(sparseFS{vfs.OS}, path, header)
	require.NoError(t, err)
	require.NoError(t, writer.WriteBlocks(holeSize, blocks, header.ComputeChecksums(holeSize, blocks)))
	require.NoError(t, writer.WriteBack(t.Context(), ioscheduler.Seal, holeSize-1, int64(len(blocks))))
	require.NoError(t, os.Link(path+vfs.TemporarySuffix, path+".kept"))
	require.NoError(t, writer.Abort())

	file, err := shard.Open(vfs.OS, path+".kept")
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.VerifySize())
	entry, found, err := file.FindNeedle(last.ID)
	require.NoError(t, err)
	require.True(t, found)
	require.EqualValues(t, holeSize, entry.Offset)
	section, found, err := file.LoadRecord(t.Context(), last.ID, recordSize)
	require.NoError(t, err)
	require.True(t, found)
	record, err := section.Read()
	require.NoError(t, err)
	require.Equal(t, last.Record, record.Bytes)
	require.NoError(t, file.VerifyRange(holeSize, recordSize))
	require.ErrorIs(t, header.VerifyBlocks(0, blocks, header.ComputeChecksums(holeSize, blocks)), errcode.Corrupt)
}

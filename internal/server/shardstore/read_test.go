package shardstore

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestOnlyCompleteIndexProvesAbsence(t *testing.T) {
	absentID := testNeedles[0].ID
	absentID.Cookie++
	for isIncomplete, expected := range map[bool]errcode.Code{false: errcode.NotFound, true: errcode.Unavailable} {
		f := startFixture(t, memfs.New())
		f.generation.IsIncomplete = isIncomplete
		require.NoError(t, f.installShard(13))
		require.Equal(t, isIncomplete, f.getOnlyReport().IsIncomplete)
		_, err := f.Find(absentID, testGeneration)
		require.ErrorIs(t, err, expected)
	}
}

func TestOtherShardOrGenerationIsMoved(t *testing.T) {
	f, _ := startWithShard(t)
	_, err := f.Find(testNeedles[0].ID, testGeneration+1)
	require.ErrorIs(t, err, errcode.Moved)
	location, err := f.Find(testNeedles[1].ID, testGeneration)
	require.NoError(t, err)
	_, err = f.GetSection(testVolume, 1, location)
	require.ErrorIs(t, err, errcode.Moved)
	require.True(t, f.HasShard(testVolume, testGeneration, 0))
	require.False(t, f.HasShard(testVolume, testGeneration, 1))
}

func TestDamagedIndexPageIsCorrupt(t *testing.T) {
	f, path := startWithShard(t)
	shardtest.FlipByte(t, f.fs, path, indexOffset+5)
	_, err := f.Find(testNeedles[0].ID, testGeneration)
	require.ErrorIs(t, err, errcode.Corrupt)
	require.True(t, f.getOnlyReport().IsCorrupt)
}

func TestIntactCopyIsPreferred(t *testing.T) {
	for damagedIndex := range 2 {
		f, _ := startWithShard(t)
		require.NoError(t, f.installShard(0))
		shardtest.FlipByte(t, f.fs, f.listCopies(testVolume)[damagedIndex].getPath(), dataOffset)
		f.requireScrubResult(1)
		f.requireReadable()
		require.NoError(t, f.Drop(testVolume, f.listReports()[damagedIndex].ShardCopy))
		require.True(t, f.getOnlyReport().IsVerified)
	}
}

func TestCorruptCopyServesIntactBlocks(t *testing.T) {
	f, path := startWithShard(t)
	location := f.requireReadable()
	shardtest.FlipByte(t, f.fs, path, dataOffset)
	require.ErrorIs(t, f.VerifyRange(testVolume, 0, location), errcode.Corrupt)
	require.True(t, f.getOnlyReport().IsCorrupt)
	require.NoError(t, f.VerifyRange(testVolume, 0, protocol.NeedleLocation{Generation: testGeneration, Offset: shard.BlockSize, RecordSize: 9000}))
}

func TestFindRecordFallsBackToTheIndex(t *testing.T) {
	f, path := startWithShard(t)
	id := testNeedles[0].ID
	for _, wrongID := range []photoid.ID{
		{Volume: id.Volume, Key: id.Key, Cookie: id.Cookie ^ 1<<40, Checksum: id.Checksum},
		{Volume: id.Volume, Key: id.Key, Cookie: id.Cookie, Checksum: id.Checksum + 1},
	} {
		_, err := f.FindRecord(t.Context(), wrongID, testGeneration, math.MaxInt64)
		require.ErrorIs(t, err, errcode.NotFound)
	}
	// A damaged header is not absence: the reader must get the record, and report it.
	shardtest.FlipByte(t, f.fs, path, dataOffset+10)
	record, err := f.FindRecord(t.Context(), id, testGeneration, math.MaxInt64)
	require.NoError(t, err)
	require.Len(t, testNeedles[0].Record, int(record.Length))
}

func TestFindRecordReportsDamagedIndexPage(t *testing.T) {
	f, path := startWithShard(t)
	shardtest.FlipByte(t, f.fs, path, indexOffset+5)
	_, err := f.FindRecord(t.Context(), testNeedles[0].ID, testGeneration, math.MaxInt64)
	require.ErrorIs(t, err, errcode.Corrupt)
	require.True(t, f.getOnlyReport().IsCorrupt)
}

package shard_test

import (
	"math"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func TestLoadRecordReadsEachIndexSegmentOnce(t *testing.T) {
	// The index is that of a full volume, and each shard's entries span two segments.
	needles := shardtest.MakeNeedles(slices.Repeat([]int{shardtest.MinRecordSize}, 100_000)...)
	generation := shardtest.Encode(t, 1, needles)
	for shardIndex, expectedSegmentCount := range map[int]int{0: 2, 4: 2, 9: 2, 13: 0} {
		fs, file := writeAndOpen(t, generation, shardIndex)
		readCount, foundCount := 0, 0
		fs.SetHook(func(memfs.Operation, string) error {
			readCount++
			return nil
		})
		for _, stored := range needles {
			section, found, err := file.LoadRecord(t.Context(), stored.ID, math.MaxInt64)
			require.NoError(t, err)
			require.Equal(t, stored.ID.Key.ShardIndex() == shardIndex, found)
			if found {
				record, err := section.Read()
				require.NoError(t, err)
				require.Equal(t, stored.Record, record.Bytes)
				record.Release()
				foundCount++
			}
		}
		// The header and the whole record are read from the same range.
		require.Equal(t, 2*foundCount+expectedSegmentCount, readCount)
	}
}

func TestFailedSegmentReadIsRepeated(t *testing.T) {
	needles := shardtest.MakeNeedles(1000)
	fs, file := writeAndOpen(t, shardtest.Encode(t, 1, needles), 0)
	fs.FailCall(0, syscall.ENOMEM)
	_, _, err := file.LoadRecord(t.Context(), needles[0].ID, 0)
	require.ErrorIs(t, err, syscall.ENOMEM)
	section, found, err := file.LoadRecord(t.Context(), needles[0].ID, 0)
	require.NoError(t, err)
	require.True(t, found)
	require.False(t, section.IsLoaded)
	require.EqualValues(t, 1000, section.Length)
}

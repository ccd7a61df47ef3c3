package shard

import (
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

func TestOffsetTableIsCompactAndFindsEveryRecord(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	entries := make([]IndexEntry, 10_000)
	var sequence uint32
	var offset int64
	for index := range entries {
		sequence += 2 + random.Uint32N(20)
		if index%1000 == 999 {
			offset += 1 << 33
		}
		id := photoid.ID{Key: photoid.NewKey(9, sequence), Cookie: random.Uint64()}
		entries[index] = IndexEntry{ID: id, Offset: offset, RecordSize: 50_000 + random.Uint32N(500_000)}
		offset += int64(entries[index].RecordSize)
	}
	table := newOffsetTable(entries)
	require.Less(t, cap(table.entries)+cap(table.runs)*int(unsafe.Sizeof(recordRun{})), 7*len(entries))
	for _, entry := range entries {
		offset, size, found := table.findCandidate(entry.ID)
		require.True(t, found)
		require.Equal(t, []int64{entry.Offset, int64(entry.RecordSize)}, []int64{offset, size})
		for _, absentID := range []photoid.ID{{Key: entry.ID.Key - 1, Cookie: entry.ID.Cookie}, {Key: entry.ID.Key, Cookie: entry.ID.Cookie + 1}} {
			_, _, found = table.findCandidate(absentID)
			require.False(t, found)
		}
	}
}

package tombstone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

func TestTombstoneOfAnUnverifiedIDMatchesOnlyThatID(t *testing.T) {
	id := photoid.ID{Volume: 7, Key: photoid.NewKey(1, 2), Cookie: 3, Checksum: 4}
	entry := New(id, UnknownRecordSize)
	require.Equal(t, Tombstone{Key: 0xe0000002, Cookie: 0x4bc8d996df57f7a5, RecordSize: 1}, entry, "the encoding is stored in journals")
	contents := buildContents([]Tombstone{entry})
	_, found := contents.Find(id)
	require.True(t, found)
	for bit := range 32 {
		wrongKey, wrongChecksum := id, id
		wrongKey.Key ^= 1 << bit
		wrongChecksum.Checksum ^= 1 << bit
		require.False(t, contents.IsGarbage(wrongKey) || contents.IsGarbage(wrongChecksum), "bit %d", bit)
	}
}

package tombstone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

func TestTombstoneOfAnAbsentIDMatchesOnlyThatIDAndHasNoSize(t *testing.T) {
	id := photoid.ID{Volume: 7, Key: photoid.NewKey(1, 2), Cookie: 3, Checksum: 4}
	entry := NewAbsent(id)
	require.Equal(t, Tombstone{Key: 0xd0000002, Cookie: 0x4bc8d996df57f7a5}, entry, "the encoding is stored in journals")
	contents := buildContents([]Tombstone{entry})
	require.True(t, contents.IsGarbage(id))
	require.Zero(t, contents.Log.DeletedBytes+contents.Log.DeletedCount)
	for bit := range 32 {
		wrongKey, wrongCookie, wrongChecksum := id, id, id
		wrongKey.Key ^= 1 << bit
		wrongCookie.Cookie ^= 1 << bit
		wrongChecksum.Checksum ^= 1 << bit
		require.False(t, contents.IsGarbage(wrongKey) || contents.IsGarbage(wrongCookie) || contents.IsGarbage(wrongChecksum), "bit %d", bit)
	}
}

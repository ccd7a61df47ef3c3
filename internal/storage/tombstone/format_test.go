package tombstone

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

const testVolume clustermap.VolumeID = 7

var testCodec = codec{testVolume}

func newPlacement(counter uint64) *clustermap.Placement {
	placement := &clustermap.Placement{Volume: testVolume, Epoch: clustermap.Epoch{Incarnation: 1, Counter: counter}}
	for slot := range placement.Members {
		placement.Members[slot] = clustermap.ServerID(slot + 1)
	}
	return placement
}

func newTombstones(firstKey, count int) []Tombstone {
	tombstones := make([]Tombstone, count)
	for index := range tombstones {
		tombstones[index] = Tombstone{Key: photoid.Key(firstKey + index), Cookie: 0x1122334455667788, RecordSize: 1000}
	}
	return tombstones
}

func encodeTestFile(t testing.TB, tombstoneCount int) []byte {
	file, _, err := testCodec.encodeFile(9, State{Placement: newPlacement(2), Log: Log{Entries: newTombstones(1, tombstoneCount)}}, 0)
	require.NoError(t, err)
	return file
}

func decodeTestFile(t *testing.T, file []byte) Contents {
	contents, _, err := testCodec.decodeExcerpt(file, 0)
	require.NoError(t, err)
	return contents.Contents
}

func TestGoldenBytes(t *testing.T) {
	golden, err := hex.DecodeString(strings.Join(strings.Fields(`
		42454c4c4a524e4c 00000001 00000005 a201090207 c15c6d9e
		53 0008 000000000000005f 65b5ae42
		50 0019 a3 0107 02a201010202 058e0102030405060708090a0b0c0d0e ef122509
		54 0010 00000001 1122334455667788 000003e8 5638d849`), ""))
	require.NoError(t, err)
	require.Equal(t, golden, encodeTestFile(t, 1))
	contents := decodeTestFile(t, golden)
	require.Equal(t, newPlacement(2), contents.Placement)
	require.Equal(t, newTombstones(1, 1), contents.Log.Entries)
	require.Equal(t, Intact, contents.Condition)
}

func TestEveryBitFlipIsDamageAndCostsAtMostOneRecord(t *testing.T) {
	original := encodeTestFile(t, 5)
	for bit := range 8 * len(original) {
		file := slices.Clone(original)
		file[bit/8] ^= 1 << (bit % 8)
		contents := decodeTestFile(t, file)
		require.Equal(t, Damaged, contents.Condition, "bit %d", bit)
		require.GreaterOrEqual(t, len(contents.Log.Entries), 4)
		require.Subset(t, newTombstones(1, 5), contents.Log.Entries)
	}
}

func TestEveryTruncationIsDamage(t *testing.T) {
	file := encodeTestFile(t, 5)
	for size := range file {
		require.Equal(t, Damaged, decodeTestFile(t, file[:size]).Condition, "size %d", size)
	}
}

func TestTornTailIsNotDamageAndHidesNoRecord(t *testing.T) {
	tail, err := testCodec.encodeRecords(nil, newTombstones(3, 3))
	require.NoError(t, err)
	clear(tail[:10])
	contents := decodeTestFile(t, append(encodeTestFile(t, 2), tail[:len(tail)-1]...))
	require.Equal(t, Intact, contents.Condition)
	require.Equal(t, append(newTombstones(1, 2), newTombstones(4, 1)...), contents.Log.Entries)
}

func TestFileOfAnotherVolumeIsDamage(t *testing.T) {
	contents, _, err := codec{testVolume + 1}.decodeExcerpt(encodeTestFile(t, 3), 0)
	require.NoError(t, err)
	require.Equal(t, Damaged, contents.Condition)
	require.Nil(t, contents.Placement)
	require.Empty(t, contents.Log.Entries)
}

func FuzzDecodeFile(f *testing.F) {
	f.Add(encodeTestFile(f, 3))
	f.Add(encodeTestFile(f, 3)[20:])
	f.Fuzz(func(t *testing.T, file []byte) {
		recovered, _, err := testCodec.decodeExcerpt(file, 0)
		if err != nil {
			return
		}
		rewritten, _, err := testCodec.encodeFile(9, recovered.State, recovered.Revision)
		require.NoError(t, err)
		require.Equal(t, recovered.State, decodeTestFile(t, rewritten).State)
	})
}

func FuzzDecodeList(f *testing.F) {
	f.Add(EncodeList(newTombstones(1, 2)))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		tombstones, err := DecodeList(encoded)
		require.Equal(t, len(encoded)%EncodedSize == 0, err == nil)
		if err == nil {
			require.True(t, slices.Equal(encoded, EncodeList(tombstones)))
		}
	})
}

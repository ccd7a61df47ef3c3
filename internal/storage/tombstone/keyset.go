package tombstone

import (
	"math/bits"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// keySet holds the keys of tombstones without their cookies. Sequence numbers are dense and unique in a volume, so it
// takes a bit per needle, and a live photo is almost never in it. It is immutable.
type keySet struct {
	// Bitmap has bit value%8 of byte value/8 for each value below 8*len(Bitmap).
	Bitmap []byte `cbor:"1,keyasint,omitempty"`
	// SparseValues holds the larger values, in ascending order.
	SparseValues []uint32 `cbor:"2,keyasint,omitempty"`
}

// getKeyValue returns the sequence number of a needle's key, and any other key whole.
func getKeyValue(key photoid.Key) uint32 {
	if key.ShardIndex() < absentShardIndex {
		return key.Sequence()
	}
	return uint32(key)
}

// newKeySet never makes the bitmap larger than a list of its values would be.
func newKeySet(values []uint32) keySet {
	const bitsPerValue = 32
	limit, bitmapSize := uint64(len(values))*bitsPerValue, uint32(0)
	for _, value := range values {
		if uint64(value) < limit {
			bitmapSize = max(bitmapSize, value/8+1)
		}
	}
	set := keySet{Bitmap: make([]byte, bitmapSize)}
	for _, value := range values {
		if value/8 < bitmapSize {
			set.Bitmap[value/8] |= 1 << (value % 8)
		} else {
			set.SparseValues = append(set.SparseValues, value)
		}
	}
	slices.Sort(set.SparseValues)
	set.SparseValues = slices.Compact(set.SparseValues)
	return set
}

func (s *keySet) listValues() []uint32 {
	values := slices.Clone(s.SparseValues)
	for index, flags := range s.Bitmap {
		for ; flags != 0; flags &= flags - 1 {
			values = append(values, uint32(8*index+bits.TrailingZeros8(flags)))
		}
	}
	return values
}

func (s *keySet) hasKey(key photoid.Key) bool {
	value := getKeyValue(key)
	if int(value/8) < len(s.Bitmap) {
		return s.Bitmap[value/8]&(1<<(value%8)) != 0
	}
	_, found := slices.BinarySearch(s.SparseValues, value)
	return found
}

// mayDelete reports whether s has the key of any tombstone that Contents.Find would return for id.
func (s *keySet) mayDelete(id photoid.ID) bool {
	sequence := id.Key.Sequence()
	return s.hasKey(id.Key) || s.hasKey(photoid.NewKey(unverifiedShardIndex, sequence)) || s.hasKey(photoid.NewKey(absentShardIndex, sequence))
}

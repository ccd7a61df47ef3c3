// Package erasure computes Reed-Solomon 10+4 parity over equal offsets of the shards, so any byte
// range of a shard can be decoded from the same range of any 10 others.
package erasure

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// getCoder returns the shared coder. Its matrix, the library's default, is part of the shard format.
// It starts no goroutines, because callers are already concurrent and a hand-off costs more than
// decoding a photo.
var getCoder = sync.OnceValue(func() reedsolomon.Encoder {
	coder, err := reedsolomon.New(clustermap.DataShardCount, clustermap.ParityShardCount, reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(err) // The shard counts are valid constants.
	}
	return coder
})

// Encode overwrites the parity shards, shards[10:], from the data shards. All 14 have the same length.
func Encode(shards [][]byte) error { return getCoder().Encode(shards) }

// Reconstruct decodes each non-nil element of outputs in place, from the first 10 non-nil elements of
// sources. Both are indexed by shard, and all slices have the same nonzero length. Damaged or swapped
// sources give wrong bytes and no error, so the caller must verify the result.
func Reconstruct(sources, outputs *[clustermap.ShardCount][]byte) error {
	shards := *sources
	var isRequired [clustermap.ShardCount]bool
	length := 0
	for _, source := range sources {
		length = max(length, len(source))
	}
	for index, output := range outputs {
		switch {
		case output == nil:
		case len(output) != length:
			return fmt.Errorf("output of shard %d has %d bytes, expected %d", index, len(output), length)
		case sources[index] != nil:
			copy(output, sources[index])
		default:
			// The coder treats an empty slice as missing, and decodes into its capacity.
			shards[index], isRequired[index] = output[:0], true
		}
	}
	return getCoder().ReconstructSome(shards[:], isRequired[:])
}

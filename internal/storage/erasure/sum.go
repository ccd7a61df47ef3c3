package erasure

import (
	"github.com/klauspost/reedsolomon"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// ComputeCoefficients returns the factor of each of 10 distinct source shards, such that the sum of the
// products is the shard at targetIndex. Any machine can then add any of the products, in any order.
func ComputeCoefficients(sourceIndexes [clustermap.DataShardCount]int, targetIndex int) (coefficients [clustermap.DataShardCount]byte, err error) {
	// Decoding is linear, so unit vectors as sources decode to the coefficients.
	var units [clustermap.DataShardCount][clustermap.DataShardCount]byte
	var sources, outputs [clustermap.ShardCount][]byte
	for position, shardIndex := range sourceIndexes {
		units[position][position], sources[shardIndex] = 1, units[position][:]
	}
	outputs[targetIndex] = coefficients[:]
	err = Reconstruct(&sources, &outputs)
	return coefficients, err
}

// AddProduct adds coefficient times source to sum, which has the same length.
func AddProduct(sum []byte, coefficient byte, source []byte) {
	reedsolomon.LowLevel{}.GalMulSliceXor(coefficient, source, sum)
}

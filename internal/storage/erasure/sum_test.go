package erasure

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestSumOfProductsIsTheTargetShard(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 500 {
		shards, length := make([][]byte, clustermap.ShardCount), 1+random.IntN(300)
		for index := range shards {
			shards[index] = make([]byte, length)
			_, _ = source.Read(shards[index])
		}
		require.NoError(t, Encode(shards))
		sourceIndexes := [clustermap.DataShardCount]int(random.Perm(clustermap.ShardCount))
		targetIndex := random.IntN(clustermap.DataShardCount)
		coefficients, err := ComputeCoefficients(sourceIndexes, targetIndex)
		require.NoError(t, err)
		sum := make([]byte, length)
		for position, shardIndex := range sourceIndexes {
			AddProduct(sum, coefficients[position], shards[shardIndex])
		}
		require.Equal(t, shards[targetIndex], sum)
	}
}

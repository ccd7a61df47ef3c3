package erasure

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

type shardSet = [clustermap.ShardCount][]byte

func encodeRandomShards(t testing.TB, length int) (shards shardSet) {
	random := rand.NewChaCha8([32]byte{})
	for index := range shards {
		shards[index] = make([]byte, length)
		_, _ = random.Read(shards[index])
	}
	require.NoError(t, Encode(shards[:]))
	return shards
}

func TestEveryLossPattern(t *testing.T) {
	for _, length := range []int{1, 63, 4099} {
		shards := encodeRandomShards(t, length)
		patternCount := 0
		for lost := range uint(1 << clustermap.ShardCount) {
			if bits.OnesCount(lost) != clustermap.ParityShardCount {
				continue
			}
			patternCount++
			var sources, outputs, expected shardSet
			for index, shard := range shards {
				if lost>>index&1 == 0 {
					sources[index] = shard
				} else {
					// An output starts with arbitrary bytes, as a pooled buffer does.
					outputs[index], expected[index] = append([]byte{}, shards[(index+1)%len(shards)]...), shard
				}
			}
			require.NoError(t, Reconstruct(&sources, &outputs))
			require.Equal(t, expected, outputs, "lost shards %014b", lost)
		}
		require.Equal(t, 1001, patternCount)
	}
}

func TestParityMatrixIsStable(t *testing.T) {
	var shards shardSet
	for index := range shards {
		shards[index] = []byte{byte(index*index + 1)}
	}
	require.NoError(t, Encode(shards[:]))
	require.Equal(t, [][]byte{{0x5e}, {0x3c}, {0x20}, {0xf5}}, shards[clustermap.DataShardCount:])
}

func TestOutputThatIsAlsoASourceIsCopied(t *testing.T) {
	shards := encodeRandomShards(t, 100)
	outputs := shardSet{3: make([]byte, 100)}
	require.NoError(t, Reconstruct(&shards, &outputs))
	require.Equal(t, shards[3], outputs[3])
}

func TestInvalidArguments(t *testing.T) {
	sources := encodeRandomShards(t, 100)
	sources[0] = nil
	require.Error(t, Reconstruct(&sources, &shardSet{make([]byte, 99)}), "short output")
	sources[1] = sources[1][:99]
	require.Error(t, Reconstruct(&sources, &shardSet{make([]byte, 100)}), "short source")
	clear(sources[:5])
	require.Error(t, Reconstruct(&sources, &shardSet{make([]byte, 100)}), "9 sources")
}

func BenchmarkReconstruct(b *testing.B) {
	const length = 200_000
	sources := encodeRandomShards(b, length)
	outputs := shardSet{sources[0]}
	sources[0] = nil
	b.SetBytes(length)
	for b.Loop() {
		require.NoError(b, Reconstruct(&sources, &outputs))
	}
}

package shardjob

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/server/shardstore"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
)

const damagedShardCount, smallRecordSize = clustermap.ParityShardCount + 1, 1000

// makeNeedlePairs returns 2 needles for the first block of each data shard.
func makeNeedlePairs() []shardtest.Needle {
	return shardtest.MakeNeedles(slices.Repeat([]int{smallRecordSize}, 2*clustermap.DataShardCount)...)
}

// damageFirstNeedles makes needles 0 to 4 unrecoverable. Its offsets differ, because equal errors can cancel in a decode.
func (c *testCluster) damageFirstNeedles() {
	for serverIndex := range damagedShardCount {
		c.damageShard(serverIndex, smallRecordSize/2+int64(serverIndex))
	}
}

func TestEncodeOmitsOnlyTheDamagedNeedlesOfAnUndecodableBlock(t *testing.T) {
	t.Parallel()
	needles := makeNeedlePairs()
	c := startCluster(t).sealVolume(needles)
	c.damageFirstNeedles()
	require.NoError(t, c.encodeVolume(0))
	require.EqualValues(t, len(needles)-damagedShardCount, c.listReports(0)[0].NeedleCount)
	require.NotEmpty(t, c.listReports(0)[0].RetainedGenerations)

	require.NoError(t, c.discardOmittedNeedles())
	require.EqualValues(t, len(needles)-damagedShardCount, c.listReports(0)[0].NeedleCount)
	require.Empty(t, c.listReports(0)[0].RetainedGenerations)
}

func TestEncodeRecoversEveryNeedleOfAnUndecodableBlock(t *testing.T) {
	t.Parallel()
	damageShards := func(offsets ...int64) func(*testing.T, *testCluster) {
		return func(_ *testing.T, c *testCluster) {
			for serverIndex, offset := range offsets {
				c.damageShard(serverIndex, offset)
			}
		}
	}
	const first, second, padding = smallRecordSize / 2, smallRecordSize * 3 / 2, shard.BlockSize - 1
	for name, damage := range map[string]func(*testing.T, *testCluster){
		"each needle is intact in its own shard":      damageShards(slices.Repeat([]int64{padding}, clustermap.ShardCount)...),
		"one corrupt shard is intact beside a needle": damageShards(first, first, first, first, second),
		"only its own shard is corrupt beside it":     damageShards(first, padding, padding, padding, padding, padding),
		"the headers are damaged": func(t *testing.T, c *testCluster) {
			for serverIndex := range damagedShardCount {
				c.damageShard(serverIndex, -shard.BlockSize)
				server := c.servers[serverIndex]
				reopened, err := shardstore.Open(server.node)
				require.NoError(t, err)
				t.Cleanup(func() { require.NoError(t, reopened.Close()) })
				server.shards = reopened
				require.Zero(t, c.listReports(serverIndex)[0].FileBytes)
			}
		},
		"the block checksums are cut off": func(t *testing.T, c *testCluster) {
			for serverIndex := range damagedShardCount {
				fs, path := c.getNewestFile(serverIndex)
				file, err := fs.Open(path)
				require.NoError(t, err)
				require.NoError(t, file.Truncate(2*shard.BlockSize))
				require.NoError(t, file.Close())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			needles := makeNeedlePairs()
			c := startCluster(t).sealVolume(needles)
			damage(t, c)
			require.NoError(t, c.encodeVolume(0))
			c.requireVolume(needles, true)
			require.Empty(t, c.listReports(0)[0].RetainedGenerations)
		})
	}
}

func TestEncodeRecoversALargeNeedleWithUndecodableAndDecodableBlocks(t *testing.T) {
	t.Parallel()
	needles := makeMixedNeedles()
	c := startCluster(t).sealVolume(needles)
	c.damageShard(0, shard.ChunkSize)
	// Needle 0 has one byte in this block.
	for _, serverIndex := range []int{0, 10, 11, 12, 13} {
		c.damageShard(serverIndex, 2*shard.ChunkSize+shard.BlockSize-1)
	}
	c.journal.deleted = needles[1:]
	require.NoError(t, c.encodeVolume(0))
	c.requireVolume(needles[:1], true)
}

func TestDiscardFirstRecoversAnOmittedNeedleFromAnUndecodableBlock(t *testing.T) {
	t.Parallel()
	needles := makeNeedlePairs()
	c := startCluster(t).sealVolume(needles)
	c.damageFirstNeedles()
	fs, retainedPath := c.getNewestFile(0)
	require.NoError(t, c.encodeVolume(0))
	// This restores needle 0, and leaves its block corrupt in the padding.
	shardtest.FlipByte(t, fs, retainedPath, shard.BlockSize+smallRecordSize/2)
	shardtest.FlipByte(t, fs, retainedPath, 2*shard.BlockSize-1)
	require.NoError(t, c.discardOmittedNeedles())
	require.EqualValues(t, len(needles), c.listReports(0)[0].NeedleCount)
}

package shardjob

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
)

// assignSpares returns one spare server for each shard.
func (c *testCluster) assignSpares(shardIndexes ...int) (targets []protocol.ShardHolder) {
	for index, shardIndex := range shardIndexes {
		targets = append(targets, c.getHolder(firstSpare+index, shardIndex))
	}
	return targets
}

func (c *testCluster) copyToSpare(slot int) error {
	_, err := c.runJob(firstSpare, protocol.Job{Kind: protocol.JobCopy, Sources: c.listMembers(slot, slot+1), Targets: c.assignSpares(slot)})
	return err
}

func (c *testCluster) rebuildOnSpares(sources []protocol.ShardHolder, shardIndexes ...int) error {
	_, err := c.runJob(firstSpare, protocol.Job{Kind: protocol.JobRebuild, Sources: sources, Targets: c.assignSpares(shardIndexes...)})
	return err
}

func TestCopyReadsOnlyItsSourceAndThenAdopts(t *testing.T) {
	t.Parallel()
	needles := makeMixedNeedles()
	c := startCluster(t).sealVolume(needles)
	otherReadCount := c.countReads(2, false)
	require.NoError(t, c.copyToSpare(1))
	require.Zero(t, otherReadCount.Load())
	copied := c.listReports(firstSpare)[0]

	sourceReadCount := c.countReads(1, false)
	require.NoError(t, c.copyToSpare(1))
	require.Zero(t, sourceReadCount.Load())
	require.Len(t, c.listReports(firstSpare), 1)
	require.NotEqual(t, copied.InstallID, c.listReports(firstSpare)[0].InstallID)
	c.requireShards(needles, c.assignSpares(1))
}

func TestCopyInstallsBesideCorruptCopy(t *testing.T) {
	t.Parallel()
	needles := makeMixedNeedles()
	c := startCluster(t).sealVolume(needles)
	require.NoError(t, c.copyToSpare(11))
	c.damageShard(firstSpare, shard.ChunkSize)
	c.damageShard(11, shard.ChunkSize)
	require.NoError(t, c.copyToSpare(11))
	c.requireShards(needles, c.assignSpares(11))
	require.True(t, c.listReports(firstSpare)[1].IsCorrupt)
	require.True(t, c.listReports(11)[0].IsCorrupt)
}

func TestCopyDecodesAroundUnreadableSource(t *testing.T) {
	t.Parallel()
	needles := shardtest.MakeNeedles(10_000)
	c := startCluster(t).sealVolume(needles)
	c.failReads(0)
	require.NoError(t, c.copyToSpare(0))
	c.getFS(0).SetHook(nil)
	c.requireShards(needles, c.assignSpares(0))
	require.True(t, c.listReports(0)[0].IsCorrupt)
}

func TestCopyToFullDiskKeepsSource(t *testing.T) {
	t.Parallel()
	needles := makeMixedNeedles()
	c := startCluster(t).sealVolume(needles)
	c.getFS(firstSpare).SetCapacity(shard.ChunkSize)
	require.ErrorIs(t, c.copyToSpare(0), errcode.OutOfSpace)
	c.requireNoFiles(firstSpare)
	c.requireShards(needles, c.listMembers(0, 1))
}

func TestRebuildFourShards(t *testing.T) {
	t.Parallel()
	needles, lostSlots := makeMixedNeedles(), []int{0, 1, 2, 13}
	c := startCluster(t).sealVolume(needles)
	for _, slot := range lostSlots {
		nodetest.Stop(c.servers[slot].node)
	}
	require.NoError(t, c.rebuildOnSpares(c.listMembers(3, 13), lostSlots...))
	c.requireShards(needles, c.assignSpares(lostSlots...))
}

func TestRebuildFromSourcesCorruptInDifferentBlocks(t *testing.T) {
	t.Parallel()
	needles := makeMixedNeedles()[2:]
	c := startCluster(t).sealVolume(needles)
	c.dropShards(0)
	manifest := shardtest.Encode(t, 1, needles).Manifest
	for slot := 1; slot < firstSpare; slot++ {
		// Each of the first 5 data blocks keeps at least 10 intact sources, and no index is intact.
		c.damageShard(slot, int64(slot%5*shard.BlockSize))
		c.damageShard(slot, manifest.GetDataSize(slot)+int64(slot%2*shard.BlockSize))
	}
	require.NoError(t, c.rebuildOnSpares(c.listMembers(1, 11), 0))
	c.requireShards(needles, c.assignSpares(0))
	for slot := 1; slot <= 10; slot++ {
		require.True(t, c.listReports(slot)[0].IsCorrupt, "slot %d", slot)
	}
}

func TestRebuildFailsWithFiveLostCopiesOfBlock(t *testing.T) {
	t.Parallel()
	c := startCluster(t).sealVolume(makeMixedNeedles())
	c.dropShards(0)
	for slot := 10; slot < firstSpare; slot++ {
		c.damageShard(slot, 2*shard.ChunkSize)
	}
	require.ErrorIs(t, c.rebuildOnSpares(c.listMembers(1, firstSpare), 0), errcode.Unavailable)
	c.requireNoFiles(firstSpare)
}

func TestRebuildReplacesPausedSource(t *testing.T) {
	t.Parallel()
	needles := shardtest.MakeNeedles(slices.Repeat([]int{(maxStripesInFlight + 1) * shard.ChunkSize}, 2)...)
	c := startCluster(t).sealVolume(needles)
	c.dropShards(0)
	pausedReadCount := c.countReads(1, true)
	sources := slices.Concat(c.listMembers(2, 3), c.listMembers(1, firstSpare))
	require.NoError(t, c.rebuildOnSpares(sources, 0))
	c.requireShards(needles, c.assignSpares(0))
	require.Positive(t, pausedReadCount.Load())
	require.LessOrEqual(t, pausedReadCount.Load(), int64(maxStripesInFlight))
}

func TestScrubCountsCorruptFiles(t *testing.T) {
	t.Parallel()
	c := startCluster(t).sealVolume(shardtest.MakeNeedles(100))
	c.damageShard(12, 0)
	c.journal.isCorrupt = true
	for serverIndex, expectedCount := range map[int]int{11: 1, 12: 2} {
		status, err := c.runJob(serverIndex, protocol.Job{Kind: protocol.JobScrub})
		require.NoError(t, err)
		require.Equal(t, expectedCount, status.CorruptFileCount)
	}
}

func TestScrubReportsProgress(t *testing.T) {
	t.Parallel()
	status, err := startCluster(t).sealVolume(shardtest.MakeNeedles(100)).runJob(11, protocol.Job{Kind: protocol.JobScrub})
	require.NoError(t, err)
	require.Positive(t, status.DoneBytes)
	require.Equal(t, status.TotalBytes, status.DoneBytes)
}

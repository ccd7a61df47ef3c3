package shardjob

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
)

// damageNeedles returns a copy of needles in which the content of each of indexes is corrupt.
func damageNeedles(needles []shardtest.Needle, indexes ...int) []shardtest.Needle {
	damaged := slices.Clone(needles)
	for _, index := range indexes {
		record := slices.Clone(needles[index].Record)
		record[len(record)-1]++
		damaged[index].Record = record
	}
	return damaged
}

func (c *testCluster) dropShards(serverIndex int) {
	for _, report := range c.listReports(serverIndex) {
		require.NoError(c.t, c.servers[serverIndex].shards.Drop(shardtest.Volume, report.ShardCopy))
	}
}

func (c *testCluster) countMissingNeedles(logCount int) int {
	status, err := c.runJob(5, protocol.Job{Kind: protocol.JobCheckReplica, Sources: c.listMembers(0, logCount)})
	require.NoError(c.t, err)
	return status.MissingNeedleCount
}

func TestSealAtBoundaries(t *testing.T) {
	cases := [][]int{nil, {shardtest.MinRecordSize}, slices.Repeat([]int{100}, 9)}
	for _, boundary := range []int{shard.BlockSize, shard.ChunkSize, maxSegmentSize} {
		for size := boundary - 1; size <= boundary+1; size++ {
			// The second case adds a needle after the boundary in the same shard.
			cases = append(cases, []int{size}, append([]int{size}, slices.Repeat([]int{100}, 10)...))
		}
	}
	for _, sizes := range cases {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			t.Parallel()
			needles := shardtest.MakeNeedles(sizes...)
			startCluster(t).sealVolume(needles).requireVolume(needles, true)
		})
	}
}

func TestEncodeMergesLogsAndGeneration(t *testing.T) {
	t.Parallel()
	c, needles := startCluster(t), makeMixedNeedles()[2:]
	// The third log reuses the keys of other needles.
	needles = append(needles, shardtest.MakeNeedles(40, 50, 60, 70)...)
	c.writeLog(0, needles[:100], false)
	c.writeLog(1, needles[50:150], false)
	c.writeLog(2, needles[140:], false)
	c.journal.deleted = needles[:3]
	require.NoError(t, c.encodeVolume(2))
	c.requireVolume(needles[3:150], false)
	require.Zero(t, c.countMissingNeedles(2))
	require.Equal(t, len(needles[150:]), c.countMissingNeedles(3))

	require.NoError(t, c.encodeVolume(0))
	c.requireVolume(needles[3:150], false)

	c.writeLog(1, nil, false)
	require.NoError(t, c.encodeVolume(3))
	c.requireVolume(needles[3:], true)
	require.Zero(t, c.countMissingNeedles(3))
}

func TestSealReplacesCorruptNeedlesAndPausedLog(t *testing.T) {
	t.Parallel()
	c, needles := startCluster(t), makeMixedNeedles()
	c.writeLog(0, damageNeedles(needles, 10, 20, 30, 40), true)
	c.writeLog(1, needles, true)
	c.writeLog(2, damageNeedles(needles, 5), true)
	pausedReadCount := c.countReads(1, true)
	require.NoError(t, c.encodeVolume(3))
	require.EqualValues(t, 1, pausedReadCount.Load())
	c.getFS(1).SetHook(nil)
	c.requireVolume(needles, true)
}

func TestNeedleThatIsCorruptInEveryLogDoesNotBlockSeal(t *testing.T) {
	t.Parallel()
	c, needles := startCluster(t), makeMixedNeedles()
	c.writeLog(0, damageNeedles(needles, 0, 1, 2), true)
	c.writeLog(1, damageNeedles(needles, 0, 1), true)
	c.writeLog(2, needles, true)
	require.NoError(t, c.encodeVolume(2))
	c.requireVolume(needles[2:], false)
	require.Len(t, c.listReports(0), 1)
	require.Equal(t, 2, c.countMissingNeedles(2))

	require.NoError(t, c.encodeVolume(3))
	c.requireVolume(needles, true)
}

func TestCheckReportsAnOmittedNeedleThatALogCanSupply(t *testing.T) {
	t.Parallel()
	c, needles := startCluster(t), makeMixedNeedles()
	// Every needle is omitted, and the second log has only one of them intact.
	indexes := make([]int, len(needles))
	for index := range indexes {
		indexes[index] = index
	}
	c.writeLog(0, damageNeedles(needles, indexes...), true)
	c.writeLog(1, damageNeedles(needles, indexes[1:]...), true)
	require.NoError(t, c.encodeVolume(1))
	for logCount, expected := range map[int]bool{1: false, 2: true} {
		status, err := c.runJob(5, protocol.Job{Kind: protocol.JobCheckReplica, Sources: c.listMembers(0, logCount)})
		require.NoError(t, err)
		require.Equal(t, expected, status.IsRecoverable)
	}
}

func TestRecordsOfSeveralSegments(t *testing.T) {
	t.Parallel()
	// The small needles follow the large ones in their shards.
	sizes := slices.Concat(slices.Repeat([]int{2*maxSegmentSize + 100}, 3), slices.Repeat([]int{100}, 10))
	c, needles := startCluster(t), shardtest.MakeNeedles(sizes...)
	c.writeLog(0, damageNeedles(needles, 0, 1), true)
	c.writeLog(1, damageNeedles(needles, 0), true)
	c.writeLog(2, needles[:1], false)
	require.NoError(t, c.encodeVolume(2))
	c.requireVolume(needles[1:], false)

	c.writeLog(1, nil, false)
	require.NoError(t, c.encodeVolume(3))
	c.requireVolume(needles, true)
}

func TestUnreadableSectorInLocalLogDoesNotBlockSeal(t *testing.T) {
	t.Parallel()
	c, needles := startCluster(t), shardtest.MakeNeedles(100, 200)
	c.writeLog(0, needles, true)
	c.writeLog(1, needles[1:], false)
	c.failReads(0)
	require.NoError(t, c.encodeVolume(2))
	c.getFS(0).SetHook(nil)
	c.requireVolume(needles[1:], false)
}

func TestCompactionReadsChunksAroundLostAndCorruptShards(t *testing.T) {
	t.Parallel()
	needles := makeMixedNeedles()
	c := startCluster(t).sealVolume(needles)
	c.journal.deleted = needles[20:60]
	c.dropShards(0)
	c.damageShard(1, shard.ChunkSize)
	readCount := c.countReads(5, false)
	require.NoError(t, c.encodeVolume(0))
	require.LessOrEqual(t, readCount.Load(), int64(10), "1 chunk for its 16 needles and 4 for decodes, each with its checksums")
	c.requireVolume(slices.Concat(needles[:20], needles[60:]), true)
	_, log, _ := c.journal.SnapshotTombstones(shardtest.Volume)
	require.Equal(t, log.DeletedBytes, c.listReports(0)[0].ExcludedBytes)
	require.Equal(t, log.DeletedCount, c.listReports(0)[0].ExcludedCount)
	require.True(t, c.listReports(1)[1].IsCorrupt)
}

func TestOnlyIntactCaughtUpLogReplacesLostGeneration(t *testing.T) {
	t.Parallel()
	needles := makeMixedNeedles()[2:]
	c := startCluster(t).sealVolume(needles)
	for slot := range clustermap.ShardCount {
		c.dropShards(slot)
	}
	c.writeLog(0, needles, false)
	require.ErrorIs(t, c.encodeVolume(1), errcode.Unavailable)
	c.writeLog(0, damageNeedles(needles, 0), true)
	require.ErrorIs(t, c.encodeVolume(1), errcode.Unavailable)
	c.sealVolume(needles).requireVolume(needles, true)
}

func TestSealSkipsAtMostItsOptionalTargets(t *testing.T) {
	c, needles := startCluster(t), makeMixedNeedles()
	c.writeLog(0, needles, true)
	nodetest.Stop(c.servers[8].node)
	nodetest.Stop(c.servers[9].node)
	job := protocol.Job{Kind: protocol.JobEncode, Generation: 1, Sources: c.listMembers(0, 1), Targets: c.listMembers(0, firstSpare), SkippableTargetCount: 1}
	_, err := c.runJob(0, job)
	require.Equal(t, errcode.Unreachable, errcode.Classify(err))
	c.requireNoFiles(0)

	job.SkippableTargetCount = 2
	status, err := c.runJob(0, job)
	require.NoError(t, err)
	require.Equal(t, status.TotalBytes, status.DoneBytes)
	c.placement.Generation = job.Generation
	c.requireShards(needles, append(c.listMembers(0, 8), c.listMembers(10, firstSpare)...))
}

func TestFailedSealLeavesNoFiles(t *testing.T) {
	for name, failure := range map[string]struct {
		inject   func(*testCluster)
		expected errcode.Code
	}{
		"full disk":      {func(c *testCluster) { c.getFS(12).FailCall(5, syscall.ENOSPC) }, errcode.OutOfSpace},
		"stopped source": {func(c *testCluster) { nodetest.Stop(c.servers[1].node) }, errcode.Unreachable},
		"stopped target": {func(c *testCluster) { nodetest.Stop(c.servers[9].node) }, errcode.Unreachable},
		"no quorum":      {func(c *testCluster) { c.journal.barrierErr = errcode.NotSynced }, errcode.NotSynced},
		"unreplicated tombstone": {func(c *testCluster) {
			c.journal.deleted, c.journal.replicationErr = makeMixedNeedles()[:1], errcode.Unavailable
		}, errcode.Unavailable},
		"not frozen": {func(c *testCluster) { c.placement.State = clustermap.Writable }, errcode.InvalidArgument},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t)
			c.writeLog(0, makeMixedNeedles(), true)
			failure.inject(c)
			err := c.encodeVolume(2)
			require.Error(t, err)
			require.Equal(t, failure.expected, errcode.Classify(err))
			for slot := range clustermap.ShardCount {
				c.requireNoFiles(slot)
			}
		})
	}
}

func TestCorruptNeedleThatWasNeverAcknowledgedLeavesTheIndexComplete(t *testing.T) {
	t.Parallel()
	needles := makeMixedNeedles()
	c := startCluster(t).sealVolume(needles[2:])
	c.writeLog(0, damageNeedles(needles, 0), false)
	require.Equal(t, 2, c.countMissingNeedles(1))
	require.NoError(t, c.encodeVolume(1))
	c.requireVolume(needles[1:], true)
	require.Zero(t, c.countMissingNeedles(1))
}

// The first log stands for that of a machine that was restored with its memory.
func TestSealFromOneCaughtUpLogIsIncompleteWhileAnotherReplicaHasMore(t *testing.T) {
	t.Parallel()
	c, needles := startCluster(t), shardtest.MakeNeedles(40, 50, 60, 70)
	c.writeLog(0, needles[:2], true)
	c.writeLog(1, needles, true)
	c.journal.deleted = needles[2:3]
	require.NoError(t, c.encodeVolume(1))
	c.requireVolume(needles[:2], false)

	c.journal.deleted = needles[2:]
	require.NoError(t, c.encodeVolume(1))
	c.requireVolume(needles[:2], true)
}

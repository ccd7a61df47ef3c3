package shardjob

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
)

// interruptEncode returns the state after a run of the returned job has committed only the parity, its
// executor has restarted, and needles[0] has been deleted.
func interruptEncode(t *testing.T, needles []shardtest.Needle, maxGenerationOffset uint64) (*testCluster, protocol.Job) {
	c := startCluster(t)
	c.writeLog(0, needles, true)
	job := protocol.Job{
		ID: 1, Kind: protocol.JobEncode, Generation: 1, MaxGenerationOffset: maxGenerationOffset,
		Sources: c.listMembers(0, 1), Targets: c.listMembers(0, firstSpare),
	}
	_, err := c.runJob(0, job)
	require.NoError(t, err)
	for slot := range clustermap.DataShardCount {
		c.dropShards(slot)
	}
	executor := &c.servers[0]
	executor.Runner = New(executor.node, executor.shards, &c.journal, executor.log)
	t.Cleanup(executor.Close)
	c.journal.deleted = needles[:1]
	return c, job
}

// No target can refuse the second run, because those with a shard of the first are unreachable.
func TestRepeatedEncodeWritesAnotherGeneration(t *testing.T) {
	t.Parallel()
	needles := shardtest.MakeNeedles(100, 200)
	c, job := interruptEncode(t, needles, 1<<60)
	firstGeneration := c.listReports(clustermap.DataShardCount)[0].Generation
	for slot := clustermap.DataShardCount; slot < clustermap.ShardCount; slot++ {
		nodetest.Stop(c.servers[slot].node)
	}
	job.SkippableTargetCount = clustermap.ParityShardCount
	status, err := c.runJob(0, job)
	require.NoError(t, err)
	c.placement.Generation = job.Generation + clustermap.Generation(status.GenerationOffset)
	require.NotEqual(t, firstGeneration, c.placement.Generation)
	c.requireShards(needles[1:], c.listMembers(0, clustermap.DataShardCount))

	repeated, err := c.runJob(0, job)
	require.NoError(t, err)
	require.Equal(t, status, repeated, "an executor that knows the job returns its result")
}

// An older master sends no MaxGenerationOffset, and no SkippableTargetCount.
func TestRepeatedEncodeWithAFixedGenerationFails(t *testing.T) {
	t.Parallel()
	c, job := interruptEncode(t, shardtest.MakeNeedles(100, 200), 0)
	_, err := c.runJob(0, job)
	require.ErrorIs(t, err, errcode.Conflict)
	c.requireNoFiles(0)
}

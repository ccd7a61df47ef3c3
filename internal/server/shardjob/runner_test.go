package shardjob

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/progress"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// blockingLog is a ReplicaStore whose scrub runs until it is cancelled.
type blockingLog struct {
	fakeLog
	runningCount atomic.Int64
}

func (l *blockingLog) Scrub(ctx context.Context, _ clustermap.VolumeID, _ *progress.Counter) (int, error) {
	l.runningCount.Add(1)
	defer l.runningCount.Add(-1)
	<-ctx.Done()
	return 0, ctx.Err()
}

// runWithFakeClock calls test with a runner whose scrub jobs never finish.
func runWithFakeClock(t *testing.T, test func(*testing.T, *Runner, *blockingLog)) {
	server := startCluster(t).servers[0]
	synctest.Test(t, func(t *testing.T) {
		log := &blockingLog{}
		runner := New(server.node, server.shards, server.members, log)
		defer runner.Close()
		test(t, runner, log)
	})
}

func newScrubJob(id uint64) *protocol.Job {
	return &protocol.Job{Order: protocol.Order{Route: &clustermap.Route{Placement: &clustermap.Placement{}}}, ID: id, Kind: protocol.JobScrub}
}

func TestJobRunsOnceWhilePolledAndThenExpires(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, runner *Runner, log *blockingLog) {
		for range 3 * protocol.JobExpiry / protocol.JobPollTimeout {
			status, err := runner.RunJob(t.Context(), newScrubJob(1))
			require.NoError(t, err)
			require.False(t, status.IsDone)
			require.EqualValues(t, 1, log.runningCount.Load())
		}
		time.Sleep(protocol.JobExpiry)
		synctest.Wait()
		require.Zero(t, log.runningCount.Load())
		require.Empty(t, runner.executions)
	})
}

func TestRunnerLimitsJobsAndCloseCancelsThem(t *testing.T) {
	runWithFakeClock(t, func(t *testing.T, runner *Runner, log *blockingLog) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		for id := range uint64(maxRunningJobCount) {
			_, err := runner.RunJob(ctx, newScrubJob(id))
			require.NoError(t, err)
		}
		_, err := runner.RunJob(ctx, newScrubJob(maxRunningJobCount))
		require.ErrorIs(t, err, errcode.Overloaded)
		runner.Close()
		require.Zero(t, log.runningCount.Load())
		_, err = runner.RunJob(ctx, newScrubJob(0))
		require.ErrorIs(t, err, errcode.Unavailable)
	})
}

func TestMalformedJobIsRefused(t *testing.T) {
	c := startCluster(t).sealVolume(nil)
	_, err := c.servers[0].RunJob(t.Context(), &protocol.Job{Kind: protocol.JobScrub})
	require.ErrorIs(t, err, errcode.InvalidArgument)
	for name, job := range map[string]protocol.Job{
		"unknown kind":       {Kind: "defragment"},
		"shard index":        {Kind: protocol.JobRebuild, Targets: c.assignSpares(clustermap.ShardCount)},
		"no targets":         {Kind: protocol.JobRebuild},
		"remote copy target": {Kind: protocol.JobCopy, Targets: c.assignSpares(0)},
		"current generation": {Kind: protocol.JobEncode, Targets: c.listMembers(0, firstSpare)},
		"too few targets":    {Kind: protocol.JobEncode, Generation: 9, Targets: c.listMembers(0, 9)},
	} {
		_, err := c.runJob(0, job)
		require.ErrorIs(t, err, errcode.InvalidArgument, name)
	}
}

package scheduler

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const denseDiskCount, denseShardSize = 12, 1_000_000

// runWithDenseServers runs test in virtual time, on servers with denseDiskCount disks.
func runWithDenseServers(t *testing.T, serverCount, volumeCount int, jobDuration time.Duration, test func(t *testing.T, c *fakeCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.jobDuration, c.jobBytes = jobDuration, denseShardSize
		entry := c.addSealedVolumes(serverCount, volumeCount)
		for id := range clustermap.ServerID(serverCount) {
			c.editServer(id+1, func(server *fakeServer) {
				server.extraDirectoryCount = denseDiskCount - 1
				for index, volume := range slices.Sorted(maps.Keys(server.volumes)) {
					shard := &server.editVolume(volume).Shards[0]
					shard.DirectoryIndex, shard.NeedleBytes = uint16(index%denseDiskCount), denseShardSize*clustermap.DataShardCount
				}
			})
		}
		c.startLeader([][]byte{entry}, true)
		c.waitUntilClean(time.Minute)
		test(t, c)
	})
}

func (s *Scheduler) listRunningTasks() []*task {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.jobs.running))
}

func TestShardsOfAFailedDiskAreRebuiltOnManyServersInTheEstimatedTime(t *testing.T) {
	const serverCount = 40
	runWithDenseServers(t, serverCount, 900, 10*time.Second, func(t *testing.T, c *fakeCluster) {
		rebuildCounts, lostCount := map[clustermap.ServerID]int{}, 0
		c.editServer(1, func(server *fakeServer) {
			c.editShard = func(job *protocol.Job, _ *protocol.ShardReport) {
				if job.Kind == protocol.JobRebuild {
					rebuildCounts[job.Targets[0].Server.ID]++
				}
			}
			for id, volume := range server.volumes {
				lostCount += len(volume.Shards)
				server.editVolume(id).Shards = nil
			}
		})
		time.Sleep(5 * time.Second)
		status, startTime := c.getStatus(), time.Now()
		require.Equal(t, lostCount, status.Repair.ShardCount)
		require.Greater(t, len(c.leader.Load().listRunningTasks()), 3*serverCount)
		c.waitUntil(time.Hour, "full redundancy", func() bool { return c.getStatus().Repair.ShardCount == 0 })
		require.InEpsilon(t, time.Since(startTime).Seconds(), status.Repair.RemainingSeconds, 0.4)
		c.waitUntilClean(time.Minute)
		require.Equal(t, lostCount, c.countJobs(protocol.JobRebuild))
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(rebuildCounts))), 2*lostCount/serverCount)
		require.Zero(t, c.getStatus().Racks.DependentVolumeCount)
	})
}

func TestEachDiskRunsOneScrubAndStatusReportsTheMissedDeadline(t *testing.T) {
	const serverCount, volumeCount = 16, 1000
	runWithDenseServers(t, serverCount, volumeCount, time.Minute, func(t *testing.T, c *fakeCluster) {
		leader := c.leader.Load()
		leader.mutex.Lock()
		leader.config.ScrubInterval = time.Second
		for _, entry := range leader.volumes {
			leader.markDirty(entry)
		}
		leader.mutex.Unlock()
		time.Sleep(5 * time.Second)
		disks := map[jobResource]int{}
		for _, running := range leader.listRunningTasks() {
			disks[running.resources[0]]++
		}
		require.Greater(t, len(disks), serverCount*denseDiskCount*8/10)
		require.Equal(t, 1, slices.Max(slices.Collect(maps.Values(disks))))
		require.Zero(t, c.getStatus().VolumeCounts.ScrubOverdue)
		time.Sleep(70 * time.Second)
		require.GreaterOrEqual(t, c.getStatus().VolumeCounts.ScrubOverdue, volumeCount)
	})
}

func TestJobShareReachesTheServersAndTheNextLeader(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		getShare := func() int {
			var request *protocol.HeartbeatRequest
			c.editServer(1, func(server *fakeServer) { request = server.buildHeartbeat() })
			response, err := c.leader.Load().HandleHeartbeat(t.Context(), request)
			require.NoError(t, err)
			return response.JobSharePercent
		}
		require.Equal(t, protocol.DefaultJobSharePercent, getShare())
		_, err := c.leader.Load().SetJobShare(t.Context(), &protocol.JobShare{Percent: 250})
		require.NoError(t, err)
		for _, percent := range []int{-1, 0, protocol.MinJobSharePercent - 1, protocol.MaxJobSharePercent + 1} {
			_, err = c.leader.Load().SetJobShare(t.Context(), &protocol.JobShare{Percent: percent})
			require.ErrorIs(t, err, errcode.InvalidArgument)
		}
		c.startLeader(c.stopLeader(), false)
		require.Equal(t, 250, c.getStatus().JobSharePercent)
		require.Equal(t, 250, getShare())
	})
}

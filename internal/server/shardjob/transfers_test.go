package shardjob

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard/shardtest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/test/memnet"
)

// runSimulatedCluster calls test under a fake clock, with servers that expire their transfers.
func runSimulatedCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		network, machineCount := memnet.New(), 0
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The last segments and timers drain.
		c := startClusterWith(t, func(clusterMap *clustermap.Map) *node.Node {
			machineCount++
			machine := network.AddMachine(fmt.Sprintf("10.0.0.%d:1", machineCount), 1<<30)
			return nodetest.StartOnNetwork(t, machine.Listen(), transport.ClientConfig{DialContext: machine.Dial}, memfs.New(), clusterMap)
		})
		for _, server := range c.servers {
			go server.shards.Run(t.Context())
		}
		test(t, c)
	})
}

// injectFault calls fault before each operation on the files of a server whose path ends in suffix.
func (c *testCluster) injectFault(serverIndex int, operation memfs.Operation, suffix string, fault func() error) {
	c.getFS(serverIndex).SetHook(func(actual memfs.Operation, path string) error {
		if actual == operation && strings.HasSuffix(path, suffix) {
			return fault()
		}
		return nil
	})
}

func (c *testCluster) blockUntilTestEnd() error {
	<-c.t.Context().Done()
	return syscall.EIO
}

func (c *testCluster) newSealJob(logCount, skippableCount int) protocol.Job {
	return protocol.Job{
		Order: protocol.Order{Route: &clustermap.Route{Placement: new(c.placement)}}, Kind: protocol.JobEncode, Generation: 1,
		Sources: c.listMembers(0, logCount), Targets: c.listMembers(0, firstSpare), SkippableTargetCount: skippableCount,
	}
}

func TestHungWritesLeaveMemoryForLaterJobs(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *testCluster) {
		needles := shardtest.MakeNeedles(5000, 6000)
		c.writeLog(0, needles, true)
		for id := range uint64(8) {
			// The header of the file is written, and its first block hangs.
			var writeCount atomic.Int64
			c.injectFault(0, memfs.Write, ".shard.tmp", func() error {
				if writeCount.Add(1) == 1 {
					return nil
				}
				return c.blockUntilTestEnd()
			})
			job := c.newSealJob(1, 0)
			job.ID = id
			_, err := c.servers[0].RunJob(t.Context(), &job)
			require.NoError(t, err)
			time.Sleep(2 * protocol.JobExpiry)
			require.EqualValues(t, 2, writeCount.Load(), "job %d has not reached its first block", id)
		}
		c.getFS(0).SetHook(nil)
		require.NoError(t, c.encodeVolume(1))
		c.requireVolume(needles, true)
	})
}

func TestHungScrubsLeaveSlotsForLaterJobs(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *testCluster) {
		c.sealVolume(shardtest.MakeNeedles(5000))
		c.injectFault(0, memfs.Open, ".shard", c.blockUntilTestEnd)
		for id := range uint64(maxRunningJobCount + 1) {
			job := newScrubJob(id)
			job.Route.Placement = &c.placement
			_, err := c.servers[0].RunJob(t.Context(), job)
			require.NoError(t, err)
		}
	})
}

func TestSealReadsAnotherLogIfTheLocalOneHangs(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *testCluster) {
		needles := shardtest.MakeNeedles(5000, 6000)
		c.writeLog(0, needles, true)
		c.writeLog(1, needles, true)
		c.injectFault(0, memfs.Read, "/log", c.blockUntilTestEnd)
		_, err := c.pollJob(c.newSealJob(2, 0), 2*localReadTimeout)
		require.NoError(t, err)
		c.placement.Generation = 1
		c.requireVolume(needles, true)
	})
}

// pollJob runs job on server 0, and returns its last status and its error. DoneBytes must change within each stallTimeout.
func (c *testCluster) pollJob(job protocol.Job, stallTimeout time.Duration) (last protocol.JobStatus, err error) {
	for progressTime := time.Now(); !last.IsDone; {
		require.Less(c.t, time.Since(progressTime), stallTimeout, "the job reports no progress")
		status, err := c.servers[0].RunJob(c.t.Context(), &job)
		if err != nil {
			return last, err
		}
		if status.DoneBytes != last.DoneBytes {
			progressTime = time.Now()
		}
		last = *status
	}
	return last, nil
}

func TestSealOfALargePhotoOnASlowDiskMakesProgress(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *testCluster) {
		needles := shardtest.MakeNeedles(4*maxSegmentSize, 5000)
		c.writeLog(0, needles, true)
		c.injectFault(0, memfs.Read, "/log", func() error { time.Sleep(20 * time.Second); return nil })
		_, err := c.pollJob(c.newSealJob(1, 0), time.Minute)
		require.NoError(t, err)
		c.placement.Generation = 1
		c.requireVolume(needles, true)
	})
}

func TestJobNamesOrSkipsATargetThatFailsAfterItsTransferBegan(t *testing.T) {
	for _, operation := range []memfs.Operation{memfs.Write, memfs.Sync} {
		for _, faultyIndex := range []int{0, 12} {
			runSimulatedCluster(t, func(t *testing.T, c *testCluster) {
				needles, expected := shardtest.MakeNeedles(5000, 6000), []clustermap.ServerID{c.servers[faultyIndex].node.ID}
				c.writeLog(0, needles, true)
				for skippableCount := range 2 {
					var callCount atomic.Int64
					c.injectFault(faultyIndex, operation, ".shard.tmp", func() error {
						if operation == memfs.Write && callCount.Add(1) == 1 {
							return nil
						}
						return syscall.EIO
					})
					job := c.newSealJob(1, skippableCount)
					job.Generation += clustermap.Generation(skippableCount)
					job.ID = uint64(job.Generation)
					status, err := c.pollJob(job, time.Minute)
					require.Equal(t, skippableCount == 0, err != nil, "%s on server %d: %v", operation, faultyIndex, err)
					require.Equal(t, expected, status.FailedTargets)
					synctest.Wait() // The write probe removes its file.
					c.requireNoFiles(faultyIndex)
				}
				c.placement.Generation = 2
				c.requireShards(needles, slices.Delete(c.listMembers(0, firstSpare), faultyIndex, faultyIndex+1))
			})
		}
	}
}

// One of 300 servers scrubs 4.2 TB in 14 days, and seals shards of 3 GB every 3,750 s at 8,000 uploads per second.
func TestMinimumRatesOfOverdueJobsKeepUpAtFullScale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCount = 100
		// measureRate returns the bytes per second of steps that run beside reads of 200 ms each.
		measureRate := func(stepSize func() int64, runStep func(), runRead func()) float64 {
			var isDone atomic.Bool
			go func() {
				for !isDone.Load() {
					runRead()
				}
			}()
			time.Sleep(time.Minute)
			startTime := time.Now()
			for range stepCount {
				runStep()
			}
			rate := float64((stepCount-1)*stepSize()) / time.Since(startTime).Seconds()
			isDone.Store(true)
			time.Sleep(time.Second)
			return rate
		}
		const readDuration = 200 * time.Millisecond
		disk, scrubClass := ioscheduler.New(), getJobClass(&protocol.Job{Kind: protocol.JobScrub, IsOverdue: true})
		require.Greater(t, measureRate(
			func() int64 { return shard.ChunkSize },
			func() { require.NoError(t, disk.Run(t.Context(), scrubClass, func() error { return nil })) },
			func() {
				_ = disk.Run(t.Context(), ioscheduler.Read, func() error { time.Sleep(readDuration); return nil })
			},
		), 4.2e12/(14*24*3600))

		pacer, sealClass := ioscheduler.NewServerPacer(), getJobClass(&protocol.Job{Kind: protocol.JobEncode, IsOverdue: true})
		require.Greater(t, measureRate(
			func() int64 { return pacer.GetStepSize(shard.ChunkSize) },
			func() {
				finishStep, err := pacer.StartStep(t.Context(), sealClass)
				require.NoError(t, err)
				finishStep()
			},
			func() { pacer.RecordForeground(readDuration); time.Sleep(readDuration) },
		), 3e9/3750.0)
	})
}

func TestCompactionOfSparseSurvivorsFromASlowSourceMakesProgress(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *testCluster) {
		sizes := slices.Repeat([]int{shardtest.MinRecordSize}, 24*clustermap.DataShardCount)
		needleCount := 0
		for index, small := range shardtest.MakeNeedles(sizes...) {
			if small.ID.Key.ShardIndex() != 0 {
				continue
			}
			if needleCount++; needleCount%2 == 0 {
				sizes[index] = shard.ChunkSize
			}
		}
		needles := shardtest.MakeNeedles(sizes...)
		c.sealVolume(needles)
		var survivors []shardtest.Needle
		for _, stored := range needles {
			if len(stored.Record) == shard.ChunkSize {
				c.journal.deleted = append(c.journal.deleted, stored)
			} else {
				survivors = append(survivors, stored)
			}
		}
		for serverIndex := range firstSpare {
			// The hook gets the path with which the file was created.
			c.injectFault(serverIndex, memfs.Read, ".shard.tmp", func() error { time.Sleep(4 * time.Second); return nil })
		}
		job := c.newSealJob(0, 0)
		job.Generation = c.placement.Generation + 1
		_, err := c.pollJob(job, 30*time.Second)
		require.NoError(t, err)
		c.placement.Generation = job.Generation
		c.requireVolume(survivors, true)
	})
}

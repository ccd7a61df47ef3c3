package faults

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/datadir"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
)

// task prepares a filled, writable volume, and returns the command that starts the work under test.
type task func(*volume) (command []string)

var volumeTasks = map[string]task{
	"seal": func(v *volume) []string { return v.buildCommand("seal") },
	"move": func(v *volume) []string {
		v.runOperation("seal")
		return v.buildMoveCommand(0, v.listNonMembers()[0])
	},
	"repair": func(v *volume) []string {
		v.runOperation("seal")
		v.corruptFile(v.listMembers()[paritySlot], datadir.Shards, dataOffset)
		return v.buildCommand("scrub")
	},
	"compaction": func(v *volume) []string {
		v.runOperation("seal")
		v.DeletePhotos(v.photos[:deletedCount]...)
		return v.buildCommand("compact")
	},
}

var clusterTasks = map[string]task{
	"rebalance": func(v *volume) []string {
		v.runOperation("seal")
		return []string{"rebalance", "--fraction=0.2", "--wait"}
	},
	"drain": func(v *volume) []string {
		v.runOperation("seal")
		return []string{"drain", v.listMembers()[0].ID, "--wait"}
	},
}

// interruptTask kills the nodes that selectNodes returns while the task transfers a shard. A killed
// server restarts at once, but a killed master does not.
func interruptTask(t *testing.T, config localcluster.Config, prepareTask task, selectNodes func(*volume) []*localcluster.Node) {
	c, proxies := startProxiedCluster(t, config)
	v := c.fillVolume()
	c.verifyReads()
	waitForTask := proxies.startStalledCommand(c, prepareTask(v))
	nodes := selectNodes(v)
	c.Apply(c.Kill, nodes...)
	proxies.resumeTransfers()
	c.RestartNodes(excludeNodes(nodes, c.Masters()...)...)
	stopReads := c.startReads(c.Servers()[0])
	waitForTask()
	stopReads()
	c.verifyRecovery()
}

func TestTaskSurvivesAKilledTarget(t *testing.T) {
	runCases(t, volumeTasks, func(t *testing.T, prepareTask task) {
		interruptTask(t, localcluster.Config{}, prepareTask, func(v *volume) []*localcluster.Node {
			return excludeNodes(v.listTransferTargets(), v.listReplicas()...)[:1]
		})
	})
}

func TestTaskSurvivesKilledSources(t *testing.T) {
	runCases(t, volumeTasks, func(t *testing.T, prepareTask task) {
		// One target survives, with a partial file that no job will finish or abort.
		interruptTask(t, localcluster.Config{}, prepareTask, func(v *volume) []*localcluster.Node {
			return excludeNodes(v.listMembers(), excludeNodes(v.listTransferTargets(), v.listReplicas()...)[0])
		})
	})
}

func TestTaskSurvivesAMasterFailover(t *testing.T) {
	tasks := maps.Clone(volumeTasks)
	maps.Copy(tasks, clusterTasks)
	runCases(t, tasks, func(t *testing.T, prepareTask task) {
		interruptTask(t, localcluster.Config{MasterCount: 3}, prepareTask, func(v *volume) []*localcluster.Node {
			return []*localcluster.Node{v.findLeader()}
		})
	})
}

func TestLastCopyOfAnInterruptedMoveIsKept(t *testing.T) {
	runCases(t, map[string]int{"source loses its file": 0, "target loses its file": 1}, func(t *testing.T, lostIndex int) {
		c, proxies := startProxiedCluster(t, localcluster.Config{})
		v := c.createSealedVolume()
		members := v.listMembers()
		holders := []*localcluster.Node{members[0], v.listNonMembers()[0]}
		// The copy succeeds, but the epoch with two holders gets no quorum of leases.
		proxies.setUnreachable(members[1:7]...)
		c.RunCommand("move", v.id.String(), "0", "--to", holders[1].ID)
		c.waitForCondition("two holders are listed", func() bool { return v.getPlacement().MoveTarget != 0 })
		require.NoError(t, os.Remove(v.listFiles(holders[lostIndex], datadir.Shards)[0]))
		lastCopy := v.listFiles(holders[1-lostIndex], datadir.Shards)[0]
		proxies.setUnreachable()

		waitForRebalance := c.startCommand("rebalance", "--wait")
		pattern := getShardPattern(v.getPlacement(), 0)
		c.WaitUntil(func() error {
			if _, err := os.Stat(lastCopy); err != nil {
				hasCopy := func(running disk) bool { return len(running.listFiles(datadir.Shards, pattern)) > 0 }
				// The disks are listed twice because a later move may pass one listing.
				require.True(t, slices.ContainsFunc(slices.Repeat(c.listDisks(), 2), hasCopy), "the last copy was dropped")
			}
			return c.checkRedundancy()
		})
		waitForRebalance()
		require.Zero(t, c.countJobs(protocol.JobRebuild), "a shard that keeps a copy needs no rebuild")
		c.verifyRecovery()
	})
}

// countJobs returns the number of jobs of a kind that the servers have logged.
func (c *cluster) countJobs(kind protocol.JobKind) (count int) {
	for _, server := range c.Servers() {
		log, err := os.ReadFile(c.LogPath(server))
		require.NoError(c.T, err)
		count += bytes.Count(log, fmt.Appendf(nil, `"kind":%q`, kind))
	}
	return count
}

func TestPausedRepairLeavesNoPartialShard(t *testing.T) {
	t.Parallel()
	// pauseDuration exceeds the timeouts of heartbeats, jobs, requests and transfers.
	const pauseDuration = 35 * time.Second
	c, proxies := startProxiedCluster(t, localcluster.Config{RepairDelay: shortRepairDelay})
	v := c.createSealedVolume()
	target := v.listMembers()[0]
	damagedPath := v.listFiles(target, datadir.Shards)[0]
	require.NoError(t, os.Truncate(damagedPath, 0))
	waitForScrub := proxies.startStalledCommand(c, v.buildCommand("scrub"))
	c.Apply(c.Pause, target)
	require.Contains(t, c.listTransferTargets(), target)
	proxies.resumeTransfers()
	time.Sleep(pauseDuration)
	waitForScrub()
	members := v.listMembers()
	require.NotContains(t, members, target)

	c.Apply(c.Resume, target)
	c.verifyReadsWithout(slices.Concat(c.Masters(), members[1:5])...)
	for _, path := range v.listFiles(target, datadir.Shards) {
		if err := c.getDisk(target).verifyShard(path); path != damagedPath && !errors.Is(err, os.ErrNotExist) {
			require.NoError(t, err)
		}
	}
	c.verifyRecovery()
}

package faults

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/test/diskfiles"
)

// task prepares a filled, writable volume, and returns the command that starts the work under test.
type task func(*volume) (command []string)

var volumeTasks = []task{prepareCompaction, prepareMove, prepareRepair, prepareSeal}

func prepareSeal(v *volume) []string { return v.buildCommand("seal") }

func prepareCompaction(v *volume) []string {
	v.runOperation("seal")
	v.DeletePhotos(v.photos[:deletedCount]...)
	return v.buildCommand("compact")
}

func prepareMove(v *volume) []string {
	v.runOperation("seal")
	return v.buildMoveCommand(0, v.listNonMembers()[0])
}

func prepareRepair(v *volume) []string {
	v.runOperation("seal")
	v.corruptFile(v.listMembers()[paritySlot], datadir.Shards, dataOffset)
	return v.buildCommand("scrub")
}

func prepareRebalance(v *volume) []string {
	v.runOperation("seal")
	return []string{"rebalance", "--fraction=0.2", "--wait"}
}

func prepareDrain(v *volume) []string {
	v.runOperation("seal")
	return []string{"drain", v.listMembers()[0].ID, "--wait"}
}

// interruptTasks runs each task on a new volume, and kills the nodes that selectNodes returns while
// the task transfers a shard. A killed server restarts at once, and a killed master after the task.
func interruptTasks(t *testing.T, masterCount int, tasks []task, selectNodes func(*volume) []*localcluster.Node) {
	t.Parallel()
	c, proxies := startProxiedCluster(t, localcluster.Config{MasterCount: masterCount})
	for _, prepareTask := range tasks {
		v := c.fillVolume()
		c.verifyReads()
		command := prepareTask(v)
		t.Log("interrupting", command)
		waitForTask := proxies.startStalledCommand(c, command)
		nodes := selectNodes(v)
		c.KillNodes(nodes...)
		proxies.resumeTransfers()
		c.RestartNodes(excludeNodes(nodes, c.Masters()...)...)
		stopReads := c.startReads(c.Servers()[0])
		waitForTask()
		stopReads()
		c.RestartNodes(excludeNodes(nodes, c.Servers()...)...)
	}
	c.verifyRecovery()
}

// findTransferTarget returns a server that has a partial shard of the volume and none of its logs.
func (v *volume) findTransferTarget() *localcluster.Node {
	servers := excludeNodes(v.listRunningServers(), v.listReplicas()...)
	return servers[slices.IndexFunc(servers, func(server *localcluster.Node) bool { return len(v.listPartialShards(server)) > 0 })]
}

func TestTaskSurvivesAKilledTarget(t *testing.T) {
	interruptTasks(t, 1, volumeTasks, func(v *volume) []*localcluster.Node { return []*localcluster.Node{v.findTransferTarget()} })
}

func TestTaskSurvivesKilledSources(t *testing.T) {
	// One target survives, with a partial file that no job may be left to abort.
	interruptTasks(t, 1, volumeTasks, func(v *volume) []*localcluster.Node { return excludeNodes(v.listMembers(), v.findTransferTarget()) })
}

func TestTaskSurvivesAMasterFailover(t *testing.T) {
	interruptTasks(t, 3, slices.Concat([]task{prepareRebalance}, volumeTasks, []task{prepareDrain}), func(v *volume) []*localcluster.Node {
		return []*localcluster.Node{v.findLeader()}
	})
}

func TestLastCopyOfAnInterruptedMoveIsKept(t *testing.T) {
	runCases(t, map[string]int{"source loses its file": 0, "target loses its file": 1}, func(t *testing.T, lostIndex int) {
		c, proxies := startProxiedCluster(t, localcluster.Config{})
		v := c.createSealedVolume()
		members := v.listMembers()
		holders := []*localcluster.Node{members[0], v.listNonMembers()[0]}
		// The copy succeeds, but the epoch with two holders gets no quorum of syncs.
		proxies.setUnreachable(members[1:7]...)
		c.RunCommand("move", v.id.String(), "0", "--to", holders[1].ID)
		c.waitForCondition("two holders are listed", func() bool { return v.getPlacement().MoveTarget != 0 })
		require.NoError(t, os.Remove(v.listFiles(holders[lostIndex], datadir.Shards)[0]))
		lastCopy := v.listFiles(holders[1-lostIndex], datadir.Shards)[0]
		proxies.setUnreachable()

		waitForRebalance := c.startCommand("rebalance", "--wait")
		pattern := diskfiles.GetShardPattern(v.getPlacement(), 0)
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
	require.NotEmpty(t, v.listPartialShards(target))
	proxies.resumeTransfers()
	time.Sleep(pauseDuration)
	waitForScrub()
	members := v.listMembers()
	require.NotContains(t, members, target)

	c.Apply(c.Resume, target)
	c.verifyReadsWithout(slices.Concat(c.Masters(), members[1:5])...)
	for _, path := range v.listFiles(target, datadir.Shards) {
		if err := diskfiles.VerifyShard(c.getDisk(target).fs, path); path != damagedPath && !errors.Is(err, os.ErrNotExist) {
			require.NoError(t, err)
		}
	}
	c.verifyRecovery()
}

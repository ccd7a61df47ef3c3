package faults

import (
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

func TestLostShardsReplicasAndMembersAreReplaced(t *testing.T) {
	t.Parallel()
	sealed := startCluster(t, localcluster.Config{ServerCount: 20, RepairDelay: shortRepairDelay}).createSealedVolume()
	writable := sealed.fillVolume()
	writable.DeletePhotos(writable.photos[:deletedCount]...)
	primary := writable.listReplicas()[0]
	rack := sealed.listRacks()[primary.Rack]
	stopReads := sealed.startReads(excludeNodes(sealed.Servers(), rack...)[0])
	sealed.KillNodes(rack...)
	sealed.UploadPhotos(photoCount)
	sealed.verifyRecovery()
	stopReads()
	require.Equal(t, clustermap.Sealed, writable.getPlacement().State, "a lost replica is restored by a seal")
}

// The disks are in memory, because a target of the rebalance needs a share of free space that the host may lack.
func TestNewServersReceiveShards(t *testing.T) {
	t.Parallel()
	c := startMemoryCluster(t, 1)
	c.DeletePhotos(c.UploadPhotos(2 * photoCount)[:deletedCount]...)
	c.SealAll()
	stopReads := c.startReads(c.machines[0].node)
	added := c.addMachine(t, 1)
	c.startServers(added)
	expectedCount := c.getStatus().VolumeCounts.Sealed / 2
	c.waitForCondition("the new server holds shards of half the volumes", func() bool {
		return len(c.getDisk(added.node).listFiles(datadir.Shards, "*.shard")) >= expectedCount
	})
	stopReads()
	c.verifyRecovery()
}

func TestDrainedServerCanBeRemoved(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{}).createSealedVolume()
	drained := excludeNodes(v.fillVolume().listReplicas(), v.listNonMembers()...)[0]
	stopReads, stopDeletes := v.startReads(drained), v.startDeletes(v.photos[:2*deletedCount])
	v.RunCommand("drain", drained.ID, "--wait")
	stopReads()
	stopDeletes()
	require.Empty(t, v.getDisk(drained).listFiles(datadir.Shards, "*"))
	require.Empty(t, v.getDisk(drained).listFiles(datadir.Replicas, "*"))
	v.Apply(v.Kill, drained)
	v.verifyRecovery()
}

func TestFailedDirectoryCostsOnlyItsOwnShards(t *testing.T) {
	t.Parallel()
	getSecondDirectory := func(server *localcluster.Node) string { return server.Directory + "-second" }
	c := startCluster(t, localcluster.Config{GetServerArguments: func(server *localcluster.Node) []string {
		return []string{"--dir", getSecondDirectory(server)}
	}})
	photos := c.UploadPhotos(2 * photoCount)
	c.SealAll()
	c.DeletePhotos(slices.Concat(photos[:deletedCount], c.UploadPhotos(photoCount)[:deletedCount])...)
	listShards := func(path string) []string {
		return disk{fs: vfs.OS, paths: []string{path}}.listFiles(datadir.Shards, "*")
	}
	server := c.Servers()[slices.IndexFunc(c.Servers(), func(server *localcluster.Node) bool {
		return len(listShards(server.Directory)) > 0 && len(listShards(getSecondDirectory(server))) > 0
	})]
	expectedPaths := listShards(server.Directory)

	stopReads := c.startReads(server)
	require.NoError(t, os.Rename(getSecondDirectory(server), server.Directory+"-unmounted"))
	c.verifyRecovery()
	stopReads()
	require.True(t, c.IsRunning(server))
	require.Subset(t, listShards(server.Directory), expectedPaths)
	output, _ := c.TryCommand("status")
	require.Contains(t, output, "failed disk")
}

// measurePeakMemory returns the highest peak resident size of any of servers in bytes.
func measurePeakMemory(t *testing.T, servers []*localcluster.Node) (peakBytes uint64) {
	for _, server := range servers {
		process, err := procfs.NewProc(server.PID)
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		peakBytes = max(peakBytes, status.VmHWM)
	}
	return peakBytes
}

const (
	// outageDuration exceeds the timeout of a read, so that the requests in flight reach a steady state.
	outageDuration         = 12 * time.Second
	maxServerMemory uint64 = 256 << 20
)

func TestKilledAndPausedMembersLeaveMemoryBounded(t *testing.T) {
	t.Parallel()
	v := startCluster(t, localcluster.Config{}).createSealedVolume()
	v.UploadPhotos(photoCount)
	members := v.listMembers()
	stopReads := v.startReads(members[2])
	affectedPhotos := slices.Concat(v.listLivePhotos(0), v.listLivePhotos(1))
	stopAffectedReads := v.startLoad(requestInterval, func(index int) error {
		return v.CheckHTTPRead(members[2], affectedPhotos[index%len(affectedPhotos)])
	})
	v.Apply(v.Kill, members[0])
	v.Apply(v.Pause, members[1])
	time.Sleep(outageDuration)
	stopReads()
	stopAffectedReads()
	require.Positive(t, v.SumCounter(reconstructionCounter, members[2:]...))
	require.Less(t, measurePeakMemory(t, members[2:]), maxServerMemory)

	v.Apply(v.Resume, members[1])
	v.RestartNodes(members[0])
	v.verifyRecovery()
}

func TestUnreadableVolumeDoesNotStarveReadableOnes(t *testing.T) {
	t.Parallel()
	unreadable := startCluster(t, localcluster.Config{}).createSealedVolume()
	readable := unreadable.createSealedVolume()
	stoppedServers := unreadable.listMembers()[:clustermap.ParityShardCount+1]
	if !slices.ContainsFunc(readable.listNonMembers(), func(server *localcluster.Node) bool { return slices.Contains(stoppedServers, server) }) {
		readable.moveShard(slices.Index(readable.listMembers(), stoppedServers[0]), readable.listNonMembers()[0])
	}
	c, gateway := readable.cluster, unreadable.listMembers()[paritySlot]
	stoppedNodes := slices.Concat(c.Masters(), stoppedServers)
	c.KillNodes(stoppedNodes...)

	checkRead := func(v *volume, index int) error {
		photo := v.photos[index/2%photoCount]
		if index%2 == 0 {
			return c.CheckClientRead(c.Client, photo)
		}
		return c.CheckHTTPRead(gateway, photo)
	}
	var refusedCount atomic.Int64
	stopFailingReads := c.startLoad(requestInterval/4, func(index int) error {
		if err := checkRead(unreadable, index); !errors.Is(err, client.ErrUnavailable) {
			return err
		}
		refusedCount.Add(1)
		return nil
	})
	stopReads := c.startLoad(requestInterval, func(index int) error { return checkRead(readable, index) })
	time.Sleep(outageDuration)
	stopReads()
	stopFailingReads()
	require.Positive(t, refusedCount.Load())
	require.Less(t, measurePeakMemory(t, c.listRunningServers()), maxServerMemory)
	c.RestartNodes(stoppedNodes...)
	c.verifyRecovery()
}

package journalsync

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/test/memnet"
)

func startClusterWithVolumes(t *testing.T, volumeCount int) *testCluster {
	c := startCluster(t, clustermap.ShardCount, newMemoryFS)
	c.addVolumes(volumeCount - 1)
	return c
}

func (c *testCluster) addVolumes(count int) {
	for range count {
		c.commitEpoch(func(p *clustermap.Placement) { p.Volume++ })
		c.waitForSyncedEpoch(c.tables...)
	}
}

func listUnsyncedVolumes(table *Table, timeout time.Duration, excludedServers ...clustermap.ServerID) []clustermap.VolumeID {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return table.ListUnsyncedVolumes(ctx, excludedServers)
}

// The count depends on the ratio of two round trips, and so needs the fake clock.
func TestSyncCheckSharesItsSyncsBetweenVolumes(t *testing.T) {
	const volumeCount = 4 * maxConcurrentSyncChecks
	runSimulatedCluster(t, memnet.New(), func(t *testing.T, c *testCluster) {
		c.addVolumes(volumeCount - 1)
		checked := c.tables[0]
		require.Empty(t, listUnsyncedVolumes(checked, time.Minute))
		require.LessOrEqual(t, testutil.ToFloat64(checked.metrics.barrierWaits), float64(2*maxConcurrentSyncChecks))

		stopServers(c.tables[clustermap.QuorumSize-1:]...)
		require.Len(t, listUnsyncedVolumes(checked, 200*time.Millisecond), volumeCount, "the grants of the previous check do not count")
	})
}

func TestSyncCheckIgnoresTheGrantsOfExcludedServers(t *testing.T) {
	const volumeCount = 4
	c := startClusterWithVolumes(t, volumeCount)
	checked := c.tables[0]
	var excluded []clustermap.ServerID
	for _, table := range c.tables[1:][:clustermap.ParityShardCount] {
		excluded = append(excluded, table.node.ID)
	}
	require.Empty(t, listUnsyncedVolumes(checked, time.Minute, excluded...), "the check queries the 9 remaining peers")

	stopServers(c.tables[clustermap.ShardCount-1])
	require.Len(t, listUnsyncedVolumes(checked, 500*time.Millisecond, excluded...), volumeCount)
	require.Empty(t, listUnsyncedVolumes(checked, time.Minute, excluded[1:]...))
}

func TestSyncCheckListsOnlyTheVolumeThatCannotStoreATombstone(t *testing.T) {
	c := startClusterWithVolumes(t, 2*maxConcurrentSyncChecks)
	checked := c.tables[clustermap.ShardCount-1]
	getFS(checked).SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Write && strings.Contains(path, ".journal") {
			return syscall.ENOSPC
		}
		return nil
	})
	require.NoError(t, c.tables[0].Delete(t.Context(), testVolume, readbarrier.DeleteTarget{ID: testPhoto, RecordSize: 100}))
	require.Equal(t, []clustermap.VolumeID{testVolume}, listUnsyncedVolumes(checked, 2*time.Second))
}

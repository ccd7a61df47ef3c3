package scheduler

import (
	"cmp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestSealOfVolumesThatReserveAllSpaceDoesNotMakeTheClusterFull(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.volumeSize = 30e9
		for range clustermap.ShardCount {
			// The reserves for the first volumes, which take up to 15 GB, leave no headroom.
			c.editServer(c.addServer(""), func(server *fakeServer) {
				server.extraDirectoryCount, server.freeBytes = 23, 2e9
			})
		}
		c.startLeader(nil, true)
		c.waitUntil(5*time.Second, "a writable volume", func() bool { return len(c.listPlacements(clustermap.Writable)) > 0 })
		smallest := slices.MinFunc(c.listPlacements(clustermap.Writable), func(a, b *clustermap.Placement) int { return cmp.Compare(a.SizeLimit, b.SizeLimit) })
		c.startOperation(protocol.Operation{Kind: protocol.OperationSeal, Volumes: []clustermap.VolumeID{smallest.Volume}})
		c.waitUntil(time.Second, "a refused volume", func() bool { return c.getStatus().PoolFailure != "" })
		c.startOperation(protocol.Operation{Kind: protocol.OperationSeal, All: true})
		for range 200 {
			time.Sleep(10 * time.Millisecond)
			require.False(t, c.leader.Load().IsOutOfSpace())
		}
		require.Positive(t, c.getStatus().VolumeCounts.AcceptingUploads)
	})
}

func TestPoolGrowsOnlyAsNewVolumesCatchUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const poolSize = 2*maxCatchingUpCount + 5
		c := newFakeCluster(t)
		c.logCatchUpDelay = 4 * time.Second
		for range serversPerPoolVolume * poolSize {
			c.addServer("")
		}
		c.startLeader(nil, true)
		c.waitUntil(5*time.Second, "a writable volume", func() bool { return len(c.listPlacements(clustermap.Writable)) > 0 })
		time.Sleep(c.logCatchUpDelay / 2)
		for _, expectedCount := range []int{maxCatchingUpCount, 2 * maxCatchingUpCount, poolSize, poolSize} {
			require.Equal(t, expectedCount, len(c.listPlacements(clustermap.Writable)))
			time.Sleep(c.logCatchUpDelay)
		}
	})
}

func TestLogsThatNeverCatchUpDoNotBlockNewVolumes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const poolSize = maxCatchingUpCount + 5
		c := newFakeCluster(t)
		c.logCatchUpDelay = time.Hour
		for range serversPerPoolVolume * poolSize {
			c.addServer("")
		}
		c.startLeader(nil, true)
		time.Sleep(5 * time.Second)
		c.mutex.Lock()
		c.logCatchUpDelay = 0
		c.mutex.Unlock()
		c.waitUntil(10*time.Second, "a pool of further volumes", func() bool { return len(c.listPlacements(clustermap.Writable)) >= poolSize })
	})
}

package saturation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
)

func TestFourPausedMembersFailNoReadAtALongRoundTrip(t *testing.T) {
	const rate = 10
	runConfiguredSimulation(t, clustermap.ShardCount, photoservice.Config{}, func(t *testing.T, c *cluster) {
		c.network.SetLatency(50 * time.Millisecond)
		require.Zero(t, c.runOpenLoop(rate, 4*time.Second).waitForResult().missedCount)
		for _, paused := range c.servers[:clustermap.ParityShardCount] {
			pauseServer(paused)
		}
		measured := c.runOpenLoop(rate, 4*time.Second).waitForResult()
		require.Zero(t, measured.missedCount, measured)
	})
}

func TestLargePhotoIsReconstructedInTimeAtALongRoundTrip(t *testing.T) {
	runConfiguredSimulation(t, clustermap.ShardCount, photoservice.Config{}, func(t *testing.T, c *cluster) {
		photos := c.addPhotos(8 << 20)
		id := photos[slices.IndexFunc(photos, func(id photoid.ID) bool {
			return c.volumes[id.Volume].placement.Members[id.Key.ShardIndex()] == c.servers[0].node.ID
		})]
		c.network.SetLatency(20 * time.Millisecond)
		killServer(c.servers[0])
		c.runOpenLoop(10, 4*time.Second).waitForResult()
		large, _ := c.newPhase(readDeadline)
		c.readPhoto(large, c.readers[0], id)
		require.Less(t, large.waitForResult().p99, readDeadline)
	})
}

func TestUnequalDistancesDoNotSlowRepairs(t *testing.T) {
	const serverCount, rackCount, latency, rate = faultyServerInterval, 5, 45 * time.Millisecond, 20
	skipUnderRaceDetector(t)
	t.Parallel()
	racks := map[string]int{}
	for index := range serverCount {
		racks[fmt.Sprintf("server%d:1", index)] = index % rackCount
	}
	countRepairSteps := func(latencyInRack time.Duration) (stepCount int64) {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, serverCount, 1, photoservice.Config{})
			c.network.SetLinkLatencies(func(sender, receiver string) time.Duration {
				if racks[sender] == racks[receiver] {
					return latencyInRack
				}
				return latency
			})
			// The servers have started without latency, and keep those round trips for up to 2 minutes.
			time.Sleep(2 * time.Minute)
			c.runOpenLoop(rate, 2*time.Second)
			ctx, stopRepairs := context.WithCancel(t.Context())
			defer stopRepairs()
			counter := c.startRepairs(ctx)
			measured := c.runOpenLoop(rate, 4*time.Second)
			stepCount = counter.Load()
			require.Zero(t, measured.waitForResult().missedCount)
			t.Logf("latency of %v in a rack: %d steps, queueing delay %v", latencyInRack, stepCount, c.servers[1].node.Client.Peers.GetQueueingDelay())
		})
		return stepCount
	}
	require.Greater(t, countRepairSteps(0), countRepairSteps(latency)/2)
}

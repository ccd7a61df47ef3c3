package saturation

import (
	"slices"
	"testing"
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

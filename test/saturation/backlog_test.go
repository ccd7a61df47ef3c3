package saturation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
)

func TestBacklogOfAStallFailsNoLaterReadOfABusyCluster(t *testing.T) {
	const rate, stallDuration = 140, 4 * time.Second
	runConfiguredSimulation(t, clustermap.ShardCount, photoservice.Config{}, func(t *testing.T, c *cluster) {
		if healthy := c.runOpenLoop(rate, 2*time.Second).waitForResult(); healthy.missedCount > 0 {
			t.Fatalf("rate %d exceeds the capacity: %v", rate, healthy)
		}
		for _, s := range c.servers {
			s.machine.Stall(stallDuration)
		}
		defer c.runOpenLoop(rate, stallDuration).waitForResult()
		measured := c.runOpenLoop(rate, 2*time.Second).waitForResult()
		t.Log(measured)
		require.Zero(t, measured.missedCount)
	})
}

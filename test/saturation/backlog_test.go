package saturation

import (
	"fmt"
	"testing"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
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
		knownbug.ExpectIntermittentFailure(t, "K11", func() error {
			if measured := c.runOpenLoop(rate, 2*time.Second).waitForResult(); measured.missedCount > 0 {
				return fmt.Errorf("after the stall: %v", measured)
			}
			return nil
		})
	})
}

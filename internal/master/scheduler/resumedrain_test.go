package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// The end of a deferred retirement leaves a drained server with slots and without a drain operation.
func TestDrainedServerWithSlotsIsDrainedAgain(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement, leader := c.listPlacements(clustermap.Sealed)[0], c.leader.Load()
		drained := placement.Members[0]
		_, err := leader.commitBatch(func(current *batch) error {
			leader.registry.SetDraining(drained, true)
			leader.applyServerChanges(current)
			return nil
		})
		require.NoError(t, err)
		c.waitUntil(5*time.Minute, "the drain has finished", func() bool {
			for _, server := range c.getStatus().Servers {
				if server.ID == drained {
					return server.IsDrained
				}
			}
			return false
		})
		require.False(t, c.getPlacement(placement.Volume).HasMember(drained))
	})
}

package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// markDrained leaves servers in the state that a finished drain leaves, without moving their slots.
func (c *fakeCluster) markDrained(servers ...clustermap.ServerID) {
	leader := c.leader.Load()
	_, err := leader.commitBatch(func(current *batch) error {
		for _, server := range servers {
			leader.registry.SetDraining(server, true)
		}
		leader.applyServerChanges(current)
		return nil
	})
	require.NoError(c.t, err)
}

// The adoption of a volume can leave a drained server with slots and without a drain operation.
func TestDrainedServerWithSlotsIsDrainedAgain(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Sealed)[0]
		drained := placement.Members[0]
		c.markDrained(drained)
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

func TestChangesOfOtherServersDoNotPostponeAResumedDrain(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		drained := c.listPlacements(clustermap.Sealed)[0].Members[0]
		c.markDrained(drained)
		for range 4 {
			c.addServer("")
			time.Sleep(rebalanceInterval / 2)
		}
		require.Zero(t, c.leader.Load().state.GetLoad(drained))
	})
}

func TestFailedResumedDrainIsRepeatedAfterAnInterval(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		// 13 other servers cannot hold a volume.
		drained := c.listPlacements(clustermap.Sealed)[0].Members[:7]
		c.markDrained(drained...)
		time.Sleep(3 * drainRetryInterval)
		operations := c.leader.Load().state.ListOperations(func(operation *masterstate.Operation) bool {
			return operation.Kind == protocol.OperationDrain
		})
		require.Greater(t, len(operations), len(drained))
		require.LessOrEqual(t, len(operations), 4*len(drained))
	})
}

func TestDrainOutlastsARestartOfItsOnlyTarget(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, targets := newClusterWithASealedVolume(t, clustermap.ShardCount+1)
		placement, target := c.listPlacements(clustermap.Sealed)[0], targets[0]
		c.killServers(target)
		id := c.startOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: placement.Members[0].String()})
		time.Sleep(25 * time.Second)
		c.restartServers(target)
		require.Empty(t, c.waitForOperation(id).Failure)
	})
}

package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/placement"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func (c *fakeCluster) tryDrain(name string) error {
	_, err := c.leader.Load().StartOperation(c.t.Context(), &protocol.Operation{ID: clustermap.NewRandomID[uint64](), Kind: protocol.OperationDrain, Server: name})
	return err
}

func TestDrainIsRefusedWithoutSpaceForItsShards(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		drained := c.listPlacements(clustermap.Sealed)[0].Members[0]
		for id := range clustermap.ServerID(20) {
			c.editServer(id+1, func(server *fakeServer) { server.freeBytes = placement.MinFreeBytes + 1 })
		}
		time.Sleep(3 * time.Second)
		require.ErrorIs(t, c.tryDrain(drained.String()), errcode.OutOfSpace)
		require.False(t, c.getServerStatus(drained).IsDraining)
		c.addServers(1)
		c.drainServers(drained)
	})
}

func TestRefusalOfAReusedAddressSaysWhetherTheOldServerNeedsADrain(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		replaced := c.listPlacements(clustermap.Sealed)[0].Members[0]
		address := c.getServerStatus(replaced).Address
		c.killServers(replaced)
		c.addServer(address)
		time.Sleep(time.Millisecond)
		require.NotContains(t, c.tryDrain(address).Error(), "needs no drain")
		c.waitUntil(time.Minute, "the repair", func() bool { return !c.isServerListed(replaced) })
		require.ErrorContains(t, c.tryDrain(address), replaced.String()+" (not live), which holds nothing and needs no drain")
	})
}

func TestSpellingsOfARackAreOneRack(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		for id := range clustermap.ServerID(20) {
			c.editServer(id+1, func(server *fakeServer) {
				server.entry.Rack = fmt.Sprint([]string{"row", "ROW"}[id%4/2], uint64(id%2))
				server.entry.Version++
			})
		}
		time.Sleep(3 * time.Second)
		racks := c.getStatus().Racks
		require.False(t, racks.IsToleranceAttainable)
		require.Positive(t, racks.DependentVolumeCount)
	})
}

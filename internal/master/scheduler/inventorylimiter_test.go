package scheduler

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestServersQueueForTheirInventoriesWithoutExpiring(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		const roundCount = 2 * registry.HeartbeatTimeout / inventoryTimeout
		leader, startTime := c.leader.Load(), time.Now()
		var calls sync.WaitGroup
		// None of these servers sends its inventory, so each holds its slot until inventoryTimeout.
		for index := range clustermap.ServerID(roundCount * maxRequestedInventoryCount) {
			calls.Go(func() {
				entry := clustermap.Server{ID: 1000 + index, Address: index.String()}
				response, err := leader.HandleHeartbeat(t.Context(), &protocol.HeartbeatRequest{Server: entry, Cluster: leader.state.Cluster(), BootID: 1, Sequence: 2, BaseSequence: 1})
				assert.True(t, err == nil && response.NeedsInventory, "error: %v", err)
			})
		}
		calls.Wait()
		require.Equal(t, (roundCount-1)*inventoryTimeout, time.Since(startTime))
		require.False(t, slices.ContainsFunc(leader.state.ListServers(), func(server masterstate.Server) bool { return !server.DownTime.IsZero() }))
	})
}

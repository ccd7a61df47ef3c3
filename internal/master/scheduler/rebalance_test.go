package scheduler

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// newClusterWithASealedVolume returns the servers that are not members of that volume too.
func newClusterWithASealedVolume(t *testing.T, serverCount int) (*fakeCluster, []clustermap.ServerID) {
	c := newFakeCluster(t)
	c.startLeader(nil, true)
	var servers []clustermap.ServerID
	for range serverCount {
		servers = append(servers, c.addServer(""))
	}
	c.waitUntil(5*time.Second, "a writable volume", func() bool { return c.getStatus().VolumeCounts.AcceptingUploads > 0 })
	c.requireOperation(protocol.Operation{Kind: protocol.OperationSeal, All: true})
	c.waitUntilClean(time.Second)
	return c, slices.DeleteFunc(servers, c.listPlacements(clustermap.Sealed)[0].HasMember)
}

func TestRebalanceOutlastsARestartOfItsOnlyTarget(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, targets := newClusterWithASealedVolume(t, clustermap.ShardCount+1)
		c.killServers(targets...)
		id := c.startOperation(protocol.Operation{Kind: protocol.OperationRebalance, Fraction: 0.5})
		time.Sleep(25 * time.Second)
		c.restartServers(targets...)
		require.Empty(t, c.waitForOperation(id).Failure)
	})
}

func TestRebalanceOfAFractionIsRefusedWithoutASpareServer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, _ := newClusterWithASealedVolume(t, clustermap.ShardCount)
		_, err := c.leader.Load().StartOperation(t.Context(), &protocol.Operation{ID: 1, Kind: protocol.OperationRebalance, Fraction: 0.5})
		require.ErrorContains(t, err, "the cluster has 14 servers")
	})
}

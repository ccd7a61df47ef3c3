package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func (c *fakeCluster) getServerStatus(id clustermap.ServerID) protocol.ServerStatus {
	servers := c.getStatus().Servers
	index := slices.IndexFunc(servers, func(server protocol.ServerStatus) bool { return server.ID == id })
	require.GreaterOrEqual(c.t, index, 0, "the status omits server %s", id)
	return servers[index]
}

func TestFileCountsOfADeadServerFollowThePlacements(t *testing.T) {
	for name, replaceLeader := range map[string]func(*fakeCluster){
		"same leader": func(*fakeCluster) {},
		"next leader": func(c *fakeCluster) { c.startLeader(c.stopLeader(), false) },
		"lost log": func(c *fakeCluster) {
			c.stopLeader()
			c.startLeader(nil, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
				dead := c.listPlacements(clustermap.Sealed)[0].Members[0]
				expected := c.getServerStatus(dead)
				require.Positive(t, expected.ShardCount)
				c.killServers(dead)
				replaceLeader(c)
				time.Sleep(10 * time.Second)
				status := c.getServerStatus(dead)
				assert.Equal(t, protocol.FaultDown, status.Fault)
				assert.Equal(t, expected.ShardCount, status.ShardCount)
				assert.Equal(t, expected.ReplicaCount, status.ReplicaCount)

				c.waitUntilClean(2 * c.config.RepairDelay)
				for _, server := range c.getStatus().Servers {
					assert.True(t, server.IsLive || server.ShardCount+server.ReplicaCount == 0 && server.StoredBytes == 0, "%+v", server)
				}
			})
		})
	}
}

func TestCheckStopCountsOnlyServersThatAPeerReaches(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Sealed)[0]
		for _, member := range placement.Members[:clustermap.ParityShardCount] {
			c.editServer(member, func(server *fakeServer) { server.refusesConnections = true })
		}
		response, err := c.leader.Load().CheckStop(t.Context(), &protocol.CheckStopRequest{Servers: []string{placement.Members[13].String()}})
		require.NoError(t, err)
		assert.Contains(t, response.UnreadableVolumes, placement.Volume)
	})
}

func TestDrainFailsForAStoppedServerThatMayHoldTheLastLog(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Writable)[0]
		for _, member := range placement.Members {
			c.editVolume(member, placement.Volume, func(volume *fakeVolume) { volume.HasUploadMark = true })
		}
		c.killServers(placement.Replicas...)
		c.waitUntil(3*c.config.RepairDelay, "the replacement of the replicas' slots", func() bool {
			return !slices.ContainsFunc(placement.Replicas, c.getPlacement(placement.Volume).HasMember)
		})
		// The next leader has no report of the stopped servers.
		c.startLeader(c.stopLeader(), false)
		time.Sleep(10 * time.Second)
		drained := placement.Replicas[0]
		operation := c.startOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: drained.String()})
		assert.False(t, c.getServerStatus(drained).IsDrained)
		assert.Contains(t, c.waitForOperation(operation).Failure, "no replica is live")
		assert.Positive(t, c.getServerStatus(drained).ReplicaCount)

		// An empty server on its address does not hide it either.
		c.addServer(c.getServerStatus(drained).Address)
		time.Sleep(10 * time.Second)
		assert.Equal(t, protocol.FaultDown, c.getServerStatus(drained).Fault)

		c.restartServers(placement.Replicas[1])
		c.waitUntil(time.Minute, "the seal", func() bool { return c.getPlacement(placement.Volume).State == clustermap.Sealed })
		c.requireOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: drained.String()})
	})
}

func TestDrainOfADeadReplicaEndsWhileAnotherMemberIsDown(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Writable)[0]
		other := placement.Members[slices.IndexFunc(placement.Members[:], func(member clustermap.ServerID) bool { return !placement.HasReplica(member) })]
		c.killServers(placement.Replicas[0], other)
		time.Sleep(10 * time.Second)
		c.requireOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: placement.Replicas[0].String()})
	})
}

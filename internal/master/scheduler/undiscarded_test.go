package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/permit"
)

func TestFilesThatReturnToARetiredVolumeStayNeeded(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		t.Run(fmt.Sprintf("changesLeader=%t", changesLeader), func(t *testing.T) {
			runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
				placement := c.listPlacements(clustermap.Writable)[0]
				volumes, replica := []clustermap.VolumeID{placement.Volume}, placement.Replicas[0]
				others := slices.DeleteFunc(slices.Clone(placement.Members[:]), placement.HasReplica)
				witness := others[0]
				c.editVolume(replica, placement.Volume, func(volume *fakeVolume) { volume.Replica.NeedleCount = 1 })
				entries := c.stopLeader()
				lost := slices.Concat(placement.Replicas, others[:2])
				c.killServers(lost...)
				c.startLeader(entries, false)
				for range lost {
					c.addServer("")
				}
				time.Sleep(2 * permit.MaxDuration)
				retire := protocol.Operation{Kind: protocol.OperationRetire, Volumes: volumes, IsForced: true}
				c.requireOperation(retire)

				c.restartServers(replica, witness)
				time.Sleep(10 * time.Second)
				isStopRefused := func(server clustermap.ServerID) bool {
					response, err := c.leader.Load().CheckStop(t.Context(), &protocol.CheckStopRequest{Servers: []string{server.String()}})
					require.NoError(t, err)
					return slices.Contains(response.UnreadableVolumes, placement.Volume)
				}
				assert.True(t, isStopRefused(replica), "it has the only log")
				assert.True(t, isStopRefused(witness), "it has a journal")
				assert.False(t, isStopRefused(findNonMember(placement)))

				c.killServers(replica, witness)
				if changesLeader {
					c.startLeader(c.stopLeader(), false)
				}
				time.Sleep(time.Minute)
				getDrainFailure := func(server clustermap.ServerID) string {
					return c.waitForOperation(c.startOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: server.String()})).Failure
				}
				for _, server := range []clustermap.ServerID{replica, witness} {
					assert.Contains(t, getDrainFailure(server), "no operator has given up")
					assert.True(t, c.isServerListed(server))
				}

				c.requireOperation(retire)
				assert.False(t, isStopRefused(replica))
				assert.Empty(t, getDrainFailure(replica))
			})
		})
	}
}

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
)

func (c *fakeCluster) isServerListed(id clustermap.ServerID) bool {
	return slices.ContainsFunc(c.getStatus().Servers, func(server protocol.ServerStatus) bool { return server.ID == id })
}

// stopAndReplaceMember stops a member of placement, and waits until it has no slot.
func (c *fakeCluster) stopAndReplaceMember(placement *clustermap.Placement) clustermap.ServerID {
	stopped := placement.Members[0]
	c.killServers(stopped)
	time.Sleep(2 * c.config.RepairDelay)
	require.False(c.t, c.getPlacement(placement.Volume).HasMember(stopped))
	return stopped
}

func (c *fakeCluster) retainEarlierGeneration(volume clustermap.VolumeID) {
	placement := c.getPlacement(volume)
	for _, member := range placement.Members {
		c.editVolume(member, volume, func(volume *fakeVolume) {
			volume.HasUploadMark, volume.Shards[0].IsIncomplete = true, true
			volume.Shards[0].RetainedGenerations = []clustermap.Generation{placement.Generation - 1}
		})
	}
	time.Sleep(2 * time.Second)
}

func TestStoppedHolderOfARetainedShardIsDrainedOnlyAfterAnAcknowledgement(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		t.Run(fmt.Sprintf("changesLeader=%t", changesLeader), func(t *testing.T) {
			runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
				placement := c.listPlacements(clustermap.Sealed)[0]
				stopped := c.stopAndReplaceMember(placement)
				c.retainEarlierGeneration(placement.Volume)
				if changesLeader {
					c.startLeader(c.stopLeader(), false)
					time.Sleep(10 * time.Second)
				}
				drain := protocol.Operation{Kind: protocol.OperationDrain, Server: stopped.String()}
				operation := c.startOperation(drain)
				require.True(t, c.isServerListed(stopped), "during the drain")
				assert.Contains(t, c.waitForOperation(operation).Failure, "may hold a shard")

				c.addServer(c.getServerStatus(stopped).Address)
				time.Sleep(10 * time.Second)
				require.True(t, c.isServerListed(stopped), "after an empty server has taken its address")

				c.requireOperation(protocol.Operation{Kind: protocol.OperationAcknowledge, Volumes: []clustermap.VolumeID{placement.Volume}})
				c.requireOperation(drain)
				assert.False(t, c.isServerListed(stopped))
			})
		})
	}
}

func TestStoppedFormerMemberIsNotDrainedWhileTooFewShardsAreIntact(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Sealed)[0]
		stopped := c.stopAndReplaceMember(placement)
		// A leader would see the members stop one by one, and a fake rebuild needs no source.
		members, entries := c.getPlacement(placement.Volume).Members, c.stopLeader()
		c.killServers(members[:clustermap.ParityShardCount+1]...)
		c.startLeader(entries, false)
		time.Sleep(10 * time.Second)
		operation := c.startOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: stopped.String()})
		assert.NotEmpty(t, c.waitForOperation(operation).Failure)
		assert.True(t, c.isServerListed(stopped))
	})
}

func TestLaterLossDoesNotRelistADrainedServer(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		placement := c.listPlacements(clustermap.Sealed)[0]
		stopped := c.stopAndReplaceMember(placement)
		c.requireOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: stopped.String()})
		c.retainEarlierGeneration(placement.Volume)
		assert.False(t, c.isServerListed(stopped))
	})
}

func TestMembersOfAVolumeThatAnEarlierReleaseHasFencedStayNeeded(t *testing.T) {
	for _, state := range []clustermap.State{clustermap.Salvaging, clustermap.Salvaged} {
		t.Run(state.String(), func(t *testing.T) {
			runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
				leader, placement := c.leader.Load(), c.listPlacements(clustermap.Sealed)[0]
				_, err := leader.commitBatch(func(current *batch) error {
					record := *leader.state.GetRecord(placement.Volume)
					record.Placement = new(*record.Placement)
					record.Placement.Epoch.Counter++
					record.Placement.State, current.records[placement.Volume] = state, &record
					return nil
				})
				require.NoError(t, err)
				member := placement.Members[0]
				response, err := leader.CheckStop(t.Context(), &protocol.CheckStopRequest{Servers: []string{member.String()}})
				require.NoError(t, err)
				assert.Contains(t, response.UnreadableVolumes, placement.Volume)

				c.killServers(member)
				c.startLeader(c.stopLeader(), false)
				time.Sleep(10 * time.Second)
				failure := c.waitForOperation(c.startOperation(protocol.Operation{Kind: protocol.OperationDrain, Server: member.String()})).Failure
				assert.Contains(t, failure, "the volume is "+state.String())
			})
		})
	}
}

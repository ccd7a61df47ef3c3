package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/tolerance"
)

func (c *fakeCluster) editAllServers(edit func(*fakeServer)) {
	for _, server := range c.getStatus().Servers {
		c.editServer(server.ID, edit)
	}
	time.Sleep(2 * protocol.HeartbeatInterval)
}

// relabelRacks divides 20 servers into 4 other racks.
func (c *fakeCluster) relabelRacks(freeBytes int64) {
	c.editAllServers(func(server *fakeServer) {
		server.entry.Rack, server.freeBytes = fmt.Sprint("row", uint64(server.entry.ID-1)/5), freeBytes
		server.entry.Version++
	})
	require.Equal(c.t, protocol.Degraded, tolerance.JudgeCluster(c.getStatus()).Health)
}

// requireRackTolerance checks the placements at the first healthy verdict, and again once no slot is moving.
func (c *fakeCluster) requireRackTolerance() {
	c.t.Helper()
	c.waitUntil(3*time.Minute, "healthy verdict", func() bool { return tolerance.JudgeCluster(c.getStatus()).Health == protocol.Healthy })
	c.checkRackSpread()
	c.waitUntil(protocol.HeartbeatInterval, "end of the moves", func() bool { return !c.checkRackSpread() })
}

// checkRackSpread counts the slots and logs that the failure of each rack would lose. A slot whose
// move target serves in another rack survives it, and hasMovingSlot reports whether any volume depends on that.
func (c *fakeCluster) checkRackSpread() (hasMovingSlot bool) {
	racks := map[clustermap.ServerID]string{}
	for _, server := range c.getStatus().Servers {
		racks[server.ID] = server.Rack
	}
	countInRack := func(rack string, servers []clustermap.ServerID) int {
		return len(slices.DeleteFunc(slices.Clone(servers), func(server clustermap.ServerID) bool { return racks[server] != rack }))
	}
	for _, placement := range append(c.listPlacements(clustermap.Sealed), c.listPlacements(clustermap.Writable)...) {
		for _, member := range placement.Members {
			rack := racks[member]
			slotCount := countInRack(rack, placement.Members[:])
			isLeavingRack := c.isMoveTargetServing(placement) && racks[placement.Members[placement.MoveSlot]] == rack && racks[placement.MoveTarget] != rack
			if slotCount > clustermap.ParityShardCount && isLeavingRack {
				slotCount, hasMovingSlot = slotCount-1, true
			}
			require.LessOrEqual(c.t, slotCount, clustermap.ParityShardCount, "slots of rack %s in %+v", rack, placement)
			if placement.State == clustermap.Writable {
				require.Less(c.t, countInRack(rack, placement.Replicas), clustermap.ReplicaCount, "logs of rack %s in %+v", rack, placement)
			}
		}
	}
	return hasMovingSlot
}

// isMoveTargetServing reports whether placement has a move target with a full sync and, after the seal, the intact shard of its slot.
func (c *fakeCluster) isMoveTargetServing(placement *clustermap.Placement) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if placement.MoveTarget == 0 {
		return false
	}
	volume := c.servers[placement.MoveTarget].volumes[placement.Volume]
	return volume != nil && volume.SyncedEpoch != (clustermap.Epoch{}) &&
		(placement.State != clustermap.Sealed || slices.ContainsFunc(volume.Shards, func(shard protocol.ShardReport) bool {
			return shard.Generation == placement.Generation && shard.ShardIndex == int(placement.MoveSlot) && !shard.IsCorrupt
		}))
}

func TestVolumesFromTheOutageOfARackAreSpreadAfterItsReturn(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		rack := []clustermap.ServerID{4, 8, 12, 16, 20}
		c.killServers(rack...)
		time.Sleep(10 * time.Second)
		c.restartServers(rack...)
		time.Sleep(5 * time.Second)
		status := c.getStatus()
		require.Positive(t, status.Racks.DependentVolumeCount)
		require.Equal(t, protocol.Degraded, tolerance.JudgeCluster(status).Health)
		c.requireRackTolerance()
	})
}

func TestNewRackLabelsAreFollowedOnNearlyFullDisks(t *testing.T) {
	runWithSealedVolumes(t, func(_ *testing.T, c *fakeCluster) {
		c.relabelRacks(1 << 40 / 10)
		c.requireRackTolerance()
	})
}

func TestRebalanceWithoutSpaceFailsWithTheReasonOfTheStatus(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		c.relabelRacks(1)
		failure := c.waitForOperation(c.startOperation(protocol.Operation{Kind: protocol.OperationRebalance})).Failure
		require.Contains(t, failure, "with space")
		require.Equal(t, failure, c.getStatus().Racks.Reason)
		require.Equal(t, failure, c.getStatus().FailedOperations[0].Failure)

		c.editAllServers(func(server *fakeServer) { server.freeBytes = 0 })
		c.requireRackTolerance()
		require.Empty(t, c.getStatus().FailedOperations)
	})
}

func TestTooFewRacksAreReportedAndAreNoFault(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		c.editAllServers(func(server *fakeServer) {
			server.entry.Rack = fmt.Sprint(uint64(server.entry.ID) % 3)
			server.entry.Version++
		})
		status := c.getStatus()
		require.Equal(t, protocol.Healthy, tolerance.JudgeCluster(status).Health)
		require.Equal(t, 20, status.Racks.DependentVolumeCount)
		require.Contains(t, status.Racks.Reason, "only 12 of a volume's 14 slots")
	})
}

func TestServerThatKeepsRestartingDoesNotPostponeTheRackTolerance(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		c.relabelRacks(1 << 39)
		for range 12 {
			c.killServers(1)
			time.Sleep(5 * time.Second)
			c.restartServers(1)
			time.Sleep(rebalanceInterval / 2)
		}
		require.Zero(t, c.getStatus().Racks.DependentVolumeCount)
	})
}

func TestNoSlotMovesWhileTheRackLabelsAreChanging(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		copyCount := c.countJobs(protocol.JobCopy)
		for id := clustermap.ServerID(1); id <= 20; id++ {
			c.editServer(id, func(server *fakeServer) {
				server.entry.Rack = fmt.Sprint("rack", uint64(id-1)/5)
				server.entry.Version++
			})
			time.Sleep(rebalanceInterval / 2)
		}
		require.Equal(t, copyCount, c.countJobs(protocol.JobCopy))
		c.requireRackTolerance()
	})
}

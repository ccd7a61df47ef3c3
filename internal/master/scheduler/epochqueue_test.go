package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func (c *fakeCluster) countMoveTargets() (count int) {
	for _, placement := range c.listPlacements(clustermap.Sealed) {
		if placement.MoveTarget != 0 {
			count++
		}
	}
	return count
}

func (c *fakeCluster) countMovesByServer() map[clustermap.ServerID]int {
	counts := map[clustermap.ServerID]int{}
	for _, placement := range c.listPlacements(clustermap.Sealed) {
		for _, server := range placement.Holders() {
			if placement.MoveTarget != 0 {
				counts[server]++
			}
		}
	}
	return counts
}

func (c *fakeCluster) setBarrierDelay(delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.barrierDelay = delay
}

// runWithQueuedMoves runs test while the syncs of the first moves of operation are late.
func runWithQueuedMoves(t *testing.T, barrierDelay time.Duration, test func(t *testing.T, c *fakeCluster, operation uint64)) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		for len(c.listPlacements(clustermap.Sealed)) < 6*maxEpochBacklog {
			c.requireOperation(protocol.Operation{Kind: protocol.OperationSeal, All: true})
		}
		c.waitUntilClean(time.Minute)
		c.setBarrierDelay(barrierDelay)
		operation := c.startOperation(protocol.Operation{Kind: protocol.OperationRebalance, Fraction: 0.2})
		time.Sleep(time.Second)
		test(t, c, operation)
	})
}

func TestLeaderIssuesOnlyTheEpochsThatServersAbsorbAndSealsFirst(t *testing.T) {
	runWithQueuedMoves(t, 1500*time.Millisecond, func(t *testing.T, c *fakeCluster, operation uint64) {
		require.GreaterOrEqual(t, c.countMoveTargets(), maxEpochBacklog)
		require.LessOrEqual(t, c.countMoveTargets(), 2*maxEpochBacklog)

		c.startOperation(protocol.Operation{Kind: protocol.OperationSeal, All: true})
		time.Sleep(100 * time.Millisecond)
		// The placements are random, so a few volumes have a quorum outside the servers that the moves occupy.
		moveCounts := c.countMovesByServer()
		for _, placement := range c.listPlacements(clustermap.Sealing) {
			unloadedMembers := slices.DeleteFunc(slices.Clone(placement.Members[:]), func(server clustermap.ServerID) bool { return moveCounts[server] >= maxEpochBacklog })
			require.GreaterOrEqual(t, len(unloadedMembers), clustermap.QuorumSize, "volume %s was frozen without an unloaded quorum", placement.Volume)
		}
		time.Sleep(time.Second)
		require.GreaterOrEqual(t, len(c.listPlacements(clustermap.Sealing)), maxEpochBacklog-1, "the freezes must pass the queued moves")
		require.Empty(t, c.waitForOperation(operation).Failure)
		c.waitUntilClean(time.Minute)
	})
}

func TestVolumesWithoutASyncDoNotBlockTheOthers(t *testing.T) {
	runWithQueuedMoves(t, 20*time.Second, func(t *testing.T, c *fakeCluster, _ uint64) {
		time.Sleep(2 * c.config.LeaseDuration)
		require.Greater(t, c.countMoveTargets(), 2*maxEpochBacklog)
	})
}

// addBacklog stands for count epochs of other volumes that servers do not absorb.
func (c *fakeCluster) addBacklog(count int, servers ...clustermap.ServerID) {
	leader := c.leader.Load()
	leader.mutex.Lock()
	defer leader.mutex.Unlock()
	for _, server := range servers {
		leader.epochs.backlogs[server] += count
	}
}

func TestWaitingEpochReservesOnlyItsBusyMembers(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		moved := c.listPlacements(clustermap.Sealed)[0]
		var waiting *clustermap.Placement
		// Of 20 servers, any two volumes share at least 8.
		var shared, others []clustermap.ServerID
		for _, waiting = range c.listPlacements(clustermap.Writable) {
			shared = slices.DeleteFunc(slices.Clone(waiting.Members[:]), func(server clustermap.ServerID) bool { return !moved.HasMember(server) })
			if others = slices.DeleteFunc(slices.Clone(waiting.Members[:]), moved.HasMember); len(others) > 0 {
				break
			}
		}
		// The waiting volume lacks an unloaded quorum for good, and the moved one has exactly that.
		stalledServers := slices.Concat(others[:1], shared[:clustermap.ParityShardCount])
		c.addBacklog(maxEpochBacklog, stalledServers...)
		c.startOperation(protocol.Operation{Kind: protocol.OperationSeal, Volumes: []clustermap.VolumeID{waiting.Volume}})
		time.Sleep(time.Second)

		busyServer, slot := shared[clustermap.ParityShardCount], slices.Index(moved.Members[:], shared[len(shared)-1])
		c.addBacklog(1, busyServer)
		operation := c.startOperation(newMove(moved, slot, findNonMember(moved)))
		time.Sleep(time.Minute)
		require.Equal(t, moved.Epoch, c.getPlacement(moved.Volume).Epoch, "the move has used a busy member of the waiting freeze")

		c.addBacklog(-1, busyServer)
		time.Sleep(time.Minute)
		require.True(t, c.getPlacement(moved.Volume).Epoch.IsAfter(moved.Epoch), "the waiting freeze has blocked its idle members")
		require.Equal(t, clustermap.Writable, c.getPlacement(waiting.Volume).State)

		c.addBacklog(-maxEpochBacklog, stalledServers...)
		require.Empty(t, c.waitForOperation(operation).Failure)
	})
}

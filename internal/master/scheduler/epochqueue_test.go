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

func (c *fakeCluster) setLeaseDelay(delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leaseDelay = delay
}

// runWithQueuedMoves runs test while the leases of the first moves of operation are late.
func runWithQueuedMoves(t *testing.T, leaseDelay time.Duration, test func(t *testing.T, c *fakeCluster, operation uint64)) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		for len(c.listPlacements(clustermap.Sealed)) < 6*maxEpochBacklog {
			c.requireOperation(protocol.Operation{Kind: protocol.OperationSeal, All: true})
		}
		c.waitUntilClean(time.Minute)
		c.setLeaseDelay(leaseDelay)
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
			promptMembers := slices.DeleteFunc(slices.Clone(placement.Members[:]), func(server clustermap.ServerID) bool { return moveCounts[server] >= maxEpochBacklog })
			require.GreaterOrEqual(t, len(promptMembers), clustermap.QuorumSize, "volume %s was frozen without a prompt quorum", placement.Volume)
		}
		time.Sleep(time.Second)
		require.GreaterOrEqual(t, len(c.listPlacements(clustermap.Sealing)), maxEpochBacklog-1, "the freezes must pass the queued moves")
		require.Empty(t, c.waitForOperation(operation).Failure)
		c.waitUntilClean(time.Minute)
	})
}

func TestVolumesWithoutALeaseDoNotBlockTheOthers(t *testing.T) {
	runWithQueuedMoves(t, 20*time.Second, func(t *testing.T, c *fakeCluster, _ uint64) {
		time.Sleep(2 * c.config.LeaseDuration)
		require.Greater(t, c.countMoveTargets(), 2*maxEpochBacklog)
	})
}

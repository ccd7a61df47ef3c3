package readbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	peerCount         = clustermap.ShardCount - 1
	epochPollInterval = peerCount * deferredPollInterval
)

// newBusyCluster returns members of volumeCount volumes that have used up their burst of deferred polls.
func newBusyCluster(t *testing.T, volumeCount int) *testCluster {
	c := newCluster(t)
	for range volumeCount - 1 {
		c.commitEpoch(func(p *clustermap.Placement) { p.Volume++ })
	}
	c.deliverPolls()
	for _, server := range c.servers {
		server.deferredPollTime = c.now
	}
	c.pollCount, c.digestPollCount = 0, 0
	return c
}

// pushEpoch gives the next epoch of volume to servers, as the leader does.
func (c *testCluster) pushEpoch(volume clustermap.VolumeID, servers []*testServer) {
	c.placement = new(*servers[0].GetStatus(volume).Placement)
	c.placement.Epoch.Counter++
	for _, server := range servers {
		server.persistUpdate(volume, buildRoute(c.placement), nil)
	}
}

func TestEpochsOfBusyMembersShareTheirPolls(t *testing.T) {
	const volumeCount, epochGap = 20, 5 * time.Millisecond
	c := newBusyCluster(t, volumeCount)
	members := c.servers[:spareIndex]
	for volume := testVolume; volume <= volumeCount; volume++ {
		c.pushEpoch(volume, members)
		c.now += epochGap
		c.deliverPolls()
	}
	c.now += epochPollInterval
	c.deliverPolls()
	require.LessOrEqual(t, c.pollCount, int(volumeCount*epochGap/minEpochPollInterval)*clustermap.ShardCount*peerCount)
	require.Equal(t, c.pollCount, c.digestPollCount)
	for volume := testVolume; volume <= volumeCount; volume++ {
		c.placement = members[0].GetStatus(volume).Placement
		c.requireSyncedEpoch(members)
	}
}

func TestEpochThatReachesAllMembersCostsOneDigestPollPerPair(t *testing.T) {
	c := newCluster(t)
	c.pollCount, c.digestPollCount = 0, 0
	c.pushEpoch(testVolume, c.servers[:spareIndex])
	c.now += minEpochPollInterval
	c.deliverPolls()
	c.requireSyncedEpoch(c.servers[:spareIndex])
	c.advanceTime(2 * settlingPollInterval)
	require.Equal(t, clustermap.ShardCount*peerCount, c.digestPollCount)
	require.Equal(t, c.digestPollCount, c.pollCount)
}

func TestWaitingReadDoesNotWaitForAnEpochPoll(t *testing.T) {
	c := newBusyCluster(t, 1)
	c.pushEpoch(testVolume, c.servers[:1])
	read := c.servers[0].StartRead(testVolume, ReadQuorum, c.now)
	c.deliverPolls()
	require.Equal(t, Allowed, c.servers[0].CheckRead(read))
}

func TestBusyMemberDeliversAnEpochThatTheLeaderDidNot(t *testing.T) {
	c := newBusyCluster(t, 1)
	c.pushEpoch(testVolume, c.servers[:1])
	c.advanceTime(2 * (epochPollInterval + timeStep))
	c.requireSyncedEpoch(c.servers[:spareIndex])
}

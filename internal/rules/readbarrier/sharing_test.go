package readbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	peerCount         = clustermap.ShardCount - 1
	epochPollInterval = peerCount * renewalIntervalPerPeer
)

// newBusyCluster returns members that renew the leases of volumeCount volumes.
func newBusyCluster(t *testing.T, volumeCount int) *testCluster {
	c := newCluster(t)
	for range volumeCount - 1 {
		c.commitEpoch(func(p *clustermap.Placement) { p.Volume++ })
	}
	c.deliverPolls()
	for _, server := range c.servers[:spareIndex] {
		require.True(t, c.hasLease(server))
	}
	// Only the renewals, which no read has used yet, now give a lease.
	c.advanceTime(3*minRenewalInterval + timeStep)
	c.pollCount = 0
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
	require.LessOrEqual(t, c.pollCount, 2*clustermap.ShardCount*peerCount)
	for volume := testVolume; volume <= volumeCount; volume++ {
		c.placement = members[0].GetStatus(volume).Placement
		c.requireSyncedEpoch(members)
	}
}

func TestLeaseOfTheRenewalsCoversTheWaitForAnEpochPoll(t *testing.T) {
	c := newBusyCluster(t, 1)
	c.pushEpoch(testVolume, c.servers[:spareIndex])
	require.True(t, c.hasLease(c.servers[0]))
	c.deliverPolls()
	require.Zero(t, c.pollCount)
	require.True(t, c.canRead(c.servers[0]))
}

func TestWaitingReadDoesNotWaitForAnEpochPoll(t *testing.T) {
	c := newBusyCluster(t, 1)
	c.pushEpoch(testVolume, c.servers[:1])
	read, _ := c.servers[0].StartRead(testVolume, c.now)
	c.deliverPolls()
	require.Equal(t, Allowed, c.servers[0].CheckRead(read))
}

func TestBusyMemberDeliversAnEpochThatTheLeaderDidNot(t *testing.T) {
	c := newBusyCluster(t, 1)
	c.pushEpoch(testVolume, c.servers[:1])
	c.advanceTime(2 * (epochPollInterval + timeStep))
	c.requireSyncedEpoch(c.servers[:spareIndex])
}

func TestOverlappingReadsPollOneQuorum(t *testing.T) {
	c := newBusyCluster(t, 1)
	server := c.servers[0]
	server.StartRead(testVolume, c.now)
	inFlight := c.sendPolls(server)
	second, _ := server.StartRead(testVolume, c.now)
	deliverResults(inFlight)
	c.deliverPolls()
	require.Equal(t, Allowed, server.CheckRead(second))
	require.Equal(t, 2*(clustermap.QuorumSize-1), c.pollCount)
}

func TestReadsThatArriveDuringASyncShareTheNext(t *testing.T) {
	c := newBusyCluster(t, 2)
	server := c.servers[0]
	server.StartRead(testVolume, c.now)
	inFlight := c.sendPolls(server)
	var reads []Read
	for _, deliver := range inFlight {
		read, _ := server.StartRead(testVolume+1, c.now)
		reads = append(reads, read)
		c.deliverPolls()
		deliver()
	}
	c.deliverPolls()
	for _, read := range reads {
		require.Equal(t, Allowed, server.CheckRead(read))
	}
	require.Equal(t, 2*(clustermap.QuorumSize-1), c.pollCount)
}

func TestQueuedReadBypassesALateSync(t *testing.T) {
	c := newBusyCluster(t, 2)
	server := c.servers[0]
	server.StartRead(testVolume, c.now)
	deliverResults(c.sendPolls(server)[1:])
	read, _ := server.StartRead(testVolume+1, c.now)
	c.now += WidenDelay
	server.WidenSync(read)
	c.deliverPolls()
	require.Equal(t, Allowed, server.CheckRead(read))
}

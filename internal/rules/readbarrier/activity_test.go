package readbarrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestServerWithManyPeersRenewsLeasesOnlyWhileBusy(t *testing.T) {
	const peerCount, busyReadsPerStep = 300, 4
	c := newCluster(t)
	server := c.servers[0]
	for id := clustermap.ServerID(1000); len(server.peers) < peerCount; id++ {
		server.peers[id] = &peer{id: id}
	}
	requireSyncOnDemand := func() {
		for range 2 {
			c.advanceTime(Duration)
			read, verdict := server.StartRead(testVolume, c.now)
			require.Equal(t, Waiting, verdict)
			c.deliverPolls()
			require.Equal(t, Allowed, server.CheckRead(read))
			require.True(t, c.hasLease(server))
		}
	}
	requireSyncOnDemand()

	for range 2 * activityDuration / timeStep {
		for range busyReadsPerStep {
			require.True(t, server.HasWarmLease(testVolume, c.now) || c.hasLease(server))
		}
		c.advanceTime(timeStep)
	}
	require.True(t, server.HasWarmLease(testVolume, c.now))

	c.advanceTime(activityDuration)
	requireSyncOnDemand()
}

func TestReadRetriesFailingPeersOnAServerThatRenewsNoLeases(t *testing.T) {
	c := newCluster(t)
	server := c.servers[0]
	for id := clustermap.ServerID(1000); len(server.peers) <= smallClusterPeerCount; id++ {
		server.peers[id] = &peer{id: id}
	}
	setIsolated(c.servers[9:], true)
	server.StartRead(testVolume, c.now)
	c.advanceTime(2 * Duration)
	setIsolated(c.servers, false)
	read, _ := server.StartRead(testVolume, c.now)
	c.advanceTime(activeRetryInterval)
	require.Equal(t, Allowed, server.CheckRead(read))
}

package registry

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func (c *probedCluster) listCutLinks() map[clustermap.ServerID][]clustermap.ServerID {
	links := map[clustermap.ServerID][]clustermap.ServerID{}
	for id, server := range c.servers {
		if peers, _ := c.ListCutPeers(server); len(peers) > 0 {
			links[id] = peers
		}
	}
	return links
}

func TestCutLinkIsFoundInTurnOrAsSoonAsItsTargetIsUnresponsive(t *testing.T) {
	for serverCount, unresponsivePeers := range map[int][]clustermap.ServerID{16: nil, 300: {2, 9}} {
		c := newProbedCluster(serverCount)
		c.isBlocked = func(witness, target clustermap.ServerID) bool { return witness == 1 && target == 2 }
		c.requests[0].UnresponsivePeers = unresponsivePeers
		c.runFor(15 * time.Second)
		require.Equal(t, map[clustermap.ServerID][]clustermap.ServerID{1: {2}}, c.listCutLinks())
		c.removeFaults()
		c.runFor(3 * time.Second)
		require.Empty(t, c.listCutLinks())
	}
}

func TestStoppedServerCausesNoCutLink(t *testing.T) {
	c := newProbedCluster(16)
	c.isUnresponsive = func(id clustermap.ServerID) bool { return id == 2 }
	c.isBlocked = func(_, target clustermap.ServerID) bool { return target == 2 }
	c.requests[0].UnresponsivePeers = []clustermap.ServerID{2}
	for range 20 * ticksPerSecond {
		c.runFor(testTickInterval)
		require.Empty(t, c.listCutLinks())
	}
}

func TestCutLinkOutlastsAnOutageOfItsTarget(t *testing.T) {
	c := newProbedCluster(16)
	c.isBlocked = func(witness, target clustermap.ServerID) bool { return witness == 1 && target == 2 }
	c.runFor(15 * time.Second)
	c.isUnresponsive = func(id clustermap.ServerID) bool { return id == 2 }
	c.runFor(2 * maxHeartbeatDelay)
	require.Empty(t, c.listCutLinks())
	c.isUnresponsive = func(clustermap.ServerID) bool { return false }
	c.runFor(time.Second)
	require.Equal(t, map[clustermap.ServerID][]clustermap.ServerID{1: {2}}, c.listCutLinks())
}

func TestServerHasNoCutLinkWhenItsNetworkFaultEnds(t *testing.T) {
	for _, isBlocked := range []func(witness, target clustermap.ServerID) bool{
		func(_, target clustermap.ServerID) bool { return target == 1 },
		func(witness, _ clustermap.ServerID) bool { return witness == 1 },
	} {
		c := newProbedCluster(16)
		c.isBlocked = isBlocked
		c.requests[0].UnresponsivePeers, c.requests[1].UnresponsivePeers = []clustermap.ServerID{2}, []clustermap.ServerID{1}
		c.runFor(3 * time.Minute)
		require.False(t, c.GetServer(1).IsLive)
		for c.removeFaults(); !c.GetServer(1).IsLive; {
			c.runFor(testTickInterval)
		}
		require.Empty(t, c.listCutLinks())
	}
}

func TestNewLeaderKnowsTheCutLinksFromTheFirstHeartbeats(t *testing.T) {
	c := newProbedCluster(16)
	c.isBlocked = func(witness, target clustermap.ServerID) bool { return witness+target == 3 }
	c.runFor(20 * time.Second)
	c.replaceLeader()
	c.runFor(time.Second)
	require.Equal(t, map[clustermap.ServerID][]clustermap.ServerID{1: {2}, 2: {1}}, c.listCutLinks())
	require.False(t, slices.ContainsFunc(c.ListServers(), (*Server).HasUnknownLinks))
	c.removeFaults()
	c.runFor(3 * time.Second)
	require.Empty(t, c.listCutLinks())
}

func TestLinksOfARestartedServerAreUnknownUntilEachHasItsVerdict(t *testing.T) {
	for cutPeer := clustermap.ServerID(2); cutPeer <= 16; cutPeer++ {
		c := newProbedCluster(16)
		c.runFor(5 * time.Second)
		require.False(t, c.GetServer(1).HasUnknownLinks())
		c.isBlocked = func(witness, target clustermap.ServerID) bool { return witness == 1 && target == cutPeer }
		c.requests[0].BootID, c.requests[0].Links = 2, protocol.LinkVerdict{}
		c.runFor(time.Second)
		for deadline := c.now.Add(20 * time.Second); c.GetServer(1).HasUnknownLinks(); c.runFor(testTickInterval) {
			require.True(t, c.now.Before(deadline))
		}
		require.Equal(t, map[clustermap.ServerID][]clustermap.ServerID{1: {cutPeer}}, c.listCutLinks())
	}
}

func TestLeaderWithoutALogKeepsTheCutLinksToServersThatRegisterLater(t *testing.T) {
	c := newProbedCluster(16)
	c.isBlocked = func(witness, target clustermap.ServerID) bool { return witness+target == 3 }
	c.runFor(20 * time.Second)
	c.Registry = New(nil, c.now, func(clustermap.VolumeID) {})
	c.sendHeartbeat(&c.requests[0])
	require.Empty(t, c.listCutLinks())
	c.runFor(time.Second)
	require.Equal(t, map[clustermap.ServerID][]clustermap.ServerID{1: {2}, 2: {1}}, c.listCutLinks())
	c.removeFaults()
	c.runFor(3 * time.Second)
	require.Empty(t, c.listCutLinks())
}

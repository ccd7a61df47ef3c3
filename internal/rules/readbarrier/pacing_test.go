package readbarrier

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// newClusterWithReads returns members that have each just answered a read.
func newClusterWithReads(t *testing.T) *testCluster {
	c := newCluster(t)
	for _, server := range c.servers[:spareIndex] {
		require.True(t, c.canRead(server))
		server.takeActions()
	}
	c.pollCount, c.digestPollCount = 0, 0
	return c
}

// pushNewVolume gives the first placement of another volume to all members, as the leader does.
func (c *testCluster) pushNewVolume() {
	c.placement = new(*c.placement)
	c.placement.Volume++
	for _, server := range c.servers[:spareIndex] {
		server.persistUpdate(c.placement.Volume, buildRoute(c.placement), nil)
	}
}

func TestMembersWithReadsSpreadThePollsOfANewVolume(t *testing.T) {
	c := newClusterWithReads(t)
	c.pushNewVolume()
	logSync := c.servers[0].StartRead(c.placement.Volume, FullQuorum, c.now)
	for endTime := c.now + maxPacingDuration - pacedPollInterval; c.now < endTime; c.now += pacedPollInterval {
		c.pollCount, c.digestPollCount = 0, 0
		c.deliverPolls()
		require.LessOrEqual(t, c.pollCount-c.digestPollCount, clustermap.ShardCount)
	}
	require.Equal(t, Allowed, c.servers[0].CheckRead(logSync))
	c.requireSyncedEpoch(c.servers[:spareIndex])
	for _, server := range c.servers[:spareIndex] {
		require.True(t, server.GetStatus(c.placement.Volume).IsClaimed)
	}
}

func TestReadOfANewVolumeWaitsForNoPacedPoll(t *testing.T) {
	c := newClusterWithReads(t)
	c.pushNewVolume()
	c.deliverPolls()
	server := c.servers[0]
	server.takeActions()
	read := server.StartRead(c.placement.Volume, ReadQuorum, c.now)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(server.takeActions().PollPeers))), peerCount)
	c.deliverPolls()
	require.Equal(t, Allowed, server.CheckRead(read))
}

func TestPacedVolumeDelaysNoPollOfAnother(t *testing.T) {
	c := newClusterWithReads(t)
	c.pushNewVolume()
	c.deliverPolls()
	storeTombstones(c.servers[1:spareIndex], 0, 1)
	read := c.servers[0].startRead(ReadQuorum)
	c.deliverPolls()
	require.Equal(t, Allowed, c.servers[0].CheckRead(read))
}

func TestReadsOfAnotherVolumeCarryThePollsOfAnEpoch(t *testing.T) {
	c := newClusterWithReads(t)
	c.pushNewVolume()
	c.advanceTime(maxPacingDuration)
	server, volume := c.servers[0], c.placement.Volume
	server.takeActions()
	c.pushEpoch(volume, c.servers[:spareIndex])
	require.Equal(t, Actions{QueueReports: []clustermap.VolumeID{volume}}, server.takeActions(), "the epoch alone causes no heartbeat")
	c.pollCount = 0
	c.now += minEpochPollDelay - time.Millisecond
	require.True(t, c.canSync(server, FullQuorum))
	require.Equal(t, clustermap.QuorumSize, c.pollCount)
	c.requireSyncedEpoch(c.servers[:1])
	require.Contains(t, server.takeActions().ReportVolumes, volume)
}

func TestReadDoesNotPollAMemberThatHasJustJoined(t *testing.T) {
	c := newClusterWithReads(t)
	for _, p := range c.servers[0].peers {
		p.latency = time.Millisecond
	}
	c.replaceLastMember()
	c.servers[0].startRead(ReadQuorum)
	for _, poll := range c.servers[0].actions.DigestPolls {
		require.NotEqual(t, c.servers[spareIndex].id, poll.Peer)
	}
}

package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestBootWithASlowClockOvertakesItsPredecessor(t *testing.T) {
	c := newCluster(t)
	restarted := c.servers[3]
	predecessor := clustermap.Server{ID: restarted.id, Version: 1 << 60}
	for _, server := range c.servers {
		server.boot.addressBook.MergeServers(predecessor)
	}
	c.restartServers(restarted)
	c.advanceTime(2 * activeRetryInterval)
	require.NoError(t, restarted.boot.CheckCurrent())
	require.Greater(t, restarted.boot.RefreshEntry().Version, predecessor.Version)
	require.True(t, restarted.IsCaughtUp())
}

func TestEstablishedBootLeavesItsVolumesToALaterOne(t *testing.T) {
	c := newCluster(t)
	earlier := c.servers[3]
	entry := earlier.boot.RefreshEntry()
	c.servers[0].boot.addressBook.MergeServers(clustermap.Server{ID: entry.ID, Address: "later", Version: entry.Version + 1})
	earlier.StartRead(testVolume, 0, c.now)
	c.deliverPolls()
	require.ErrorContains(t, earlier.boot.CheckCurrent(), "superseded by a later start on later")
	require.Equal(t, entry, earlier.boot.RefreshEntry())
	_, verdict := earlier.StartRead(testVolume, c.getWallTime(), c.now)
	require.Equal(t, NotMember, verdict)
}

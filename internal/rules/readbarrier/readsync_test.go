package readbarrier

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadsWithoutAPossibleQuorumPollNoPeerUntilOneReturns(t *testing.T) {
	c := newCluster(t)
	server, returning := c.servers[0], c.servers[9]
	setIsolated(c.servers[9:], true)
	server.StartRead(testVolume, c.now)
	c.advanceTime(2 * timeStep)

	var read Read
	for range 100 {
		read, _ = server.StartRead(testVolume, c.now)
		server.WidenSync(read)
		require.Empty(t, c.sendPolls(server))
	}
	require.False(t, server.readSyncs.isRunning(c.now), "the reads of other volumes wait for this one")

	returning.isIsolated = false
	c.restartServers(returning)
	deliverResults(c.sendPolls(returning))
	require.Len(t, c.sendPolls(server), 9, "the read needs all answering peers at once")
}

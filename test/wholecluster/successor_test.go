package wholecluster

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func init() {
	scenarios["successor-stops"] = (*cluster).stopSuccessor
	scenarios["successor-is-an-earlier-boot"] = (*cluster).announceEarlierBoot
}

func (c *cluster) fetchEntry(address string) (entry clustermap.Server, found bool) {
	response, err := callLeader(c, protocol.Lookup, &protocol.LookupRequest{})
	require.NoError(c.t, err)
	index := slices.IndexFunc(response.Servers, func(listed clustermap.Server) bool { return listed.Address == address })
	if index < 0 {
		return entry, false
	}
	return response.Servers[index], true
}

// stopSuccessor requires that the original stays superseded while only it cannot reach its copy.
func (c *cluster) stopSuccessor(writable, _ roles) {
	original := writable.members[0]
	cloned := &node{name: "clone", address: "clone:1", rack: original.rack, fs: original.fs.Crash(), original: original}
	c.markFaults(rolledBack|unavailable, original)
	c.runLocked(func() { c.clones = append(c.clones, cloned) })
	c.blockLinks([]*node{original}, []*node{cloned})
	c.startNodes(cloned)
	time.Sleep(3 * time.Second)
	c.sendWrites()
	expected, found := c.fetchEntry(cloned.address)
	require.True(c.t, found)
	time.Sleep(masterFaultDuration)
	actual, _ := c.fetchEntry(cloned.address)
	require.Equal(c.t, expected, actual)
	c.removeClones()
	c.waitForRecovery()
}

// announceEarlierBoot gives one peer the entry of a stopped boot whose clock was ahead.
func (c *cluster) announceEarlierBoot(writable, _ roles) {
	entry, found := c.fetchEntry(writable.members[0].address)
	require.True(c.t, found)
	c.markFaults(unavailable, writable.members[0])
	entry.Version *= 2
	_, err := protocol.ExchangeAddresses.Call(c.ctx, c.connections, transport.Peer{Address: writable.members[1].address}, &protocol.AddressExchange{Servers: []clustermap.Server{entry}})
	require.NoError(c.t, err)
	time.Sleep(10 * time.Second)
	c.sendWrites()
	c.waitForRecovery()
	current, _ := c.fetchEntry(entry.Address)
	require.Greater(c.t, current.Version, entry.Version)
}

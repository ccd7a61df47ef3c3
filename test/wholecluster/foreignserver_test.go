package wholecluster

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func init() {
	maps.Copy(scenarios, map[string]func(c *cluster, writable, sealed roles){
		"masters-foreign-server-with-new-servers":     (*cluster).startSecondClusterWithForeignServer,
		"masters-foreign-servers-before-new-servers":  (*cluster).startSecondMastersWithForeignServers,
		"masters-foreign-server-after-new-servers":    (*cluster).sendForeignServerToEmptyCluster,
		"masters-foreign-server-without-its-peers":    (*cluster).startSecondClusterWithOnlyRunningServer,
		"masters-foreign-servers-without-their-peers": (*cluster).startSecondMastersWithOnlyRunningServers,
	})
}

// secondCluster holds nodes that must not join c.
type secondCluster struct{ masters, servers []*node }

func (c *cluster) newSecondCluster(serverCount int) secondCluster {
	second := secondCluster{servers: c.newEmptyServers(serverCount)}
	for index := range masterCount {
		second.masters = append(second.masters, c.newMaster(fmt.Sprint("second-master", index)))
	}
	id := c.initializeCluster(second.masters[0])
	for _, member := range slices.Concat(second.masters, second.servers) {
		member.foreignCluster = id
	}
	return second
}

// newObserver returns a client without a cluster ID.
func (c *cluster) newObserver() (client *transport.Client) {
	c.runLocked(func() {
		client = transport.NewClient(transport.ClientConfig{DialContext: c.addMachine(fmt.Sprintf("observer%d:1", len(c.machines))).Dial})
	})
	return client
}

// fetchAddressBook returns the cluster ID and the servers that asked knows.
func (c *cluster) fetchAddressBook(asked *node) *protocol.LookupResponse {
	client := c.newObserver()
	defer client.Close()
	response, err := protocol.Lookup.CallWithTimeout(c.ctx, time.Second, client, transport.Peer{Address: asked.address}, &protocol.LookupRequest{AllServers: true})
	require.NoError(c.t, err)
	return response
}

// misconfigureServers ends the quorum of c's masters, and restarts servers with the masters of second.
func (c *cluster) misconfigureServers(second secondCluster, servers ...*node) {
	c.stopNodes(kill, c.masters[1:]...)
	c.stopNodes(shutDown, servers...)
	c.startWithPeers(second.masters, servers...)
}

// requireSeparateClusters runs runFaults, and then all nodes of both clusters. c must keep its masters and servers, and second must form.
func (c *cluster) requireSeparateClusters(second secondCluster, runFaults func()) {
	c.waitForMasters()
	secondNodes, before := slices.Concat(second.masters, second.servers), c.fetchAddressBook(c.masters[0])
	defer c.stopNodes(shutDown, secondNodes...)
	c.requireStateSurvives(nil, func() {
		runFaults()
		c.startWithPeers(second.masters, secondNodes...)
		c.startNodes(c.listNodes()...)
	})
	require.Len(c.t, c.fetchAddressBook(c.masters[0]).Servers, len(before.Servers))
	c.requireOwnServers(second)
}

// requireOwnServers requires that second has a leader, and that each of its nodes knows exactly its servers.
func (c *cluster) requireOwnServers(second secondCluster) {
	leaderCount := 0
	for _, member := range slices.Concat(second.masters, second.servers) {
		client := c.newObserver()
		addressBook := c.fetchAddressBook(member)
		require.Equal(c.t, member.foreignCluster, addressBook.Cluster, member.name)
		require.Len(c.t, addressBook.Servers, len(second.servers), member.name)
		if _, err := protocol.GetStatus.CallWithTimeout(c.ctx, time.Second, client, transport.Peer{Address: member.address}, &protocol.StatusRequest{}); err == nil {
			leaderCount++
		}
		client.Close()
	}
	require.Equal(c.t, 1, leaderCount)
}

func (c *cluster) startSecondClusterWithForeignServer(_, _ roles) {
	second := c.newSecondCluster(clustermap.ShardCount)
	c.requireSeparateClusters(second, func() {
		c.misconfigureServers(second, c.servers[0])
		c.startWithPeers(second.masters, slices.Concat(second.masters, second.servers)...)
		time.Sleep(masterFaultDuration)
	})
}

func (c *cluster) startSecondMastersWithForeignServers(_, _ roles) {
	second := c.newSecondCluster(clustermap.ShardCount)
	c.requireSeparateClusters(second, func() {
		c.misconfigureServers(second, c.servers[:3]...)
		c.startWithPeers(second.masters, second.masters...)
		time.Sleep(2 * masterFaultDuration)
	})
}

// sendForeignServerToEmptyCluster calls masters that have too few servers for a volume.
func (c *cluster) sendForeignServerToEmptyCluster(_, _ roles) {
	second := c.newSecondCluster(1)
	c.requireSeparateClusters(second, func() {
		c.startWithPeers(second.masters, slices.Concat(second.masters, second.servers)...)
		time.Sleep(10 * time.Second)
		c.misconfigureServers(second, c.servers[:2]...)
		time.Sleep(masterFaultDuration)
	})
}

func (c *cluster) startSecondClusterWithOnlyRunningServer(_, _ roles) {
	second := c.newSecondCluster(clustermap.ShardCount)
	c.requireSeparateClusters(second, func() {
		c.stopNodes(shutDown, c.servers[1:]...)
		c.misconfigureServers(second, c.servers[0])
		c.startWithPeers(second.masters, slices.Concat(second.masters, second.servers)...)
		time.Sleep(masterFaultDuration)
	})
}

// startSecondMastersWithOnlyRunningServers gives new masters the heartbeats that those of a recovery would get (K294).
func (c *cluster) startSecondMastersWithOnlyRunningServers(_, _ roles) {
	second := c.newSecondCluster(0)
	c.requireSeparateClusters(second, func() {
		c.stopNodes(shutDown, c.servers[2:]...)
		c.misconfigureServers(second, c.servers[:2]...)
		c.startWithPeers(second.masters, second.masters...)
		time.Sleep(2 * masterFaultDuration)
	})
}

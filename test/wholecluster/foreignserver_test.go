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
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func init() {
	maps.Copy(scenarios, map[string]func(c *cluster, writable, sealed roles){
		"masters-foreign-server-with-new-servers":     (*cluster).startSecondClusterWithForeignServer,
		"masters-foreign-servers-before-new-servers":  (*cluster).startSecondMastersWithForeignServers,
		"masters-foreign-server-after-new-servers":    (*cluster).sendForeignServerToEmptyCluster,
		"masters-foreign-server-without-its-peers":    (*cluster).startSecondClusterWithOnlyRunningServer,
		"masters-foreign-servers-without-their-peers": (*cluster).startSecondMastersWithOnlyRunningServers,
		"masters-new-addresses-with-two-old-servers":  (*cluster).recoverMastersFromTwoServers,
	})
}

// secondCluster holds nodes that must not join c.
type secondCluster struct{ masters, servers []*node }

func (c *cluster) newSecondCluster(serverCount int) (second secondCluster) {
	for index := range 3 {
		name := fmt.Sprint("second-master", index)
		second.masters = append(second.masters, &node{name: name, address: name + ":1", directory: c.t.TempDir()})
	}
	for index := range serverCount {
		name := fmt.Sprint("second-server", index)
		second.servers = append(second.servers, &node{name: name, address: name + ":1", rack: name, fs: c.newServerDisks()})
	}
	return second
}

// fetchAddressBook returns the cluster ID and the servers that asked knows.
func (c *cluster) fetchAddressBook(asked *node) *protocol.LookupResponse {
	var client *transport.Client
	c.runLocked(func() {
		client = transport.NewClient(transport.ClientConfig{DialContext: c.addMachine(fmt.Sprintf("observer%d:1", len(c.machines))).Dial})
	})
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
	for _, member := range secondNodes {
		require.NotContains(c.t, []clustermap.ClusterID{0, before.Cluster}, c.fetchAddressBook(member).Cluster, member.name)
	}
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

// sendForeignServerToEmptyCluster calls masters whose ID is provisional, because they have too few servers for a volume.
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

// expectTakenClusterID starts the masters of second, and expects bugID to give them clusterID.
func (c *cluster) expectTakenClusterID(bugID string, second secondCluster, clusterID clustermap.ClusterID) {
	c.startWithPeers(second.masters, second.masters...)
	time.Sleep(2 * masterFaultDuration)
	var secondIDs []clustermap.ClusterID
	for _, master := range second.masters {
		secondIDs = append(secondIDs, c.fetchAddressBook(master).Cluster)
	}
	knownbug.ExpectFailure(c.t, bugID, func() error {
		if slices.Contains(secondIDs, clusterID) {
			return fmt.Errorf("a master of a new cluster has taken the ID %v of a running one", clusterID)
		}
		return nil
	})
	c.stopNodes(shutDown, second.masters...)
}

func (c *cluster) startSecondMastersWithOnlyRunningServers(_, _ roles) {
	c.waitForMasters()
	second, clusterID := c.newSecondCluster(0), c.fetchAddressBook(c.masters[0]).Cluster
	c.stopNodes(shutDown, c.servers[2:]...)
	c.misconfigureServers(second, c.servers[:2]...)
	c.expectTakenClusterID("K294", second, clusterID)
	// Every photo must survive the correction of --masters.
	c.stopNodes(shutDown, c.servers[:2]...)
	c.startNodes(c.listNodes()...)
	c.waitForMasters()
}

// recoverMastersFromTwoServers requires that 2 old servers outvote 14 empty ones, and that these form no cluster beside the first old one.
func (c *cluster) recoverMastersFromTwoServers(_, _ roles) {
	c.waitForMasters()
	expected, emptyServers := c.fetchAddressBook(c.masters[0]).Cluster, c.newSecondCluster(clustermap.ShardCount).servers
	c.replaceMasterHosts(0, 1, 2)
	c.stopNodes(shutDown, c.servers...)
	c.startNodes(slices.Concat(c.masters, c.servers[:1], emptyServers)...)
	time.Sleep(masterFaultDuration)
	c.startNodes(c.servers[1])
	time.Sleep(masterFaultDuration)
	for _, member := range slices.Concat(c.masters, emptyServers) {
		require.Equal(c.t, expected, c.fetchAddressBook(member).Cluster, member.name)
	}
	c.runLocked(func() { c.servers = append(c.servers, emptyServers...) })
	c.startNodes(c.servers...)
	c.waitForMasters()
}

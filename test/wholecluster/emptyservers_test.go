package wholecluster

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func init() {
	maps.Copy(scenarios, map[string]func(c *cluster, writable, sealed roles){
		"masters-one-address-after-an-empty-server":   (*cluster).recoverMastersAfterEmptyServer,
		"masters-one-address-beside-hanging-masters":  (*cluster).recoverMastersBesideHangingOnes,
		"masters-empty-servers-before-one-old-server": (*cluster).startEmptyServersDuringRecovery,
	})
}

// recoverMastersAfterEmptyServer requires that the masters replace a provisional cluster ID as soon as the old servers call.
// Until then, a new client gets only the address of the empty server.
func (c *cluster) recoverMastersAfterEmptyServer(_, _ roles) {
	c.waitForMasters()
	expected, emptyServers := c.fetchAddressBook(c.masters[0]).Cluster, c.newSecondCluster(1).servers
	c.stopNodes(shutDown, slices.Concat(c.masters, c.servers)...)
	c.writeMasterFiles(c.masters[2], nil)
	c.replaceMasterHosts(0, 1)
	c.startNodes(slices.Concat(c.masters, emptyServers)...)
	time.Sleep(10 * time.Second)
	provisional := c.fetchAddressBook(c.masters[0]).Cluster
	require.NotContains(c.t, []clustermap.ClusterID{0, expected}, provisional)
	c.startNodes(c.servers...)
	// The masters restart when they replace the ID. They refuse connections meanwhile, and then report no ID until their takeover.
	hasProvisionalID := func(master *node) bool {
		response, err := c.lookUpAddressBook(master)
		return err == nil && response.Cluster == provisional
	}
	for deadline := time.Now().Add(13 * time.Second); slices.ContainsFunc(c.masters, hasProvisionalID); time.Sleep(time.Second) {
		require.True(c.t, time.Now().Before(deadline), "a master keeps the provisional ID %v, although the servers of %v call", provisional, expected)
	}
	c.runLocked(func() { c.servers = append(c.servers, emptyServers...) })
	c.waitForMasters()
	require.NoError(c.t, c.checkClusterID(expected, slices.Concat(c.masters, emptyServers)))
}

func (c *cluster) checkClusterID(expected clustermap.ClusterID, members []*node) error {
	for _, member := range members {
		if actual := c.fetchAddressBook(member).Cluster; actual != expected {
			return fmt.Errorf("%s has cluster ID %v, expected %v", member.name, actual, expected)
		}
	}
	return nil
}

// loseMastersToPartition wipes the last master and replaces the others, which it returns. They and hangingServers answer no call.
func (c *cluster) loseMastersToPartition(hangingServers, emptyServers []*node) []*node {
	oldPeers := slices.Clone(c.masters)
	c.stopNodes(shutDown, c.masters...)
	c.writeMasterFiles(c.masters[2], nil)
	lost := c.replaceMasterHosts(0, 1)
	c.markFaults(unavailable, hangingServers...)
	c.blockLinks(slices.Concat(lost, hangingServers), slices.Concat(c.masters, c.servers, emptyServers))
	c.startWithPeers(oldPeers, lost...)
	return lost
}

// recoverMastersBesideHangingOnes recovers on one old address, while the other old masters and all servers but one answer no call.
func (c *cluster) recoverMastersBesideHangingOnes(_, _ roles) {
	c.waitForMasters()
	expected, emptyServers := c.fetchAddressBook(c.masters[0]).Cluster, c.newSecondCluster(clustermap.ShardCount).servers
	lost := c.loseMastersToPartition(c.servers[1:], emptyServers)
	c.startNodes(c.masters...)
	// The running server has by then called each master, and the takeover is still delayed.
	time.Sleep(14 * time.Second)
	c.startNodes(emptyServers...)
	time.Sleep(2 * masterFaultDuration)
	require.NoError(c.t, c.checkClusterID(expected, slices.Concat(c.masters, emptyServers)))
	c.stopNodes(shutDown, lost...)
	c.network.SetPartition(nil)
	c.runLocked(func() { c.servers = append(c.servers, emptyServers...) })
	c.waitForMasters()
}

// startEmptyServersDuringRecovery starts more empty servers than there are old ones, together with the masters of a recovery.
func (c *cluster) startEmptyServersDuringRecovery(_, _ roles) {
	c.waitForMasters()
	expected, emptyServers := c.fetchAddressBook(c.masters[0]).Cluster, c.newSecondCluster(len(c.servers)+1).servers
	lost := c.loseMastersToPartition(c.servers[1:], emptyServers)
	c.startNodes(slices.Concat(emptyServers, c.masters)...)
	time.Sleep(2 * masterFaultDuration)
	knownbug.ExpectIntermittentFailure(c.t, "K390", func() error { return c.checkClusterID(expected, emptyServers) })
	c.stopNodes(shutDown, lost...)
	if slices.ContainsFunc(emptyServers, func(server *node) bool { return c.fetchAddressBook(server).Cluster == expected }) {
		// They may hold slots of the recovered cluster.
		c.runLocked(func() { c.servers = append(c.servers, emptyServers...) })
	} else {
		// Every photo must survive a recovery without the empty servers.
		c.stopNodes(shutDown, slices.Concat(c.masters, emptyServers)...)
		for _, master := range c.masters {
			c.writeMasterFiles(master, nil)
		}
	}
	c.network.SetPartition(nil)
	c.startNodes(c.masters...)
	c.waitForMasters()
}

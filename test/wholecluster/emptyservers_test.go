package wholecluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func init() {
	maps.Copy(scenarios, map[string]func(c *cluster, writable, sealed roles){
		"masters-one-address-after-an-empty-server":   (*cluster).recoverMastersAfterEmptyServer,
		"masters-one-address-beside-hanging-masters":  (*cluster).recoverMastersBesideHangingOnes,
		"masters-one-address-and-unreachable-masters": (*cluster).recoverMastersWithOneReachable,
		"masters-empty-servers-before-any-old-server": (*cluster).startEmptyServersBeforeOldOnes,
		"masters-empty-servers-before-one-old-server": (*cluster).startEmptyServersDuringRecovery,
	})
}

// recoverMastersAfterEmptyServer requires that new clients read as soon as the old servers call, although the masters
// still have a provisional cluster ID.
func (c *cluster) recoverMastersAfterEmptyServer(_, sealed roles) {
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
	time.Sleep(3 * protocol.HeartbeatInterval)
	var checked *photo
	c.runLocked(func() { checked = c.listLivePhotos(sealed.volume)[0] })
	// The masters restart when they replace the ID, and may refuse the connections of one read.
	for successTime, endTime := time.Now(), time.Now().Add(2*masterFaultDuration); time.Now().Before(endTime); time.Sleep(time.Second) {
		c.runWithNewReader(func(ctx context.Context, reader *router.Reader) {
			result, err := reader.Read(ctx, checked.id)
			if err != nil {
				require.NotErrorIs(c.t, err, errcode.NotFound)
				require.Less(c.t, time.Since(successTime), 2*time.Second, "new clients cannot read: %v", err)
				return
			}
			require.Equal(c.t, checked.content, result.Content)
			successTime = time.Now()
		})
	}
	c.runLocked(func() { c.servers = append(c.servers, emptyServers...) })
	c.waitForMasters()
	require.NoError(c.t, c.checkClusterID(expected, slices.Concat(c.masters, emptyServers)))
}

// runWithNewReader passes action a client that knows only the addresses of the masters.
func (c *cluster) runWithNewReader(action func(context.Context, *router.Reader)) {
	var client *transport.Client
	c.runLocked(func() {
		client = transport.NewClient(transport.ClientConfig{DialContext: c.addMachine(fmt.Sprintf("reader%d:1", len(c.machines))).Dial})
	})
	defer client.Close()
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	endpoints := listAddresses(c.masters)
	action(ctx, router.New(router.Config{Transport: client, Bootstrap: func() []string { return endpoints }}))
}

// recoverMastersWithOneReachable requires that empty servers form no cluster with the masters that no old server has called.
func (c *cluster) recoverMastersWithOneReachable(_, _ roles) {
	c.waitForMasters()
	expected, emptyServers := c.fetchAddressBook(c.masters[0]).Cluster, c.newSecondCluster(clustermap.ShardCount).servers
	c.stopNodes(shutDown, c.masters...)
	c.writeMasterFiles(c.masters[2], nil)
	c.replaceMasterHosts(0, 1)
	c.blockLinks(c.masters[:2], c.servers)
	c.startNodes(c.masters...)
	time.Sleep(shortOutageDuration)
	c.startNodes(emptyServers...)
	time.Sleep(masterFaultDuration)
	for _, server := range emptyServers {
		require.Contains(c.t, []clustermap.ClusterID{0, expected}, c.fetchAddressBook(server).Cluster, server.name)
	}
	c.network.SetPartition(nil)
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

// startEmptyServersBeforeOldOnes lets no old server reach the masters of a recovery for the first 10 s.
func (c *cluster) startEmptyServersBeforeOldOnes(_, _ roles) {
	c.waitForMasters()
	expected, emptyServers := c.fetchAddressBook(c.masters[0]).Cluster, c.newSecondCluster(clustermap.ShardCount).servers
	wipeMasters := func() {
		c.stopNodes(shutDown, c.masters...)
		for _, master := range c.masters {
			c.writeMasterFiles(master, nil)
		}
	}
	wipeMasters()
	c.blockLinks(c.masters, c.servers)
	c.startNodes(slices.Concat(emptyServers, c.masters)...)
	time.Sleep(10 * time.Second)
	c.network.SetPartition(nil)
	time.Sleep(masterFaultDuration)
	knownbug.ExpectFailure(c.t, "K390", func() error { return c.checkClusterID(expected, emptyServers) })
	// Every photo must survive a recovery without the empty servers.
	c.stopNodes(shutDown, emptyServers...)
	wipeMasters()
	c.startNodes(c.masters...)
	c.waitForMasters()
}

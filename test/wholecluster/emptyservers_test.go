package wholecluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func init() {
	maps.Copy(scenarios, map[string]func(c *cluster, writable, sealed roles){
		"masters-one-address-after-an-empty-server":   (*cluster).recoverMastersAfterEmptyServer,
		"masters-one-address-and-unreachable-masters": (*cluster).recoverMastersWithOneReachable,
		"masters-empty-servers-before-any-old-server": (*cluster).startEmptyServersBeforeOldOnes,
		"masters-empty-servers-before-one-old-server": (*cluster).startEmptyServersDuringRecovery,
		"masters-new-addresses-with-two-old-servers":  (*cluster).recoverMastersFromTwoServers,
	})
}

func (c *cluster) newEmptyServers(count int) (servers []*node) {
	for index := range count {
		name := fmt.Sprint("second-server", index)
		servers = append(servers, &node{name: name, address: name + ":1", rack: name, fs: c.newServerDisks()})
	}
	return servers
}

// waitForAddedServers requires that added and the old servers form one healthy cluster.
func (c *cluster) waitForAddedServers(added []*node) {
	c.network.SetPartition(nil)
	c.runLocked(func() { c.servers = append(c.servers, added...) })
	c.startNodes(c.listNodes()...)
	c.waitForMasters()
}

// recoverMastersAfterEmptyServer requires that new clients read as soon as the old servers run (K392, K453).
func (c *cluster) recoverMastersAfterEmptyServer(_, sealed roles) {
	c.waitForMasters()
	emptyServers := c.newEmptyServers(1)
	c.stopNodes(shutDown, c.listNodes()...)
	c.writeMasterFiles(c.masters[2], nil)
	c.replaceMasterHosts(0, 1)
	require.NoError(c.t, c.declareRecovery(c.masters[2], true))
	c.startNodes(slices.Concat(c.masters, emptyServers)...)
	time.Sleep(10 * time.Second)
	c.startNodes(c.servers...)
	time.Sleep(3 * protocol.HeartbeatInterval)
	var checked *photo
	c.runLocked(func() { checked = c.listLivePhotos(sealed.volume)[0] })
	for endTime := time.Now().Add(masterFaultDuration); time.Now().Before(endTime); time.Sleep(time.Second) {
		c.runWithNewReader(slices.Concat(c.masters, emptyServers), func(ctx context.Context, reader *router.Router) {
			startTime := time.Now()
			result, err := reader.Read(ctx, checked.id)
			require.NoError(c.t, err)
			require.Equal(c.t, checked.content, result.Content)
			require.Less(c.t, time.Since(startTime), 2*time.Second)
		})
	}
	c.waitForAddedServers(emptyServers)
}

// runWithNewReader passes action a client that knows only the addresses of endpoints.
func (c *cluster) runWithNewReader(endpoints []*node, action func(context.Context, *router.Router)) {
	client := c.newObserver()
	defer client.Close()
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	action(ctx, router.New(router.Config{Transport: client, Bootstrap: func() []string { return listAddresses(endpoints) }}))
}

// recoverMastersWithOneReachable recovers on a master that no old server reaches.
func (c *cluster) recoverMastersWithOneReachable(_, _ roles) {
	c.waitForMasters()
	emptyServers := c.newEmptyServers(clustermap.ShardCount)
	c.stopNodes(shutDown, c.masters...)
	c.writeMasterFiles(c.masters[2], nil)
	c.replaceMasterHosts(0, 1)
	c.recoverMaster(c.masters[0])
	c.blockLinks(c.masters[:2], c.servers)
	c.startNodes(c.masters...)
	time.Sleep(shortOutageDuration)
	c.startNodes(emptyServers...)
	time.Sleep(masterFaultDuration)
	c.waitForAddedServers(emptyServers)
}

// startEmptyServersDuringRecovery starts more empty servers than there are old ones. The lost masters and all old servers but one hang (K390).
func (c *cluster) startEmptyServersDuringRecovery(_, _ roles) {
	c.waitForMasters()
	emptyServers, oldPeers := c.newEmptyServers(len(c.servers)+1), slices.Clone(c.masters)
	c.stopNodes(shutDown, c.masters...)
	c.writeMasterFiles(c.masters[2], nil)
	lost := c.replaceMasterHosts(0, 1)
	c.recoverMaster(c.masters[2])
	c.markFaults(unavailable, c.servers[1:]...)
	c.blockLinks(slices.Concat(lost, c.servers[1:]), slices.Concat(c.masters, c.servers, emptyServers))
	c.startWithPeers(oldPeers, lost...)
	c.startNodes(slices.Concat(emptyServers, c.masters)...)
	time.Sleep(2 * masterFaultDuration)
	c.waitForAddedServers(emptyServers)
	c.requireNoLeaderAmong(lost)
}

// startEmptyServersBeforeOldOnes lets no old server reach the masters of a recovery for the first 10 s (K390).
func (c *cluster) startEmptyServersBeforeOldOnes(_, _ roles) {
	c.waitForMasters()
	emptyServers := c.newEmptyServers(clustermap.ShardCount)
	c.loseMasters()
	c.blockLinks(c.masters, c.servers)
	c.startNodes(emptyServers...)
	time.Sleep(10 * time.Second)
	c.network.SetPartition(nil)
	time.Sleep(masterFaultDuration)
	c.waitForAddedServers(emptyServers)
}

// recoverMastersFromTwoServers forces a recovery on new addresses, which the stopped servers do not know.
func (c *cluster) recoverMastersFromTwoServers(_, _ roles) {
	c.waitForMasters()
	emptyServers, oldPeers := c.newEmptyServers(clustermap.ShardCount), slices.Clone(c.masters)
	c.replaceMasterHosts(0, 1, 2)
	c.stopNodes(shutDown, c.servers[2:]...)
	require.NoError(c.t, c.declareRecovery(c.masters[0], true))
	c.startNodes(slices.Concat(c.masters, emptyServers)...)
	time.Sleep(masterFaultDuration)
	c.startWithPeers(oldPeers, c.servers...)
	c.waitForAddedServers(emptyServers)
}

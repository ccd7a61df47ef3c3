package wholecluster

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// shortOutageDuration exceeds an election.
const shortOutageDuration = 5 * time.Second

// addressReuse describes a new cluster whose last master has the address of a stopped master of the simulated one.
type addressReuse struct {
	masterCount int
	// earlyServerCount servers start with the masters, and the others after runFaults.
	earlyServerCount int
	// isReplaced makes the simulated cluster replace the stopped master while its first server is down.
	isReplaced bool
	// startsInOutage stops the second master of the simulated cluster before the new cluster starts.
	startsInOutage bool
	runFaults      func(c *cluster, reused *node)
}

func init() {
	loseQuorum := func(c *cluster, _ *node) { c.interruptMasters(masterFaultDuration, c.masters[1]) }
	loseQuorumBriefly := func(c *cluster, _ *node) { c.interruptMasters(shortOutageDuration, c.masters[1]) }
	stopMastersBriefly := func(c *cluster, _ *node) { c.interruptMasters(shortOutageDuration, c.masters[:2]...) }
	// The first address of the server's --masters is the reused one.
	restartServer := func(c *cluster, reused *node) {
		c.stopNodes(shutDown, c.servers[0])
		c.startWithPeers([]*node{reused, c.masters[0], c.masters[1]}, c.servers[0])
		time.Sleep(shortOutageDuration)
	}
	for name, reuse := range map[string]addressReuse{
		"masters-of-a-new-cluster-on-a-reused-address": {masterCount: 1, startsInOutage: true, runFaults: loseQuorum},
		"masters-reused-address-in-a-long-outage":      {masterCount: 3, earlyServerCount: 6, startsInOutage: true, runFaults: loseQuorum},
		"masters-reused-address-before-a-long-outage":  {masterCount: 3, earlyServerCount: 6, runFaults: loseQuorum},
		"masters-reused-address-like-a-recovery":       {masterCount: 3, startsInOutage: true, runFaults: loseQuorum}, // K296
		"masters-reused-address-without-servers":       {masterCount: 3, runFaults: loseQuorumBriefly},
		"masters-reused-address-without-old-masters":   {masterCount: 1, earlyServerCount: 6, runFaults: stopMastersBriefly},
		"masters-reused-address-and-a-server-restart":  {masterCount: 1, earlyServerCount: 6, runFaults: restartServer},
		"masters-former-address-and-an-outdated-set":   {masterCount: 1, earlyServerCount: 6, isReplaced: true, runFaults: restartServer},
		"masters-former-address-in-an-outage":          {masterCount: 3, earlyServerCount: 6, isReplaced: true, runFaults: stopMastersBriefly},
	} {
		scenarios[name] = func(c *cluster, _, _ roles) { c.startSecondClusterOnReusedAddress(reuse) }
	}
}

// startSecondClusterOnReusedAddress requires that the second cluster forms on its own ID, and that c keeps its state and its servers.
func (c *cluster) startSecondClusterOnReusedAddress(reuse addressReuse) {
	c.waitForMasters()
	second, before, reused := c.newSecondCluster(clustermap.ShardCount), c.fetchAddressBook(c.masters[0]), c.masters[2]
	second.masters = second.masters[:reuse.masterCount]
	second.masters[reuse.masterCount-1].address = reused.address
	secondNodes := slices.Concat(second.masters, second.servers)
	defer c.stopNodes(shutDown, secondNodes...)
	c.stopNodes(kill, reused)
	if reuse.isReplaced {
		c.stopNodes(shutDown, c.servers[0])
		c.replaceMasterHosts(2)
		c.startNodes(c.masters[2])
		time.Sleep(10 * time.Second)
		require.NoError(c.t, c.checkVoters())
	}
	time.Sleep(shortOutageDuration)
	c.requireStateSurvives(nil, func() {
		if reuse.startsInOutage {
			c.stopNodes(kill, c.masters[1])
		}
		c.startWithPeers(second.masters, secondNodes[:reuse.masterCount+reuse.earlyServerCount]...)
		time.Sleep(10 * time.Second)
		reuse.runFaults(c, reused)
		c.startWithPeers(second.masters, secondNodes...)
		time.Sleep(masterFaultDuration)
		c.requireOwnServers(second)
		c.stopNodes(shutDown, secondNodes...)
		c.startNodes(c.listNodes()...)
	})
	require.Len(c.t, c.fetchAddressBook(c.masters[0]).Servers, len(before.Servers))
}

package wholecluster

import (
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func init() {
	maps.Copy(scenarios, map[string]func(c *cluster, writable, sealed roles){
		"masters-two-replaced-return-empty":      (*cluster).restartTwoReplacedMastersEmpty,
		"masters-lost-return-during-recovery":    (*cluster).restartLostMasterDuringRecovery,
		"masters-all-replaced-return-empty":      (*cluster).restartWholeReplacedSetEmpty,
		"masters-all-replaced-in-a-minority":     (*cluster).restartReplacedSetWithOneServer,
		"masters-mixed-backups-on-old-addresses": (*cluster).restoreMixedBackupsOnOldAddresses,
	})
}

// replaceAllMasters recovers on empty directories and new addresses.
func (c *cluster) replaceAllMasters() (replaced []*node) {
	c.waitForMasters()
	replaced = c.replaceMasterHosts(0, 1, 2)
	c.restartNodes(shutDown, c.servers...)
	c.startOnBackups(nil)
	return replaced
}

func (c *cluster) eraseMasters(erased []*node) {
	for _, master := range erased {
		c.writeMasterFiles(master, nil)
	}
}

// requireStateSurvives requires that after runFaults, c.masters lead with the events that they had before, and none of replaced does.
func (c *cluster) requireStateSurvives(replaced []*node, runFaults func()) {
	request := &protocol.StatusRequest{MaxEventCount: 1000}
	before, err := callLeader(c, protocol.GetStatus, request)
	require.NoError(c.t, err)
	require.NotEmpty(c.t, before.Events)
	runFaults()
	c.requireNoLeaderAmong(replaced)
	c.waitForMasters()
	after, err := callLeader(c, protocol.GetStatus, request)
	require.NoError(c.t, err)
	require.Subset(c.t, after.Events, before.Events)
}

// interruptMasters stops masters for duration, and then lets them run for as long.
func (c *cluster) interruptMasters(duration time.Duration, masters ...*node) {
	c.stopNodes(kill, masters...)
	time.Sleep(duration)
	c.startNodes(masters...)
	time.Sleep(duration)
}

func (c *cluster) restartTwoReplacedMastersEmpty(_, _ roles) {
	oldPeers, lost := c.replaceTwoMasters()
	c.eraseMasters(lost)
	c.requireStateSurvives(lost, func() {
		c.startWithPeers(oldPeers, lost...)
		time.Sleep(time.Second)
		c.interruptMasters(6*time.Second, c.masters[2])
		c.interruptMasters(6*time.Second, c.listLeaders(c.masters)...)
	})
}

func (c *cluster) restartLostMasterDuringRecovery(_, _ roles) {
	oldPeers := slices.Clone(c.masters)
	c.waitForMasters()
	c.stopNodes(shutDown, c.masters...)
	lost := c.replaceMasterHosts(0, 1)
	c.writeMasterFiles(c.masters[2], nil)
	c.startNodes(c.masters...)
	time.Sleep(5 * time.Second)
	c.startWithPeers(oldPeers, lost[0])
	c.waitForMasters()
	c.requireStateSurvives(lost, func() { c.startWithPeers(oldPeers, lost[1]) })
}

func (c *cluster) restartWholeReplacedSetEmpty(_, _ roles) {
	replaced := c.replaceAllMasters()
	c.eraseMasters(replaced)
	c.requireStateSurvives(replaced, func() {
		c.startWithPeers(replaced, replaced...)
		time.Sleep(5 * time.Second)
		c.interruptMasters(6*time.Second, c.listLeaders(c.masters)...)
		require.Empty(c.t, listAddresses(c.listLeaders(replaced)))
		// As after a power loss, the replaced masters start long before the current ones.
		c.stopNodes(kill, slices.Concat(replaced, c.masters)...)
		c.startWithPeers(replaced, replaced...)
		c.requireNoLeaderAmong(replaced)
		c.startNodes(c.masters...)
	})
}

func (c *cluster) restartReplacedSetWithOneServer(_, _ roles) {
	replaced := c.replaceAllMasters()
	runPartition := func() {
		c.markFaults(unavailable, c.servers[0])
		c.blockLinks(slices.Concat(replaced, c.servers[:1]), slices.Concat(c.masters, c.servers[1:]))
		c.startWithPeers(replaced, replaced...)
		time.Sleep(2 * masterFaultDuration)
		c.network.SetPartition(nil)
		time.Sleep(3 * time.Second)
	}
	c.requireStateSurvives(replaced, runPartition)
	c.stopNodes(shutDown, replaced...)
	c.eraseMasters(replaced)
	c.requireStateSurvives(replaced, runPartition)
}

func (c *cluster) restoreMixedBackupsOnOldAddresses(_, _ roles) {
	backups := c.backUpMasters()
	for _, hasNewerBackup := range []bool{false, true} {
		oldPeers, _ := c.replaceTwoMasters()
		c.stopNodes(shutDown, c.masters...)
		restored := []map[string][]byte{backups[0], nil, nil}
		if hasNewerBackup {
			restored[1], restored[2] = backups[1], c.readMasterFiles(c.masters[2])
		}
		c.runLocked(func() { c.masters = oldPeers })
		c.startOnBackups(restored)
	}
}

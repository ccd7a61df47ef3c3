package wholecluster

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

func init() {
	maps.Copy(scenarios, map[string]func(c *cluster, writable, sealed roles){
		"masters-two-replaced-return-empty":      (*cluster).restartTwoReplacedMastersEmpty,
		"masters-lost-return-during-recovery":    (*cluster).restartLostMasterDuringRecovery,
		"masters-all-replaced-return-empty":      (*cluster).restartWholeReplacedSetEmpty,
		"masters-all-replaced-in-a-minority":     (*cluster).restartReplacedSetWithOneServer,
		"masters-mixed-backups-on-old-addresses": (*cluster).restoreMixedBackupsOnOldAddresses,
		"masters-recovery-with-foreign-server":   (*cluster).recoverMastersWithForeignServer,
		"masters-all-replaced-return-in-outage":  (*cluster).restartReplacedSetDuringOutage,
		"masters-refused-restarts-first":         (*cluster).restartRefusedMasterBeforeReplacement,
		"masters-one-replaced-empty-at-once":     (*cluster).restartReplacedMasterEmptyAtOnce,
		"masters-replacement-crashes-at-once":    (*cluster).restartReplacedMasterAfterReplacementCrash,
		"masters-backups-beside-replaced":        (*cluster).restoreBackupsBesideReplacedMaster,
		"masters-lost-return-before-the-set":     (*cluster).restartLostMasterBeforeNewSet,
		"masters-replaced-empty-without-quorum":  (*cluster).restartReplacedSetEmptyWithoutQuorum,
	})
}

// replaceAllMasters recovers on empty directories and new addresses, which the servers do not know.
func (c *cluster) replaceAllMasters() (replaced []*node) {
	c.waitForMasters()
	replaced = c.replaceMasterHosts(0, 1, 2)
	c.recoverOnBackups(nil)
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
	c.recoverMaster(c.masters[2])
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
		c.recoverOnBackups(restored)
	}
}

// startForeignServer simulates a server of another cluster, which has a leader. It sends heartbeats to masters until the test ends.
func (c *cluster) startForeignServer(masters []*node) {
	set := protocol.MasterSet{Cluster: ^c.id, Version: math.MaxInt64, Addresses: []string{"foreign-master:1"}}
	entry := clustermap.Server{ID: 1, Version: 1, Address: "foreign-server:1"}
	getCluster := func() clustermap.ClusterID { return set.Cluster }
	c.mutex.Lock()
	defer c.mutex.Unlock()
	machine := c.addMachine(entry.Address)
	server := transport.NewServer(transport.ServerConfig{Address: entry.Address, GetCluster: getCluster, Logger: c.logger})
	protocol.ExchangeMasterSet.Handle(server, func(context.Context, *transport.Call, *protocol.MasterSet) (*protocol.MasterSetReport, error) {
		return &protocol.MasterSetReport{MasterSet: set, HasLeader: true}, nil
	})
	c.tasks.Go(func() { _ = server.Serve(machine.Listen(), http.NotFoundHandler()) })
	context.AfterFunc(c.ctx, func() { _ = server.Shutdown(c.ctx) })
	for _, address := range listAddresses(masters) {
		c.tasks.Go(func() {
			client := transport.NewClient(transport.ClientConfig{DialContext: machine.Dial, GetCluster: getCluster})
			defer client.Close()
			request := &protocol.HeartbeatRequest{Cluster: set.Cluster, Server: entry, MasterSet: set}
			for wait.Sleep(c.ctx, 100*time.Millisecond) {
				_, _ = protocol.Heartbeat.CallWithTimeout(c.ctx, time.Second, client, transport.Peer{Address: address}, request)
			}
		})
	}
}

func (c *cluster) recoverMastersWithForeignServer(_, _ roles) {
	c.waitForMasters()
	c.stopNodes(shutDown, c.listNodes()...)
	c.eraseMasters(c.masters)
	require.NoError(c.t, c.declareRecovery(c.masters[0], true))
	c.startForeignServer(c.masters)
	c.startNodes(c.masters[:2]...)
	time.Sleep(10 * time.Second)
	c.restartNodes(shutDown, c.masters[0])
	c.startNodes(c.listNodes()...)
	c.waitForMasters()
}

// restartReplacedSetDuringOutage starts masters that have never seen their successors while all of those are down (K131).
func (c *cluster) restartReplacedSetDuringOutage(_, _ roles) {
	replaced := c.replaceAllMasters()
	c.requireStateSurvives(replaced, func() {
		c.stopNodes(kill, c.masters...)
		c.startWithPeers(replaced, replaced...)
		c.requireNoLeaderAmong(replaced)
		c.requireNoLeaderAmong(replaced)
		c.startNodes(c.masters...)
	})
}

func (c *cluster) restartRefusedMasterBeforeReplacement(_, _ roles) {
	c.waitForMasters()
	oldPeers := slices.Clone(c.masters)
	replaced := c.replaceMasterHosts(0)
	c.startMasters()
	c.eraseMasters(replaced)
	c.startWithPeers(oldPeers, replaced...)
	time.Sleep(5 * time.Second)
	c.stopNodes(kill, slices.Concat(replaced, c.masters)...)
	c.startWithPeers(oldPeers, replaced...)
	c.startNodes(c.masters[1:]...)
	time.Sleep(masterFaultDuration)
	status, err := c.fetchStatus()
	require.NoError(c.t, err)
	require.ElementsMatch(c.t, listAddresses(c.masters), status.Masters)
	c.startMasters()
}

// replaceFollower returns as soon as the status lists the replacement, which is before the leader issues a set.
func (c *cluster) replaceFollower() (oldPeers []*node, old, replacement *node) {
	c.waitForMasters()
	oldPeers, leader := slices.Clone(c.masters), c.listLeaders(c.masters)[0]
	index := slices.IndexFunc(c.masters, func(master *node) bool { return master != leader })
	old = c.replaceMasterHosts(index)[0]
	replacement = c.masters[index]
	c.startNodes(replacement)
	for deadline := time.Now().Add(time.Minute); c.checkVoters() != nil; time.Sleep(time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "the replacement has not joined")
	}
	return oldPeers, old, replacement
}

// checkVoters fails unless the status lists exactly c.masters.
func (c *cluster) checkVoters() error {
	status, err := c.fetchStatus()
	if expected := listAddresses(c.masters); err == nil && !slices.Equal(slices.Sorted(slices.Values(status.Masters)), slices.Sorted(slices.Values(expected))) {
		err = fmt.Errorf("the masters are %v, expected %v", status.Masters, expected)
	}
	return err
}

func (c *cluster) restartReplacedMasterAtOnce(_, _ roles) {
	oldPeers, old, replacement := c.replaceFollower()
	c.startWithPeers(oldPeers, old)
	c.requireNoLeaderAmong([]*node{old})
	require.NoError(c.t, c.checkVoters())
	c.waitForMasters()
	// The replacement can still lose its disk.
	c.stopNodes(shutDown, old, replacement)
	c.writeMasterFiles(replacement, nil)
	c.startNodes(replacement)
	c.waitForMasters()
}

func (c *cluster) restartReplacedMasterEmptyAtOnce(_, _ roles) {
	oldPeers, old, _ := c.replaceFollower()
	c.writeMasterFiles(old, nil)
	c.startWithPeers(oldPeers, old)
	c.requireNoLeaderAmong([]*node{old})
	require.NoError(c.t, c.checkVoters())
	c.waitForMasters()
}

func (c *cluster) restartReplacedMasterAfterReplacementCrash(_, _ roles) {
	oldPeers, old, replacement := c.replaceFollower()
	c.stopNodes(kill, replacement)
	c.startWithPeers(oldPeers, old)
	c.requireNoLeaderAmong([]*node{old})
	require.NoError(c.t, c.checkVoters())
	c.startMasters()
}

// restoreBackupsBesideReplacedMaster gives the leader a configuration in which the running, replaced master is a voter.
func (c *cluster) restoreBackupsBesideReplacedMaster(_, _ roles) {
	backups, oldPeers := c.backUpMasters(), slices.Clone(c.masters)
	old := c.replaceMasterHosts(2)[0]
	c.startMasters()
	c.startWithPeers(oldPeers, old)
	time.Sleep(5 * time.Second)
	c.restoreMasters(backups[:2])
}

// restartLostMasterBeforeNewSet recovers on 3 new addresses while one lost master runs. A second one then completes their quorum.
func (c *cluster) restartLostMasterBeforeNewSet(_, _ roles) {
	c.waitForMasters()
	lost := c.replaceMasterHosts(0, 1, 2)
	c.recoverMaster(c.masters[0])
	c.startNodes(c.masters...)
	time.Sleep(5 * time.Second)
	c.startWithPeers(lost, lost[0])
	c.waitForMasters()
	c.requireStateSurvives(lost, func() { c.startWithPeers(lost, lost[1]) })
}

func (c *cluster) restartReplacedSetEmptyWithoutQuorum(_, _ roles) {
	replaced := c.replaceAllMasters()
	c.eraseMasters(replaced)
	c.requireStateSurvives(replaced, func() {
		c.stopNodes(kill, c.masters[1:]...)
		time.Sleep(5 * time.Second)
		c.startWithPeers(replaced, replaced...)
		time.Sleep(2 * masterFaultDuration)
		c.startNodes(c.masters...)
		time.Sleep(masterFaultDuration)
	})
}

package wholecluster

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func init() {
	maps.Copy(scenarios, map[string]func(c *cluster, writable, sealed roles){
		"masters-empty-without-a-recovery":       (*cluster).startEmptyMastersWithoutRecovery,
		"masters-recovery-beside-a-leader":       (*cluster).declareRecoveryBesideLeader,
		"masters-recovery-in-a-minority":         (*cluster).declareRecoveryInMinority,
		"masters-recovery-on-each":               (*cluster).declareRecoveryOnEachMaster,
		"masters-recovery-directory-is-copied":   (*cluster).startCopiesOfDeclaredDirectory,
		"masters-recovery-crashes-while-growing": (*cluster).crashMastersDuringGrowth,
		"masters-outdated-backups-undeclared":    (*cluster).restoreOutdatedBackupsWithoutRecovery,
		"masters-backup-of-the-only-voter":       (*cluster).restoreBackupOfOnlyVoter,
		"masters-lost-log-beside-a-stopped-one":  (*cluster).loseLogBesideStoppedMaster,
	})
}

// initializeCluster stands for "master init".
func (c *cluster) initializeCluster(first *node) clustermap.ClusterID {
	id, err := master.InitializeCluster(first.directory, c.logger)
	require.NoError(c.t, err)
	return id
}

// declareRecovery stands for "master recover" on the host of a stopped master, and for "confirm-servers".
func (c *cluster) declareRecovery(stopped *node, isForced bool) error {
	c.runLocked(func() { stopped.machine = c.addMachine(stopped.address) })
	_, err := master.DeclareRecovery(c.ctx, master.RecoveryConfig{
		Directory: stopped.directory, Cluster: c.id, Endpoints: listAddresses(c.servers), IsForced: isForced, AreServersConfirmed: true,
		Network: transport.Network{DialContext: stopped.machine.Dial}, Logger: c.logger.With("node", stopped.name),
	})
	if err == nil {
		c.declaredSet = c.inspectMaster(stopped).MasterSet
	}
	return err
}

func (c *cluster) inspectMaster(stopped *node) master.DirectorySummary {
	summary, err := master.InspectDirectory(stopped.directory, c.id, c.logger)
	require.NoError(c.t, err)
	return summary
}

// recoverLostMajority stands for an operator, who declares a recovery only if at most half of the stopped masters have
// a directory that has caught up with all of them since the last recovery. Other faults may keep servers from answering.
func (c *cluster) recoverLostMajority() {
	var current []*node
	for _, stopped := range c.masters {
		if set := c.inspectMaster(stopped).MasterSet; len(set.Addresses) == len(c.masters) && !c.declaredSet.StartsAfter(set) {
			current = append(current, stopped)
		}
	}
	if 2*len(current) <= len(c.masters) {
		require.NoError(c.t, c.declareRecovery(append(current, c.masters...)[0], true))
	}
}

// recoverMaster declares a recovery that must need no force.
func (c *cluster) recoverMaster(stopped *node) {
	require.NoError(c.t, c.declareRecovery(stopped, false))
}

// loseMasters restarts all masters on empty directories, with a declared recovery.
func (c *cluster) loseMasters() {
	c.stopNodes(shutDown, c.masters...)
	c.eraseMasters(c.masters)
	c.recoverMaster(c.masters[0])
	c.startNodes(c.masters...)
}

func (c *cluster) startEmptyMastersWithoutRecovery(_, _ roles) {
	c.waitForMasters()
	for _, erased := range [][]*node{c.masters[1:], c.masters} {
		c.stopNodes(shutDown, c.masters...)
		c.eraseMasters(erased)
		c.startNodes(c.masters...)
		c.requireNoLeaderAmong(c.masters)
		c.readAllPhotos()
		c.stopNodes(shutDown, c.masters[0])
		c.recoverMaster(c.masters[0])
		c.startMasters()
	}
}

func (c *cluster) declareRecoveryBesideLeader(_, _ roles) {
	c.waitForMasters()
	other := c.newMaster("other")
	require.ErrorIs(c.t, c.declareRecovery(other, true), errcode.Conflict)
	c.stopNodes(shutDown, c.servers...)
	time.Sleep(shortOutageDuration)
	c.stopNodes(shutDown, c.masters[0])
	time.Sleep(shortOutageDuration)
	require.ErrorIs(c.t, c.declareRecovery(c.masters[0], true), errcode.Conflict, "only the masters know of their leader")
	c.requireStateSurvives([]*node{other}, func() {
		c.startWithPeers([]*node{other}, other)
		c.startNodes(c.listNodes()...)
	})
}

// declareRecoveryInMinority forces a recovery in the end. It must replace the leader of the majority once the partition ends.
func (c *cluster) declareRecoveryInMinority(_, _ roles) {
	c.waitForMasters()
	replaced, recovered := c.masters, c.newMaster("recovered")
	c.markFaults(unavailable, c.servers[:2]...)
	c.blockLinks(append([]*node{recovered}, c.servers[:2]...), slices.Concat(replaced, c.servers[2:]))
	time.Sleep(shortOutageDuration)
	c.markFaults(unavailable, c.servers...)
	err := c.declareRecovery(recovered, false)
	require.ErrorContains(c.t, err, fmt.Sprintf("2 of %d known servers", serverCount))
	require.NoError(c.t, c.declareRecovery(recovered, true))
	c.runLocked(func() { c.masters = []*node{recovered} })
	c.startNodes(recovered)
	// The recovered master must adopt what the other leader does meanwhile.
	c.sendWrites()
	require.NoError(c.t, c.runOnVolume(protocol.OperationSeal, c.writableVolume))
	time.Sleep(masterFaultDuration)
	c.sendWrites()
	c.network.SetPartition(nil)
	time.Sleep(shortOutageDuration)
	c.requireNoLeaderAmong(replaced)
	c.waitForMasters()
}

func (c *cluster) declareRecoveryOnEachMaster(_, _ roles) {
	c.waitForMasters()
	c.requireStateSurvives(nil, func() {
		c.stopNodes(shutDown, c.masters...)
		for _, stopped := range c.masters {
			c.recoverMaster(stopped)
			time.Sleep(time.Second)
		}
		c.startNodes(c.masters...)
	})
}

func (c *cluster) startCopiesOfDeclaredDirectory(_, _ roles) {
	c.stopNodes(shutDown, c.masters...)
	c.recoverMaster(c.masters[0])
	files := c.readMasterFiles(c.masters[0])
	for _, copied := range c.masters {
		c.writeMasterFiles(copied, files)
	}
	c.startNodes(c.masters...)
	time.Sleep(shortOutageDuration)
	leaders := c.listLeaders(c.masters)
	require.Len(c.t, leaders, 1)
	replaced := slices.DeleteFunc(slices.Clone(c.masters), func(listed *node) bool { return listed == leaders[0] })
	c.requireNoLeaderAmong(replaced)
	c.stopNodes(shutDown, replaced...)
	c.eraseMasters(replaced)
	c.startMasters()
}

// crashMastersDuringGrowth kills all masters as soon as the first has added a second, whose vote it then needs.
func (c *cluster) crashMastersDuringGrowth(_, _ roles) {
	c.loseMasters()
	for deadline := time.Now().Add(time.Minute); len(c.fetchMasterState(c.masters[0]).Masters) < 2; time.Sleep(time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "no master has joined")
	}
	c.restartNodes(kill, c.masters...)
	c.waitForMasters()
}

// restoreOutdatedBackupsWithoutRecovery must not bring back the replaced master that the backups name.
func (c *cluster) restoreOutdatedBackupsWithoutRecovery(_, _ roles) {
	backups := c.backUpMasters()
	c.replaceMasterHosts(2)
	c.startMasters()
	c.requireStateSurvives(nil, func() {
		c.stopNodes(shutDown, c.masters...)
		for index, files := range backups[:2] {
			c.writeMasterFiles(c.masters[index], files)
		}
		c.startNodes(c.masters[:2]...)
		c.requireNoLeaderAmong(c.masters[:2])
		c.recoverMaster(c.masters[2])
		c.startNodes(c.masters...)
	})
}

// loseLogBesideStoppedMaster needs the vote of a master that has only its identity file.
func (c *cluster) loseLogBesideStoppedMaster(_, _ roles) {
	c.waitForMasters()
	c.requireStateSurvives(nil, func() {
		c.stopNodes(shutDown, c.masters...)
		files := c.readMasterFiles(c.masters[0])
		delete(files, "raft.db")
		c.writeMasterFiles(c.masters[0], files)
		c.startNodes(c.masters[:2]...)
		time.Sleep(masterFaultDuration)
		require.Len(c.t, c.listLeaders(c.masters), 1)
		c.startNodes(c.masters...)
	})
}

// restoreBackupOfOnlyVoter returns a log whose master elects itself without a vote, and in a higher term.
func (c *cluster) restoreBackupOfOnlyVoter(_, _ roles) {
	first := c.masters[0]
	c.stopNodes(shutDown, c.masters...)
	c.recoverMaster(first)
	c.startNodes(first)
	time.Sleep(shortOutageDuration)
	c.stopNodes(shutDown, first)
	backup := c.readMasterFiles(first)
	c.startMasters()
	c.requireStateSurvives(nil, func() {
		c.stopNodes(shutDown, first)
		c.writeMasterFiles(first, backup)
		time.Sleep(masterFaultDuration)
		c.blockLinks(c.masters[:1], c.listNodes()[1:])
		c.startNodes(first)
		time.Sleep(masterFaultDuration)
		c.network.SetPartition(nil)
	})
}

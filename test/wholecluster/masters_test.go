package wholecluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// masterFaultDuration exceeds the delays after which a server is down, and after which masters act without a leader.
const masterFaultDuration = 25 * time.Second

func init() {
	maps.Copy(scenarios, map[string]func(c *cluster, writable, sealed roles){
		"masters-leader-without-servers":        (*cluster).partitionLeaderFromServers,
		"masters-only-proxy-without-leader":     (*cluster).partitionOnlyProxyFromLeader,
		"masters-reached-by-one-server":         (*cluster).partitionMastersFromMostServers,
		"masters-without-running-servers":       (*cluster).keepLeaderWithoutServers,
		"masters-one-replaced-returns":          (*cluster).restartReplacedMaster,
		"masters-one-replaced-returns-at-once":  (*cluster).restartReplacedMasterAtOnce,
		"masters-two-replaced-return":           (*cluster).restartTwoReplacedMasters,
		"masters-two-replaced-return-first":     (*cluster).restartReplacedMastersFirst,
		"masters-two-replaced-elect-a-leader":   (*cluster).restartReplacedMastersInPartition,
		"masters-all-replaced-return":           (*cluster).restartWholeReplacedSet,
		"masters-backups-with-old-addresses":    (*cluster).restoreBackupsOnNewAddresses,
		"masters-backups-on-their-addresses":    (*cluster).restoreBackupsOnOldAddresses,
		"masters-recovery-with-unwritten-fence": (*cluster).recoverMastersWithUnwrittenFences,
	})
}

func (c *cluster) newMaster(name string) *node {
	return &node{name: name, address: name + ":1", directory: c.t.TempDir()}
}

// fetchMasterState returns the zero value if asked does not answer.
func (c *cluster) fetchMasterState(asked *node) *protocol.MasterState {
	state, _ := protocol.GetMasterState.CallWithTimeout(c.ctx, time.Second, c.connections, transport.Peer{Address: asked.address}, &protocol.Empty{})
	return cmp.Or(state, &protocol.MasterState{})
}

// listLeaders returns those of masters that claim to lead.
func (c *cluster) listLeaders(masters []*node) (leaders []*node) {
	for index, state := range parallel.Map(masters, c.fetchMasterState) {
		if state.IsLeader {
			leaders = append(leaders, masters[index])
		}
	}
	return leaders
}

func (c *cluster) blockLinks(first, second []*node) {
	a, b := listAddresses(first), listAddresses(second)
	c.network.SetPartition(func(sender, receiver string) bool {
		return slices.Contains(a, sender) && slices.Contains(b, receiver) || slices.Contains(b, sender) && slices.Contains(a, receiver)
	})
}

// waitForMasters waits until c.masters are the voters and have caught up, and the servers have heard of them.
func (c *cluster) waitForMasters() {
	c.leader.AddAddresses(listAddresses(c.masters))
	c.waitUntil("the masters have caught up", func() error {
		status, err := c.fetchStatus()
		if err != nil {
			return err
		}
		isBehind := func(listed protocol.MasterStatus) bool {
			return listed.Role == protocol.RoleDown || listed.Role == protocol.RoleCatchingUp || !slices.Contains(listAddresses(c.masters), listed.Address)
		}
		if len(status.MasterStatuses) != len(c.masters) || slices.ContainsFunc(status.MasterStatuses, isBehind) {
			return fmt.Errorf("the masters are %+v, expected %v", status.MasterStatuses, listAddresses(c.masters))
		}
		return nil
	})
	c.waitForRecovery()
	time.Sleep(3 * protocol.HeartbeatInterval)
}

// replaceMasterHosts stops the masters at indexes, and returns them. Their empty replacements are not started.
func (c *cluster) replaceMasterHosts(indexes ...int) (replaced []*node) {
	for _, index := range indexes {
		old := c.masters[index]
		c.stopNodes(shutDown, old)
		replaced = append(replaced, old)
		c.runLocked(func() { c.masters[index] = c.newMaster("new-" + old.name) })
	}
	return replaced
}

// startWithPeers starts masters whose flags still name peers.
func (c *cluster) startWithPeers(peers []*node, started ...*node) {
	current := c.masters
	c.runLocked(func() { c.masters = peers })
	c.startNodes(started...)
	c.runLocked(func() { c.masters = current })
}

// replaceTwoMasters follows the procedure for two masters that are lost with their addresses.
func (c *cluster) replaceTwoMasters() (oldPeers, lost []*node) {
	oldPeers = slices.Clone(c.masters)
	c.waitForMasters()
	c.stopNodes(shutDown, c.masters...)
	c.writeMasterFiles(c.masters[2], nil)
	lost = c.replaceMasterHosts(0, 1)
	c.recoverMaster(c.masters[2])
	c.startNodes(c.masters...)
	c.waitForMasters()
	return oldPeers, lost
}

func (c *cluster) requireNoLeaderAmong(replaced []*node) {
	for endTime := time.Now().Add(masterFaultDuration); time.Now().Before(endTime); time.Sleep(pollInterval) {
		require.Empty(c.t, listAddresses(c.listLeaders(replaced)), "a replaced master leads")
	}
}

func (c *cluster) requireNoRepairDuringPartition() {
	request := &protocol.StatusRequest{MaxEventCount: 1000}
	before, err := callLeader(c, protocol.GetStatus, request)
	require.NoError(c.t, err)
	time.Sleep(masterFaultDuration)
	status, err := callLeader(c, protocol.GetStatus, request)
	require.NoError(c.t, err)
	for _, server := range status.Servers {
		require.True(c.t, server.IsLive, "%+v", server)
	}
	for _, event := range status.Events {
		require.False(c.t, event.Volume != 0 && !slices.Contains(before.Events, event), "%+v", event)
	}
	c.waitUntil("a seal succeeds", func() error { return c.runOnVolume(protocol.OperationSeal, c.writableVolume) })
}

func (c *cluster) partitionLeaderFromServers(_, _ roles) {
	c.waitForMasters()
	leaders := c.listLeaders(c.masters)
	c.blockLinks(leaders, c.servers)
	c.requireNoRepairDuringPartition()
	require.Empty(c.t, listAddresses(c.listLeaders(leaders)), "a master that no server reaches still leads")
}

// partitionOnlyProxyFromLeader leaves the path from the servers over both followers to the leader.
func (c *cluster) partitionOnlyProxyFromLeader(_, sealed roles) {
	c.waitForMasters()
	// The fault outlasts the interval of the automatic rebalance, which an operator's move suspends.
	require.NoError(c.t, c.moveShard(sealed))
	leader := c.listLeaders(c.masters)[0]
	followers := slices.DeleteFunc(slices.Clone(c.masters), func(listed *node) bool { return listed == leader })
	servers := listAddresses(c.servers)
	isBlocked := func(first, second string) bool {
		return first == leader.address && second == followers[0].address ||
			(first == leader.address || first == followers[1].address) && slices.Contains(servers, second)
	}
	c.network.SetPartition(func(sender, receiver string) bool { return isBlocked(sender, receiver) || isBlocked(receiver, sender) })
	time.Sleep(masterFaultDuration)
	c.requireNoRepairDuringPartition()
}

func (c *cluster) partitionMastersFromMostServers(_, _ roles) {
	c.blockLinks(c.masters, c.servers[1:])
	c.requireNoRepairDuringPartition()
}

func (c *cluster) keepLeaderWithoutServers(_, _ roles) {
	c.waitForMasters()
	leaders := c.listLeaders(c.masters)
	c.stopNodes(cutPower, c.servers...)
	c.requireNoLeaderAmong(slices.DeleteFunc(slices.Clone(c.masters), func(listed *node) bool { return listed == leaders[0] }))
}

func (c *cluster) restartReplacedMaster(_, _ roles) {
	c.waitForMasters()
	oldPeers := slices.Clone(c.masters)
	old := c.replaceMasterHosts(0)[0]
	c.startNodes(c.masters...)
	c.waitForMasters()
	for _, isEmpty := range []bool{false, true} {
		if isEmpty { // Beside a stopped master, that would be the procedure for a replacement.
			c.writeMasterFiles(old, nil)
			c.startWithPeers(oldPeers, old)
			time.Sleep(time.Second)
		}
		c.stopNodes(shutDown, c.masters[0])
		c.startWithPeers(oldPeers, old)
		c.requireNoLeaderAmong([]*node{old})
		status, err := c.fetchStatus()
		require.NoError(c.t, err)
		require.ElementsMatch(c.t, listAddresses(c.masters), status.Masters)
		c.stopNodes(shutDown, old)
		c.startNodes(c.masters...)
		c.waitForMasters()
	}
	c.stopNodes(shutDown, c.masters[0])
	c.runLocked(func() { c.masters = oldPeers })
	c.writeMasterFiles(old, nil)
	c.startNodes(old)
	c.waitForMasters()
}

func (c *cluster) restartTwoReplacedMasters(_, _ roles) {
	oldPeers, lost := c.replaceTwoMasters()
	c.startWithPeers(oldPeers, lost...)
	c.requireNoLeaderAmong(lost)
	c.waitForMasters()
}

// restartReplacedMastersFirst leaves only the disks of the servers as evidence of the replacement.
func (c *cluster) restartReplacedMastersFirst(_, _ roles) {
	oldPeers, lost := c.replaceTwoMasters()
	c.stopNodes(cutPower, c.listNodes()...)
	c.startNodes(c.servers...)
	c.startWithPeers(oldPeers, lost...)
	c.requireNoLeaderAmong(lost)
	c.startNodes(c.masters...)
	c.waitForMasters()
}

// restartReplacedMastersInPartition lets the leader of the replaced masters, which has the highest term, reach the third master.
func (c *cluster) restartReplacedMastersInPartition(_, _ roles) {
	oldPeers, lost := c.replaceTwoMasters()
	c.blockLinks(lost, c.listNodes())
	c.startWithPeers(oldPeers, lost...)
	time.Sleep(masterFaultDuration)
	require.Len(c.t, c.listLeaders(lost), 1)
	before, err := c.fetchStatus()
	require.NoError(c.t, err)
	c.network.SetPartition(nil)
	time.Sleep(3 * time.Second)
	c.requireNoLeaderAmong(lost)
	c.waitForMasters()
	after, err := c.fetchStatus()
	require.NoError(c.t, err)
	require.Equal(c.t, before.Events, after.Events)
}

func (c *cluster) backUpMasters() (backups []map[string][]byte) {
	c.waitForMasters()
	for _, source := range c.masters {
		c.stopNodes(shutDown, source)
		backups = append(backups, c.readMasterFiles(source))
		c.startNodes(source)
		c.waitForMasters()
	}
	return backups
}

// restoreMasters follows the procedure for backups.
func (c *cluster) restoreMasters(backups []map[string][]byte) {
	c.stopNodes(shutDown, c.masters...)
	c.recoverOnBackups(backups)
}

func (c *cluster) recoverOnBackups(backups []map[string][]byte) {
	for index, files := range backups {
		c.writeMasterFiles(c.masters[index], files)
	}
	c.recoverMaster(c.masters[0])
	c.startMasters()
}

func (c *cluster) startMasters() {
	c.startNodes(c.masters...)
	c.waitForMasters()
}

func (c *cluster) restartWholeReplacedSet(_, _ roles) {
	backups := c.backUpMasters()
	old := c.replaceMasterHosts(0, 1, 2)
	c.recoverOnBackups(backups)
	c.startWithPeers(old, old...)
	c.requireNoLeaderAmong(old)
	c.stopNodes(shutDown, c.masters...)
	c.requireNoLeaderAmong(old)
	c.startNodes(c.masters...)
	c.waitForMasters()
}

func (c *cluster) restoreBackupsOnNewAddresses(_, _ roles) {
	backups := c.backUpMasters()
	for index := range 2 {
		c.replaceMasterHosts(index)
		c.startNodes(c.masters...)
		c.waitForMasters()
		c.restoreMasters(backups)
	}
	// The only master with a log is no voter in it.
	c.restoreMasters([]map[string][]byte{backups[0], nil, nil})
}

func (c *cluster) restoreBackupsOnOldAddresses(_, _ roles) {
	backups := c.backUpMasters()
	oldPeers, _ := c.replaceTwoMasters()
	newPeers := c.masters
	c.stopNodes(shutDown, newPeers...)
	c.runLocked(func() { c.masters = oldPeers })
	c.restoreMasters(backups)
	c.startWithPeers(newPeers, newPeers[:2]...)
	c.requireNoLeaderAmong(newPeers[:2])
}

// recoverMastersWithUnwrittenFences fails the fence on every server, and so on whichever reports a volume first.
func (c *cluster) recoverMastersWithUnwrittenFences(_, _ roles) {
	c.setDiskHook(func(_ *node, operation memfs.Operation, path string) error {
		if slices.Contains(mutatingOperations, operation) && strings.Contains(path, "identity") {
			return syscall.ENOSPC
		}
		return nil
	})
	c.loseMasters()
	c.waitUntil("the leader has adopted the placements", func() error {
		_, statusErr := c.fetchStatus()
		_, err := c.fetchPlacement(c.sealedVolume)
		return errors.Join(statusErr, err)
	})
}

package consensus

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// precedesRecovery reports whether a recovery has been declared since the master was admitted.
func (i identity) precedesRecovery() bool { return i.isAdmitted() && i.Newest.StartsAfter(i.Own) }

// isSuperseded reports whether the master on address must neither vote nor lead, because it has been removed or precedes a recovery.
func (i identity) isSuperseded(address string) bool {
	return i.precedesRecovery() || i.Newest.IsNewerThan(i.Own) && i.Own.Contains(address) && !i.Newest.Contains(address)
}

// isLogOutdated reports whether a log with the sorted voters lacks the configuration of the newest set. Its master may vote, but not lead.
func (i identity) isLogOutdated(voters []string) bool {
	return i.Newest.IsNewerThan(i.Own) && slices.Equal(voters, i.Own.Addresses) && !slices.Equal(voters, i.Newest.Addresses)
}

// wasRemovedBy reports whether a leader with leaderSet, whose voters omit address, has removed the master since its log was last
// caught up. The leader issues the set that omits the master only later, so leaderSet may still be the newest and contain it.
func (i identity) wasRemovedBy(leaderSet protocol.MasterSet, address string) bool {
	return i.isSuperseded(address) || i.Own.Contains(address) && leaderSet.Contains(address) && !i.Newest.IsNewerThan(leaderSet)
}

// mergeSet ignores a set that no leader has issued.
func (i *identity) mergeSet(set protocol.MasterSet) {
	if set.Cluster = 0; set.Version != 0 && len(set.Addresses) > 0 && set.IsNewerThan(i.Newest) {
		i.Newest = set
	}
}

func (i *identity) replaceOwnSet(set protocol.MasterSet) {
	set.Cluster = 0
	i.mergeSet(set)
	i.Own, i.RefusedPeers = set, nil
}

// membership is what a master knows of its part in the cluster.
type membership struct {
	// storeMutex serializes the writes of current. It is locked before mutex, which is never held during I/O.
	storeMutex wait.Mutex
	mutex      sync.Mutex
	current    identity
	// serverReportCount counts the heartbeats and replies of servers.
	serverReportCount atomic.Uint64
	// isChecked is set once a poll of the other nodes has found the master not superseded. It never reverts.
	isChecked atomic.Bool
}

func (m *membership) getIdentity() identity {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.current
}

func (m *membership) updateIdentity(update func(*identity)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(&m.current)
}

func (n *Node) storeIdentity() error {
	n.membership.storeMutex.Lock()
	defer n.membership.storeMutex.Unlock()
	return n.storage.storeIdentity(n.membership.getIdentity())
}

// GetMasterSet returns the last set in which the master was caught up.
func (n *Node) GetMasterSet() protocol.MasterSet {
	set := n.membership.getIdentity().Own
	set.Cluster = n.config.Cluster
	return set
}

// RecordServerReport merges the newest set that a server knows, and reports whether the master must refuse its
// heartbeat. A server stays with the leader that accepts it, so it would not return to the masters of that set.
func (n *Node) RecordServerReport(set protocol.MasterSet) (isRefused bool) {
	n.mergeReportedSet(set)
	n.membership.serverReportCount.Add(1)
	return n.isBehindNewestSet()
}

func (n *Node) mergeReportedSet(set protocol.MasterSet) {
	if set.Cluster == n.config.Cluster {
		n.membership.updateIdentity(func(current *identity) { current.mergeSet(set) })
	}
}

// isBehindNewestSet reports whether the newest set keeps the master from leading.
func (n *Node) isBehindNewestSet() bool {
	current := n.membership.getIdentity()
	return current.Newest.IsNewerThan(current.Own) && (current.isSuperseded(n.config.Address) || current.isLogOutdated(mergeAddresses(n.listVoters())))
}

// mayLead is needed beside the vote gate, because the only voter of a configuration elects itself without a request.
func (n *Node) mayLead() bool {
	return n.membership.isChecked.Load() && n.membership.getIdentity().isAdmitted() && !n.isBehindNewestSet()
}

// listRelatedMasters returns the masters from which this one may catch up.
func (n *Node) listRelatedMasters() []string {
	addresses := mergeAddresses(n.config.Peers, n.listVoters())
	if newest := n.membership.getIdentity().Newest; newest.Contains(n.config.Address) {
		return mergeAddresses(addresses, newest.Addresses)
	}
	return addresses
}

// isNonMember reports whether the master on address is in no set that this one could still belong to.
func (n *Node) isNonMember(address string) bool {
	current := n.membership.getIdentity()
	return current.Own.Version != 0 && current.Own.Contains(n.config.Address) && !current.Newest.Contains(address) && !slices.Contains(n.listVoters(), address)
}

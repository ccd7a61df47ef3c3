package consensus

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// maxFormerAddressCount bounds the size of a set, which every heartbeat carries.
const maxFormerAddressCount = 32

var masterSetsKey = recordKey{stableBucket, "MasterSets"}

// storedSets is the record under masterSetsKey.
type storedSets struct {
	// Own is the last set in which this log was caught up. It is empty in a new or readdressed log.
	Own protocol.MasterSet `cbor:"1,keyasint"`
	// Newest is the set with the highest version that any master or server has reported.
	Newest protocol.MasterSet `cbor:"2,keyasint"`
	// Cluster is the one to which Newest and HasSeenSuccessor refer.
	Cluster clustermap.ClusterID `cbor:"3,keyasint,omitempty"`
	// HasSeenSuccessor is set once a set that omits the master has had a leader while this log was open. The log is then
	// known not to belong to a recovery, and starts no takeover.
	HasSeenSuccessor bool `cbor:"4,keyasint,omitempty"`
	// InactiveSuccessors holds Newest for each earlier value of Cluster that had HasSeenSuccessor. The slice is never modified in place.
	InactiveSuccessors []protocol.MasterSet `cbor:"5,keyasint,omitempty"`
	// RefusedPeers is the Config.Peers with which a leader has refused to add the master, since Own was last set.
	RefusedPeers []string `cbor:"6,keyasint,omitempty"`
}

// switchCluster keeps HasSeenSuccessor by cluster, so that foreign servers can neither set nor clear it for the master's own.
func (s *storedSets) switchCluster(cluster clustermap.ClusterID) {
	previous := *s
	*s = storedSets{Own: s.Own, Newest: s.Own, Cluster: cluster, RefusedPeers: s.RefusedPeers}
	for _, set := range previous.InactiveSuccessors {
		if set.Cluster != cluster {
			s.InactiveSuccessors = append(s.InactiveSuccessors, set)
		} else if set.Cluster = 0; set.Version > s.Own.Version {
			s.Newest, s.HasSeenSuccessor = set, true
		}
	}
	if previous.HasSeenSuccessor {
		previous.Newest.Cluster = previous.Cluster
		s.InactiveSuccessors = append(s.InactiveSuccessors, previous.Newest)
	}
}

// isSuperseded reports whether a set that is newer than the own one names other masters than group.
func (s storedSets) isSuperseded(group []string) bool {
	return s.Newest.Version > s.Own.Version && !slices.Equal(s.Newest.Addresses, group)
}

// isReplaced reports whether the master on address has been removed since its log was last caught up.
func (s storedSets) isReplaced(address string) bool {
	return s.Newest.Version > s.Own.Version && s.Own.Contains(address) && !s.Newest.Contains(address)
}

// wasRemovedBy reports whether a leader with leaderSet, whose voters omit address, has removed the master since its log was last
// caught up. The leader issues the set that omits the master only later, so leaderSet may still be the newest and contain it.
func (s storedSets) wasRemovedBy(leaderSet protocol.MasterSet, address string) bool {
	return s.isReplaced(address) || s.Own.Contains(address) && leaderSet.Contains(address) && leaderSet.Version >= s.Newest.Version
}

// buildNextSet returns the set of voters that follows the newest one.
func (s storedSets) buildNextSet(version uint64, voters []string) protocol.MasterSet {
	var former []string
	for _, address := range slices.Concat(s.Newest.FormerAddresses, s.Newest.Addresses) {
		if !slices.Contains(voters, address) {
			former = append(former, address)
		}
	}
	return protocol.MasterSet{Version: version, Addresses: voters, FormerAddresses: former[max(len(former)-maxFormerAddressCount, 0):]}
}

// masterSets is what a master knows of the sets of its cluster.
type masterSets struct {
	mutex   sync.Mutex
	current storedSets
	// serverReportCount counts the heartbeats and replies of servers.
	serverReportCount atomic.Uint64
	// checkedVersion is that of the newest set at the last check that has left the master a member.
	checkedVersion atomic.Uint64
	// isMember is set once a check has found that the master may vote and lead. It never reverts.
	isMember atomic.Bool
}

func (m *masterSets) getSets() storedSets {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.current
}

func (m *masterSets) mergeSet(set protocol.MasterSet) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if set.Cluster != 0 && m.current.Cluster != 0 && set.Cluster != m.current.Cluster {
		m.current.switchCluster(set.Cluster)
	}
	m.current.Cluster = cmp.Or(set.Cluster, m.current.Cluster)
	if set.Cluster = 0; set.Version > m.current.Newest.Version {
		m.current.Newest = set
	}
}

func (m *masterSets) setSuccessorSeen(hasSeenSuccessor bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.current.HasSeenSuccessor = hasSeenSuccessor
}

func (m *masterSets) replaceOwnSet(set protocol.MasterSet) {
	m.mergeSet(set)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.current.Own, m.current.RefusedPeers = set, nil
}

func (m *masterSets) setRefusedPeers(peers []string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.current.RefusedPeers = peers
}

// loadSets takes voters as the own set of a log that has no record.
func (n *Node) loadSets(voters []string) error {
	if encoded := n.storage.getRecord(masterSetsKey); encoded != nil {
		return cbor.Unmarshal(encoded, &n.sets.current)
	}
	n.sets.replaceOwnSet(protocol.MasterSet{Addresses: mergeAddresses(voters)})
	return n.storeSets()
}

func (n *Node) storeSets() error {
	encoded, err := cbor.Marshal(n.sets.getSets())
	if err != nil || slices.Equal(encoded, n.storage.getRecord(masterSetsKey)) {
		return err
	}
	return n.storage.Set([]byte(masterSetsKey.key), encoded)
}

// GetMasterSet returns the last set in which the master was caught up.
func (n *Node) GetMasterSet() protocol.MasterSet {
	set := n.sets.getSets().Own
	set.Cluster = n.config.Client.GetCluster()
	return set
}

// RecordServerReport merges the newest set that a server of this cluster knows, and reports whether the master must refuse
// its heartbeat. A server stays with the leader that accepts it, so it would not return to the masters of that set.
func (n *Node) RecordServerReport(set protocol.MasterSet) (isRefused bool) {
	n.mergeReportedSet(set)
	n.sets.serverReportCount.Add(1)
	sets := n.sets.getSets()
	return sets.Newest.Version != n.sets.checkedVersion.Load() && sets.isSuperseded(n.listGroup())
}

// getPresumedCluster returns the cluster whose sets apply to the master, or zero. Without a cluster ID, the
// servers' heartbeats decide, as they do when a leader chooses the ID.
func (n *Node) getPresumedCluster() clustermap.ClusterID {
	cluster := n.config.Client.GetCluster()
	if cluster == 0 && n.config.GetPluralityCluster != nil {
		cluster = n.config.GetPluralityCluster()
	}
	return cmp.Or(cluster, n.sets.getSets().Cluster)
}

// mergeReportedSet ignores the set of another cluster.
func (n *Node) mergeReportedSet(set protocol.MasterSet) {
	if set.Cluster != 0 && set.Cluster == cmp.Or(n.getPresumedCluster(), set.Cluster) {
		n.sets.mergeSet(set)
	}
}

// listGroup returns the sorted voters, or those with which an empty log would be bootstrapped.
func (n *Node) listGroup() []string { return mergeAddresses(n.ListMasters()) }

func (n *Node) isClusterProvisional() bool {
	return n.config.IsClusterProvisional != nil && n.config.IsClusterProvisional()
}

// listRelatedMasters returns the masters from which this one may catch up. Without a final cluster ID, its own address does not
// relate it to the newest set, because a new cluster may have reused that address. It must share another one, current or former.
func (n *Node) listRelatedMasters() []string {
	addresses, newest := mergeAddresses(n.config.Peers, n.listVoters()), n.sets.getSets().Newest
	isShared := func(address string) bool {
		return address != n.config.Address && (newest.Contains(address) || slices.Contains(newest.FormerAddresses, address))
	}
	if newest.Contains(n.config.Address) && (!n.isClusterProvisional() || slices.ContainsFunc(addresses, isShared)) {
		return mergeAddresses(addresses, newest.Addresses)
	}
	return addresses
}

// isUnrelated reports whether the master on address may belong to another cluster, although it has passed Config.CheckCluster.
func (n *Node) isUnrelated(address string) bool {
	return n.isClusterProvisional() && !slices.Contains(n.listRelatedMasters(), address)
}

// isOutsider reports whether the master on address is in no set that this one could still belong to.
func (n *Node) isOutsider(address string) bool {
	sets := n.sets.getSets()
	return sets.Own.Version != 0 && sets.Own.Contains(n.config.Address) && !sets.Newest.Contains(address) && !slices.Contains(n.listVoters(), address)
}

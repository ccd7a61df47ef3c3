package consensus

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/hashicorp/raft"

	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	setCheckInterval = 500 * time.Millisecond
	// serverSampleSize is the number of servers that one check asks for the newest set.
	serverSampleSize = 5
	// takeoverDelay is the time for which a whole replaced set looks for its successors before it takes them for lost.
	takeoverDelay = 15 * time.Second
)

var masterSetsKey = recordKey{stableBucket, "MasterSets"}

// storedSets is the record under masterSetsKey.
type storedSets struct {
	// Own is the last set in which this log was caught up. It is empty in a new or readdressed log.
	Own protocol.MasterSet `cbor:"1,keyasint"`
	// Newest is the set with the highest version that any master or server has reported.
	Newest protocol.MasterSet `cbor:"2,keyasint"`
}

// isReplaced reports whether the master on address has been removed since its log was last caught up.
func (s storedSets) isReplaced(address string) bool {
	return s.Newest.Version > s.Own.Version && s.Own.Contains(address) && !s.Newest.Contains(address)
}

// masterSets is what a master knows of the sets of its cluster.
type masterSets struct {
	mutex   sync.Mutex
	current storedSets
	// serverReportCount counts the heartbeats and replies of servers.
	serverReportCount atomic.Uint64
	// isChecked is set by the first check.
	isChecked atomic.Bool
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
	if set.Cluster = 0; set.Version > m.current.Newest.Version {
		m.current.Newest = set
	}
}

func (m *masterSets) replaceOwnSet(set protocol.MasterSet) {
	m.mergeSet(set)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.current.Own = set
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

// RecordServerReport merges the newest set that a server of this cluster knows, and reports whether the master is replaced.
func (n *Node) RecordServerReport(set protocol.MasterSet) (isReplaced bool) {
	n.mergeReportedSet(set)
	n.sets.serverReportCount.Add(1)
	return n.sets.getSets().isReplaced(n.config.Address)
}

// mergeReportedSet reports whether set is the newest one, and is newer than the own one.
func (n *Node) mergeReportedSet(set protocol.MasterSet) (isSuccessor bool) {
	if set.Cluster == 0 || set.Cluster != n.config.Client.GetCluster() {
		return false
	}
	n.sets.mergeSet(set)
	sets := n.sets.getSets()
	return set.Version == sets.Newest.Version && set.Version > sets.Own.Version
}

// isOutsider reports whether the master on address is in no set that this one could still belong to.
func (n *Node) isOutsider(address string) bool {
	sets := n.sets.getSets()
	return sets.Own.Version != 0 && sets.Own.Contains(n.config.Address) && !sets.Newest.Contains(address) && !slices.Contains(n.listVoters(), address)
}

// setCheck is the state of the loop that keeps a cluster from having two Raft groups.
type setCheck struct {
	*Node
	startTime time.Time
	// reportCount is serverReportCount before the last poll of the masters.
	reportCount uint64
	// hasSeenSuccessor is set once a master of a newer set is known to have run since startTime.
	hasSeenSuccessor bool
	hasLogged        bool
}

// setEvidence is the result of one poll.
type setEvidence struct {
	voters []string
	// isUnanimous is set if every voter has voters as its configuration and as its Config.Peers.
	isUnanimous bool
	// isSuccessorRunning is set if a master of a newer set has answered, or leads a server that has.
	isSuccessorRunning bool
	// hasOtherLeader is set if a master of a newer set leads another configuration than voters.
	hasOtherLeader bool
}

func (n *Node) runSetChecks(ctx context.Context) error {
	for check := (setCheck{Node: n, startTime: time.Now()}); ctx.Err() == nil; wait.Sleep(ctx, setCheckInterval) {
		evidence := check.collectEvidence(ctx)
		check.updateOwnSet(evidence)
		if err := n.storeSets(); err != nil {
			return err
		}
		if err := check.updateMembership(evidence); err != nil {
			return err
		}
		n.sets.isChecked.Store(true)
	}
	return nil
}

func (c *setCheck) collectEvidence(ctx context.Context) (evidence setEvidence) {
	// A follower learns from its leader, and a leader from the heartbeats.
	isFollowing := c.IsCaughtUp() && c.raft.State() != raft.Leader
	if !isFollowing && c.sets.serverReportCount.Load() == c.reportCount {
		evidence.isSuccessorRunning = c.pollServers(ctx)
	}
	c.reportCount, evidence.voters = c.sets.serverReportCount.Load(), mergeAddresses(c.listVoters())
	agreeingCount := 0
	for _, state := range c.getMasterStates(ctx, mergeAddresses(c.config.Peers, evidence.voters, c.sets.getSets().Newest.Addresses)) {
		if state == nil {
			continue
		}
		hasSameVoters := slices.Equal(mergeAddresses(state.Masters), evidence.voters)
		if hasSameVoters && slices.Equal(state.Peers, evidence.voters) {
			agreeingCount++
		}
		if c.mergeReportedSet(state.MasterSet) {
			evidence.isSuccessorRunning = true
			evidence.hasOtherLeader = evidence.hasOtherLeader || state.IsLeader && !hasSameVoters
		}
	}
	evidence.isUnanimous = agreeingCount == len(evidence.voters)
	return evidence
}

func (c *setCheck) pollServers(ctx context.Context) (isSuccessorRunning bool) {
	if c.config.ListServers == nil {
		return false
	}
	servers := c.config.ListServers()
	for reply := range parallel.Stream(rand.Perm(len(servers))[:min(len(servers), serverSampleSize)], func(index int) (*protocol.MasterSetReport, error) {
		return protocol.GetMasterSet.CallWithTimeout(ctx, stateTimeout, c.config.Client, transport.Peer{Address: servers[index].Address}, &protocol.Empty{})
	}) {
		if reply.Err == nil {
			isSuccessorRunning = c.mergeReportedSet(reply.Value.MasterSet) && reply.Value.HasLeader || isSuccessorRunning
			c.sets.serverReportCount.Add(1)
		}
	}
	return isSuccessorRunning
}

// updateOwnSet lets a leader issue a set only for a configuration that an operator has chosen: one that has changed,
// or that every voter was started with. Replaced masters that elect a leader have neither.
func (c *setCheck) updateOwnSet(evidence setEvidence) {
	switch sets := c.sets.getSets(); {
	case !c.IsCaughtUp():
	case slices.Equal(sets.Newest.Addresses, evidence.voters):
		c.sets.replaceOwnSet(sets.Newest)
	case c.raft.State() != raft.Leader || c.reportCount == 0 || evidence.hasOtherLeader:
	case c.isJoinRunning.Load() || !slices.Equal(mergeAddresses(c.listVoters()), evidence.voters):
	case !slices.Equal(sets.Own.Addresses, evidence.voters) || evidence.isUnanimous && !evidence.isSuccessorRunning:
		// The clock orders the set after one that no reachable node remembers.
		version := max(sets.Newest.Version+1, uint64(max(time.Now().UnixNano(), 0)))
		c.sets.replaceOwnSet(protocol.MasterSet{Version: version, Addresses: evidence.voters})
	}
}

// updateMembership returns ErrRestart if the master is a member, and must stop being one.
func (c *setCheck) updateMembership(evidence setEvidence) error {
	sets, isMember := c.sets.getSets(), c.sets.isMember.Load()
	// The first reports may describe a leader that stopped before the start.
	c.hasSeenSuccessor = c.hasSeenSuccessor || evidence.isSuccessorRunning && time.Since(c.startTime) > leaderlessDelay
	// A whole set without a running successor has been restored from backups, on the addresses that it had then.
	isRestored := evidence.isUnanimous && !c.hasSeenSuccessor && time.Since(c.startTime) > takeoverDelay
	// A new log must not form a second group beside one that works.
	isDuplicate := len(sets.Own.Addresses) == 0 && evidence.hasOtherLeader && (!isMember || c.raft.State() == raft.Leader)
	switch isExcluded := isDuplicate || sets.isReplaced(c.config.Address) && !isRestored; {
	case !isExcluded:
		c.sets.isMember.Store(true)
	case isMember:
		return fmt.Errorf("%w: the masters of the cluster are %v", ErrRestart, sets.Newest.Addresses)
	case !c.hasLogged && len(evidence.voters) > 0:
		c.hasLogged = true
		c.config.Logger.Error("this master is replaced, and neither votes nor leads: stop it, or start it on an empty directory with the correct --peers",
			"masters", sets.Newest.Addresses)
	}
	return nil
}

package consensus

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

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
	// TakeoverDelay is the time for which the newest set must show no leader before another group may lead. It exceeds a failover.
	TakeoverDelay = 15 * time.Second
)

// setCheck is the state of the loop that keeps a cluster from having two Raft groups.
//
// A group that does not descend from the newest set is a recovery if that set is lost, and a duplicate if not. Its takeover has two
// steps. It may lead after TakeoverDelay without a leader of that set, which changes nothing for the masters of that set. It issues
// a set, which excludes them, only once most servers have left them, which no server does while their leader answers.
type setCheck struct {
	*Node
	startTime time.Time
	// reportCount is serverReportCount before the last poll of the masters.
	reportCount uint64
	// newestVersion is that of the last check. successorTime is when that set was learned, or last had a leader.
	newestVersion uint64
	successorTime time.Time
	// minorityTime is that of the last check without Config.HasServerMajority.
	minorityTime  time.Time
	loggedMessage string
}

// setEvidence is the result of one poll. A successor is a master that has caught up in the newest set, and is not in this group.
type setEvidence struct {
	sets   storedSets
	voters []string
	// isSuperseded is set if the group neither is the newest set nor descends from it.
	isSuperseded bool
	// isUnanimous is set if every master of Config.Peers runs with that list, and none has caught up in another configuration.
	isUnanimous bool
	// isSuccessorRunning is set if a successor has answered.
	isSuccessorRunning bool
	// hasOtherLeader is set if a successor or a server has a leader of the newest set.
	hasOtherLeader bool
	// hasServerMajority is set if Config.HasServerMajority had held for a heartbeat interval at the start of the poll.
	hasServerMajority bool
	// isNewCluster is set if the master has no cluster ID, and nor have its servers. The sets are then those of a foreign server.
	isNewCluster bool
}

func (n *Node) runSetChecks(ctx context.Context) error {
	for check := (setCheck{Node: n, startTime: time.Now(), minorityTime: time.Now()}); ctx.Err() == nil; wait.Sleep(ctx, setCheckInterval) {
		evidence := check.collectEvidence(ctx)
		// A call that ctx has ended shows nothing about its node.
		if ctx.Err() != nil {
			break
		}
		restartErr := check.updateMembership(evidence)
		if restartErr == nil {
			check.updateOwnSet(evidence)
		}
		if err := n.storeSets(); err != nil {
			return err
		}
		if restartErr != nil {
			return restartErr
		}
	}
	return nil
}

func (c *setCheck) collectEvidence(ctx context.Context) (evidence setEvidence) {
	evidence.isNewCluster = c.config.Client.GetCluster() == 0 && c.config.HasNewClusterServers != nil && c.config.HasNewClusterServers()
	// This deactivates the set that the master has learned for another cluster.
	c.mergeReportedSet(protocol.MasterSet{Cluster: c.getPresumedCluster()})
	previous, group := c.sets.getSets(), c.listGroup()
	if slices.Equal(previous.Newest.Addresses, group) || c.config.HasServerMajority == nil || !c.config.HasServerMajority() {
		c.minorityTime = time.Now()
	}
	evidence.hasServerMajority = time.Since(c.minorityTime) >= protocol.HeartbeatInterval
	// In the newest set, a follower learns from its leader, and a leader from the heartbeats.
	isInformed := c.IsCaughtUp() && c.raft.State() != raft.Leader || c.sets.serverReportCount.Load() != c.reportCount
	var reports []*protocol.MasterSetReport
	if !isInformed || previous.isSuperseded(group) {
		reports = c.pollServers(ctx)
	}
	c.reportCount, evidence.voters = c.sets.serverReportCount.Load(), mergeAddresses(c.listVoters())
	states := c.getMasterStates(ctx, mergeAddresses(c.config.Peers, group, c.sets.getSets().Newest.Addresses))
	states = slices.DeleteFunc(states, func(state *protocol.MasterState) bool { return state == nil })
	c.updateRelay(states)
	for _, state := range states {
		c.mergeReportedSet(state.MasterSet)
		if c.config.MergeHeartbeatAges != nil && slices.Contains(c.config.Peers, state.Address) {
			c.config.MergeHeartbeatAges(state.HeartbeatAges)
		}
	}
	evidence.sets = c.sets.getSets()
	evidence.isSuperseded = evidence.sets.isSuperseded(group)
	isNewest := func(set protocol.MasterSet) bool {
		return set.Cluster == evidence.sets.Cluster && set.Version == evidence.sets.Newest.Version
	}
	agreeingCount := 0
	for _, state := range states {
		masters := mergeAddresses(state.Masters)
		isAgreeing := slices.Equal(state.Peers, c.config.Peers) && (slices.Equal(masters, state.Peers) || !state.IsCaughtUp && !state.IsLeader)
		if isAgreeing {
			agreeingCount++
		}
		switch {
		case !isNewest(state.MasterSet):
		case slices.Equal(masters, group):
			// Raft has changed the configuration of the newest set to group.
			evidence.isSuperseded = false
		case !isAgreeing:
			evidence.isSuccessorRunning = true
			evidence.hasOtherLeader = evidence.hasOtherLeader || state.HasLeader
		}
	}
	for _, report := range reports {
		evidence.hasOtherLeader = evidence.hasOtherLeader || report.HasLeader && isNewest(report.MasterSet)
	}
	evidence.isUnanimous = agreeingCount == len(c.config.Peers) && agreeingCount >= len(group)
	return evidence
}

func (c *setCheck) pollServers(ctx context.Context) (reports []*protocol.MasterSetReport) {
	if c.config.ListServers == nil {
		return nil
	}
	servers := c.config.ListServers()
	for reply := range parallel.Stream(rand.Perm(len(servers))[:min(len(servers), serverSampleSize)], func(index int) (*protocol.MasterSetReport, error) {
		return protocol.GetMasterSet.CallWithTimeout(ctx, stateTimeout, c.config.Client, transport.Peer{Address: servers[index].Address}, &protocol.Empty{})
	}) {
		if reply.Err == nil {
			c.RecordServerReport(reply.Value.MasterSet)
			reports = append(reports, reply.Value)
		}
	}
	return reports
}

// updateOwnSet lets a leader issue a set only for a configuration that an operator has chosen: one that has changed,
// or that every voter was started with. Replaced masters that elect a leader have neither.
func (c *setCheck) updateOwnSet(evidence setEvidence) {
	sets, voters := evidence.sets, evidence.voters
	isChosen := !slices.Equal(sets.Own.Addresses, voters) || evidence.isUnanimous && slices.Equal(c.config.Peers, voters)
	// An operator has given up the newest set by moving one of its masters to this group, or by starting it on unused addresses.
	isNewestAbandoned := evidence.isUnanimous && sets.Newest.MayBeAbandonedFor(voters)
	switch {
	case !c.IsCaughtUp():
	case slices.Equal(sets.Newest.Addresses, voters):
		c.sets.replaceOwnSet(sets.Newest)
	case c.raft.State() != raft.Leader || c.reportCount == 0 || !isChosen:
	case c.isJoinRunning.Load() || !slices.Equal(mergeAddresses(c.listVoters()), voters):
	case evidence.isSuperseded && (evidence.hasOtherLeader || evidence.isSuccessorRunning && !isNewestAbandoned):
		c.logError("a master of another set runs, and this leader stops if that set elects one: stop the masters that are replaced")
	case !evidence.isSuperseded && sets.Newest.Version != 0:
		// The version stays below that of a takeover of which this group has not heard.
		c.sets.replaceOwnSet(sets.buildNextSet(sets.Newest.Version+1, voters))
	case evidence.hasServerMajority:
		// The clock orders the set after one that no reachable node remembers.
		version := max(sets.Newest.Version+1, uint64(max(time.Now().UnixNano(), 0)))
		c.sets.replaceOwnSet(sets.buildNextSet(version, voters))
	}
}

// updateMembership returns ErrRestart if the master is a member, and must stop being one.
func (c *setCheck) updateMembership(evidence setEvidence) error {
	newest := evidence.sets.Newest
	if evidence.hasOtherLeader || newest.Version != c.newestVersion {
		c.newestVersion, c.successorTime = newest.Version, time.Now()
	}
	// The first reports may describe a leader that stopped before the start.
	hasSeenLeader := evidence.sets.HasSeenSuccessor || evidence.hasOtherLeader && time.Since(c.startTime) > leaderlessDelay
	evidence.sets.HasSeenSuccessor = hasSeenLeader && evidence.isSuperseded && !newest.Contains(c.config.Address)
	c.sets.setSuccessorSeen(evidence.sets.HasSeenSuccessor)
	switch reason := c.getExclusionReason(evidence); {
	case reason == "":
		c.sets.checkedVersion.Store(newest.Version)
		c.sets.isMember.Store(true)
	case c.sets.isMember.Load():
		c.sets.checkedVersion.Store(0)
		return fmt.Errorf("%w: the masters of the cluster are %v", ErrRestart, newest.Addresses)
	// A master that joins is excluded until the leader has added it.
	case time.Since(c.startTime) > leaderlessDelay:
		c.logError(reason)
	}
	return nil
}

// logError skips a repetition of the last message.
func (c *setCheck) logError(message string) {
	if message != c.loggedMessage {
		c.loggedMessage = message
		c.config.Logger.Error(message, "masters", c.sets.getSets().Newest.Addresses)
	}
}

// getExclusionReason returns "" if the master may vote and lead.
func (c *setCheck) getExclusionReason(evidence setEvidence) string {
	isReplaced := evidence.sets.isReplaced(c.config.Address)
	// Any other master is in the newest set, and has only missed a change of the configuration.
	needsTakeover := isReplaced || len(evidence.sets.Own.Addresses) == 0 || !evidence.sets.Newest.Contains(c.config.Address)
	switch {
	case !evidence.isSuperseded && !isReplaced, evidence.isNewCluster && len(evidence.sets.Own.Addresses) == 0:
	case evidence.sets.HasSeenSuccessor, isReplaced && (!evidence.isUnanimous || evidence.isSuccessorRunning):
		return "this master is replaced, and neither votes nor leads: stop it, or start it on an empty directory with the correct --peers"
	case needsTakeover && time.Since(c.successorTime) <= TakeoverDelay, evidence.hasOtherLeader && c.raft.State() == raft.Leader:
		return fmt.Sprintf("the cluster has other masters: this one neither votes nor leads until they add it, or have no leader for %s", TakeoverDelay)
	}
	return ""
}

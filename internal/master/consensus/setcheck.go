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
	// serverSampleSize is the number of servers with which a master exchanges sets in one check, if none has called it.
	serverSampleSize = 5
)

// setCheck is the state of the loop that keeps a cluster from having two Raft groups.
type setCheck struct {
	*Node
	// reportCount is serverReportCount after the last poll of the servers.
	reportCount uint64
	// leaderTime is that of the start, or of the last check at which the master was caught up.
	leaderTime    time.Time
	loggedMessage string
}

func (n *Node) runSetChecks(ctx context.Context) error {
	for check := (setCheck{Node: n, leaderTime: time.Now()}); ctx.Err() == nil; wait.Sleep(ctx, setCheckInterval) {
		check.exchangeSets(ctx)
		// A call that ctx has ended shows nothing about its node.
		if ctx.Err() != nil {
			break
		}
		restartErr := check.updateMembership()
		if restartErr == nil {
			check.updateOwnSet(ctx)
			check.logRequiredAction()
		}
		if err := n.storeIdentity(); err != nil {
			return err
		}
		if restartErr != nil {
			return restartErr
		}
	}
	return nil
}

func (c *setCheck) exchangeSets(ctx context.Context) {
	isLeader := c.raft.State() == raft.Leader
	// A follower learns the newest set from its leader, and a leader from the heartbeats.
	if isInformed := c.IsCaughtUp() && !isLeader || c.membership.serverReportCount.Load() != c.reportCount; !isInformed {
		c.pollServers(ctx, serverSampleSize)
	} else if isLeader {
		// After a recovery, some servers may know neither an address of the set nor a server that does.
		c.pollServers(ctx, 1)
	}
	c.reportCount = c.membership.serverReportCount.Load()
	states := c.getMasterStates(ctx, mergeAddresses(c.config.Peers, c.listVoters(), c.membership.getIdentity().Newest.Addresses))
	states = slices.DeleteFunc(states, func(state *protocol.MasterState) bool { return state == nil })
	c.updateRelay(states)
	for _, state := range states {
		c.mergeReportedSet(state.MasterSet)
	}
}

func (c *setCheck) pollServers(ctx context.Context, maxCount int) {
	servers, newest := c.config.ListServers(), c.membership.getIdentity().Newest
	newest.Cluster = c.config.Cluster
	for reply := range parallel.Stream(rand.Perm(len(servers))[:min(len(servers), maxCount)], func(index int) (*protocol.MasterSetReport, error) {
		return protocol.ExchangeMasterSet.CallWithTimeout(ctx, stateTimeout, c.config.Client, transport.Peer{Address: servers[index].Address}, &newest)
	}) {
		if reply.Err == nil {
			c.RecordServerReport(reply.Value.MasterSet)
		}
	}
}

// updateMembership returns ErrRestart if the master must stop voting or leading.
func (c *setCheck) updateMembership() error {
	current := c.membership.getIdentity()
	isSuperseded := current.isSuperseded(c.config.Address)
	if isSuperseded && c.membership.isChecked.Load() || c.isLeading.Load() && c.isBehindNewestSet() {
		return fmt.Errorf("%w: the masters of the cluster are %v", ErrRestart, current.Newest.Addresses)
	}
	if !isSuperseded {
		c.membership.isChecked.Store(true)
	}
	return nil
}

// updateOwnSet lets a leader issue a set only for a configuration that has changed in its log. The set stays in
// its lineage, and so below a recovery of which this group has not heard.
func (c *setCheck) updateOwnSet(ctx context.Context) {
	if !c.IsCaughtUp() {
		return
	}
	voters, current := mergeAddresses(c.listVoters()), c.membership.getIdentity()
	next := current.Newest
	if next.Version == 0 || !slices.Equal(next.Addresses, voters) {
		// A join passes through a configuration without the replaced master and without the new one.
		isStable := !c.isJoinRunning.Load() && slices.Equal(mergeAddresses(c.listVoters()), voters)
		// The configuration must be committed, because no master whose log lacks it may lead afterwards.
		if !c.isLeading.Load() || !isStable || !c.config.HasServerMajority() || c.VerifyLeader(ctx) != nil {
			return
		}
		next = protocol.MasterSet{Version: next.Version + 1, Addresses: voters}
	}
	c.membership.updateIdentity(func(updated *identity) {
		if !updated.Newest.IsNewerThan(current.Newest) && !updated.isSuperseded(c.config.Address) && !updated.isLogOutdated(voters) {
			updated.replaceOwnSet(next)
		}
	})
}

// logRequiredAction names the step of an operator that may end a wait for a leader. It skips a repetition of its last message.
func (c *setCheck) logRequiredAction() {
	if c.IsCaughtUp() {
		c.leaderTime, c.loggedMessage = time.Now(), ""
	}
	const recovery = `if a majority of the masters cannot return with their directories and addresses, run "bellstore master recover"`
	var message string
	switch current, voters := c.membership.getIdentity(), c.listVoters(); {
	case time.Since(c.leaderTime) < leaderlessDelay:
		return
	case current.isSuperseded(c.config.Address):
		message = "this master is replaced, and neither votes nor leads: stop it, or start it on an empty directory with the correct --peers"
	case !current.isAdmitted():
		message = "this master has an empty directory, and does not vote before a leader admits it: check --cluster-id and --peers; " + recovery
	case len(voters) > 0 && !slices.Contains(voters, c.config.Address):
		message = "the log does not name this master's address, and no leader has added it: " + recovery
	case c.isBehindNewestSet():
		message = "the log is older than the newest master set, and this master waits for a leader: " + recovery
	default:
		return
	}
	if message != c.loggedMessage {
		c.loggedMessage = message
		c.config.Logger.Error(message, "masters", c.membership.getIdentity().Newest.Addresses)
	}
}

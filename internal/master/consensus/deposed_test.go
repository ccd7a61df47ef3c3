package consensus

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
)

// isolatedMasters holds the IDs of the masters that neither send nor receive appends.
var isolatedMasters sync.Map

// pausedLeaders holds the IDs of the masters that get successful replies to their heartbeats, as from before a pause.
var pausedLeaders sync.Map

// AppendEntries hides the method of the embedded transport, in tests only.
func (g *voteGate) AppendEntries(id raft.ServerID, target raft.ServerAddress, request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse) error {
	if _, wasPaused := pausedLeaders.Load(string(request.ID)); wasPaused && len(request.Entries) == 0 {
		response.Term, response.Success = request.Term, true
		return nil
	}
	for _, master := range []string{string(id), string(request.ID)} {
		if _, isIsolated := isolatedMasters.Load(master); isIsolated {
			return errors.New("master is isolated")
		}
	}
	return g.NetworkTransport.AppendEntries(id, target, request, response)
}

// blockMainLoop keeps Raft from checking its leader lease, as frozen clocks or a stalled log write do.
func (m *testMaster) blockMainLoop(t *testing.T) (resume func()) {
	blocked, resumed := make(chan struct{}), make(chan struct{})
	signalBlocked := sync.OnceFunc(func() { close(blocked) })
	m.node.raft.RegisterObserver(raft.NewObserver(nil, false, func(observation *raft.Observation) bool {
		if _, isVote := observation.Data.(raft.RequestVoteRequest); isVote {
			signalBlocked()
			<-resumed
		}
		return false
	}))
	go func() { _ = m.node.gate.raiseTerm(0) }()
	<-blocked
	resume = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	return resume
}

func TestDeposedLeaderCannotCommitThroughAnEmptyMaster(t *testing.T) {
	group := startGroup(t, 3)
	applyCommand(t, group, "first")
	waitForCommands(t, group, recoveryCommand, "first")
	resume := group[0].blockMainLoop(t)
	isolatedMasters.Store(group[0].address, true)
	applyCommand(t, group[1:], "lost")
	group[2].stop()
	require.Eventually(t, func() bool { return !group[1].isLeading.Load() }, testTimeout, pollInterval)
	group[1].stop()
	group[2].loseLog(t)
	group[2].start(t, group)
	isolatedMasters.Delete(group[0].address)
	time.Sleep(2 * electionTimeout)
	resume()

	_, err := group[0].node.Apply([]byte("stale"))
	require.Error(t, err, "a deposed leader has committed a command without a recovery")
	require.Eventually(t, func() bool {
		commands := group[2].fsm.listCommands()
		return slices.Contains(commands, "first") && commands[len(commands)-1] == recoveryCommand
	}, testTimeout, pollInterval)
}

func TestPollFollowersIgnoresRepliesFromBeforeAnElection(t *testing.T) {
	group := startGroup(t, 3)
	applyCommand(t, group, "first")
	waitForCommands(t, group, recoveryCommand, "first")
	deposed := group[0]
	require.Eventually(t, func() bool { return deposed.node.PollFollowers(t.Context()) == nil }, testTimeout, pollInterval)
	pausedLeaders.Store(deposed.address, true)
	defer pausedLeaders.Delete(deposed.address)
	isolatedMasters.Store(deposed.address, true)
	defer isolatedMasters.Delete(deposed.address)
	applyCommand(t, group[1:], "second")
	require.Error(t, deposed.node.PollFollowers(t.Context()))
}

// retryCommand is applyCommand for a group whose leader may be deposed at any time. The command may commit more than once.
func retryCommand(t *testing.T, group []*testMaster, command string) (leader *testMaster) {
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(group, func(master *testMaster) bool {
			if leader = master; !master.isLeading.Load() {
				return false
			}
			_, err := master.node.Apply([]byte(command))
			return err == nil
		})
	}, testTimeout, pollInterval)
	return leader
}

// The scheduler builds a command, and its goroutine is delayed while another leader commits.
func TestDelayedCommandCannotCommitInALaterTerm(t *testing.T) {
	group := startGroup(t, 3)
	retryCommand(t, group, "first")
	var delayed atomic.Pointer[testMaster]
	resumed, result := make(chan struct{}), make(chan error, 1)
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	for _, master := range group {
		master.afterTerm.Store(new(func() {
			if delayed.CompareAndSwap(nil, master) {
				<-resumed
				_, err := master.node.Apply([]byte("stale"))
				result <- err
			}
		}))
	}
	require.Eventually(t, func() bool {
		for _, master := range group {
			if delayed.Load() == nil && master.isLeading.Load() {
				master.node.transferLeadership()
			}
		}
		return delayed.Load() != nil
	}, testTimeout, pollInterval)
	// The candidacy of the delayed master raises its term, which deposes the leader.
	retryCommand(t, group, "second").node.TransferLeadership(delayed.Load().address)
	time.Sleep(electionTimeout)
	resume()

	require.Error(t, <-result, "a command of an earlier term has committed after those of another leader")
	retryCommand(t, group, "third")
	waitForCommands(t, group, recoveryCommand, "first", "second", "third")
}

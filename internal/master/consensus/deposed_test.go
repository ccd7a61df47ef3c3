package consensus

import (
	"errors"
	"slices"
	"sync"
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

// The scheduler builds a command, and its goroutine is delayed while another leader commits.
func TestDelayedCommandCannotCommitInALaterTerm(t *testing.T) {
	group := startGroup(t, 3)
	applyCommand(t, group, "first")
	delayed := group[0]
	resumed, result := make(chan struct{}), make(chan error, 1)
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	delayed.afterTerm.Store(new(func() {
		<-resumed
		_, err := delayed.node.Apply([]byte("stale"))
		result <- err
	}))
	require.NoError(t, delayed.node.raft.LeadershipTransfer().Error())
	applyCommand(t, group[1:], "second")
	_ = group[1].node.raft.LeadershipTransferToServer(raft.ServerID(delayed.address), raft.ServerAddress(delayed.address)).Error()
	time.Sleep(electionTimeout)
	resume()

	require.Error(t, <-result, "a command of an earlier term has committed after those of another leader")
	applyCommand(t, group, "third")
	waitForCommands(t, group, recoveryCommand, "first", "second", "third")
}

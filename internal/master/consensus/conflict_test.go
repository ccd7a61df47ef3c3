package consensus

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

const (
	oldRecoveryTerm  = 10
	lostRecoveryTerm = 20
	leaderTerm       = 30
)

// scriptedLeader is a leader whose log descends from oldRecoveryTerm. Its follower has a snapshot of lostRecoveryTerm.
type scriptedLeader struct {
	address  string
	follower *testMaster
	// editState changes each reply.
	editState atomic.Pointer[func(*protocol.MasterState)]
	callCount atomic.Int64
}

func startScriptedLeader(t *testing.T, editState func(*protocol.MasterState)) *scriptedLeader {
	t.Parallel()
	leader := &scriptedLeader{address: sockettest.ReserveAddress(t), follower: &testMaster{directory: t.TempDir(), address: sockettest.ReserveAddress(t)}}
	leader.editState.Store(&editState)
	addresses := []string{leader.address, leader.follower.address}
	server := transport.NewServer(transport.ServerConfig{Logger: slog.New(slog.DiscardHandler)})
	protocol.GetMasterState.Handle(server, func(context.Context, *transport.Call, *protocol.Empty) (*protocol.MasterState, error) {
		leader.callCount.Add(1)
		state := &protocol.MasterState{
			Address: leader.address, IsLeader: true, HasLeader: true, IsCaughtUp: true, Term: leaderTerm, LastIndex: oldRecoveryTerm<<termIndexBits + 1, Masters: addresses,
		}
		(*leader.editState.Load())(state)
		return state, nil
	})
	listener, err := transport.Listen(leader.address, transport.Security{})
	require.NoError(t, err)
	go func() { _ = server.Serve(listener, http.NotFoundHandler()) }()
	t.Cleanup(func() { _ = server.Shutdown(t.Context()) })

	stored, err := openTestStorage(leader.follower.directory, &listFSM{})
	require.NoError(t, err)
	configuration := raft.EncodeConfiguration(buildConfiguration(addresses))
	require.NoError(t, stored.storeSnapshot(snapshotMetadata{lostRecoveryTerm << termIndexBits, lostRecoveryTerm, configuration, 1}, []byte("[]")))
	require.NoError(t, stored.close())
	leader.follower.start(t, []*testMaster{{address: leader.address}})
	return leader
}

// leadUntil sends heartbeats until isDone holds.
func (l *scriptedLeader) leadUntil(t *testing.T, isDone func() bool) {
	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(l.address), Addr: []byte(l.address)}
	require.Eventually(t, func() bool {
		_, _ = l.follower.node.gate.callRaft(&raft.AppendEntriesRequest{RPCHeader: header, Term: leaderTerm}) // It fails once the follower has exited.
		return isDone()
	}, testTimeout, time.Millisecond)
}

func (l *scriptedLeader) hasFollowerExited() bool { return len(l.follower.runErr) > 0 }

func reportRecovery(state *protocol.MasterState) {
	state.IsCaughtUp = false
}

func TestLogIsKeptWhileTheLeaderIsAboutToReplaceIt(t *testing.T) {
	leader := startScriptedLeader(t, reportRecovery)
	leader.leadUntil(t, func() bool { return leader.callCount.Load() >= 10 || leader.hasFollowerExited() })
	leader.editState.Store(new(func(state *protocol.MasterState) {
		state.LastIndex = leaderTerm<<termIndexBits + 1
	}))
	leader.leadUntil(t, func() bool {
		return leader.follower.node.checkedTerm.Load() == leaderTerm || leader.hasFollowerExited()
	})
	require.False(t, leader.hasFollowerExited(), "the follower has discarded its log during the recovery")
}

func TestLogThatStallsARecoveryIsDiscarded(t *testing.T) {
	leader := startScriptedLeader(t, reportRecovery)
	leader.leadUntil(t, leader.hasFollowerExited)
	require.ErrorIs(t, leader.follower.waitForExit(t), ErrLogDiscarded)
}

// The applied index of the follower exceeds the leader's whole log, which alone would pass for a catch-up.
func TestMasterIsNotCaughtUpBeforeItHasComparedItsSnapshot(t *testing.T) {
	leader := startScriptedLeader(t, func(state *protocol.MasterState) {
		state.Term++ // The comparison waits for a reply with the term of the heartbeats.
	})
	leader.leadUntil(t, func() bool { return leader.callCount.Load() >= 20 })
	require.False(t, leader.follower.node.gate.isCaughtUp.Load())
}

package consensus

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

// sendSnapshot sends a snapshot of size bytes in the current term of m.
func (m *testMaster) sendSnapshot(target *testMaster, size int64, body io.Reader) error {
	request := &raft.InstallSnapshotRequest{
		RPCHeader:       raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax},
		SnapshotVersion: raft.SnapshotVersionMax, Term: m.node.raft.CurrentTerm(), Size: size,
		Configuration: raft.EncodeConfiguration(buildConfiguration(m.node.config.Peers)),
	}
	return m.node.gate.InstallSnapshot(raft.ServerID(target.address), raft.ServerAddress(target.address), request, &raft.InstallSnapshotResponse{}, body)
}

// The body exceeds the socket buffers, so its sender gets the response only if the receiver reads all of it.
func TestBodyOfARefusedSnapshotIsNotDecodedAsARequest(t *testing.T) {
	sender := startGroup(t, 1)[0]
	receiver := &testMaster{directory: t.TempDir(), address: sockettest.ReserveAddress(t)}
	receiver.start(t, []*testMaster{{address: sockettest.ReserveAddress(t)}})
	body := bytes.Repeat([]byte{1}, 32<<20)
	require.EqualError(t, sender.sendSnapshot(receiver, int64(len(body)), bytes.NewReader(body)), errNotCaughtUp.Error())
}

func TestLeaderThatStallsInASnapshotDoesNotBlockTheElection(t *testing.T) {
	group := startGroup(t, 3)
	applyCommand(t, group, "first")
	body, bodyWriter := io.Pipe()
	defer bodyWriter.Close()
	const size = 2 << 20
	go func() { _ = group[0].sendSnapshot(group[1], size, body) }()
	_, err := bodyWriter.Write(make([]byte, size/2))
	require.NoError(t, err)
	disconnectedMasters.Store(group[0].address, true)
	applyCommand(t, group[1:], "second")
}

// applyInLaterTerm deposes group[0] as many failovers would, and commits command without a recovery.
func applyInLaterTerm(t *testing.T, group []*testMaster, command string) {
	_, err := group[0].node.gate.callRaft(&raft.RequestVoteRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}, Term: group[0].node.raft.CurrentTerm() + 100, LeadershipTransfer: true,
	})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return !group[0].isLeading.Load() }, testTimeout, time.Millisecond)
	applyCommand(t, group, command)
}

// The leader of a recovery stops after its local restore. The others have caught up, so they elect a leader without a recovery.
func TestLeaderOfAnUnfinishedRecoveryCatchesUp(t *testing.T) {
	group := startGroup(t, 3)
	applyCommand(t, group, "first")
	waitForCommands(t, group, recoveryCommand, "first")
	applyInLaterTerm(t, group, "second")
	stopped := group[0]
	future := stopped.node.raft.Snapshot()
	require.NoError(t, future.Error())
	metadata, contents, err := future.Open()
	require.NoError(t, err)
	defer contents.Close()
	metadata.Index = stopped.node.raft.CurrentTerm() << termIndexBits
	disconnectedMasters.Store(stopped.address, true)
	require.Error(t, stopped.node.raft.Restore(metadata, contents, 0))
	stopped.stop()
	applyCommand(t, group[1:], "third")
	disconnectedMasters.Delete(stopped.address)
	stopped.start(t, group)
	require.ErrorIs(t, stopped.waitForExit(t), ErrLogDiscarded)
	stopped.start(t, group)
	waitForCommands(t, group, recoveryCommand, "first", "second", "third")
}

// An empty master has no term, so the recovery that it takes part in can have a lower term than a snapshot of a stopped master.
func TestMasterWithASnapshotFromAfterTheRecoveryTermCatchesUp(t *testing.T) {
	group := startGroup(t, 3)
	applyCommand(t, group, "first")
	waitForCommands(t, group, recoveryCommand, "first")
	survivor := group[2]
	disconnectedMasters.Store(survivor.address, true)
	applyInLaterTerm(t, group[:2], "lost")
	require.NoError(t, group[0].node.raft.Snapshot().Error())
	group[0].stop()
	group[1].stop()
	group[1].loseLog(t)
	group[1].start(t, group)
	disconnectedMasters.Delete(survivor.address)
	applyCommand(t, group[1:], "second")
	waitForCommands(t, group[1:], recoveryCommand, "first", recoveryCommand, "second")
	for range 2 { // A leader below the term of the returning master would step down.
		applyInLaterTerm(t, group[1:], "second")
	}
	group[0].start(t, group)
	require.ErrorIs(t, group[0].waitForExit(t), ErrLogDiscarded)
	group[0].start(t, group)
	waitForCommands(t, group, recoveryCommand, "first", recoveryCommand, "second")
}

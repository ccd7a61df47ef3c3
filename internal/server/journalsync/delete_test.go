package journalsync

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lease"
)

// maxPollCount bounds the polls among the calls to a silent member.
const maxPollCount = 10

// startWithSilentMember returns a coordinator with 8 live peers and a silent one.
func startWithSilentMember(t *testing.T) (coordinator *Table, countCalls func() int) {
	t.Parallel()
	c := startCluster(t, 14, newMemoryFS)
	silent, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = silent.Close() })
	stopServers(c.tables[9:]...)
	moved := c.tables[9].node.Self()
	moved.Address = silent.Addr().String()
	moved.Version++
	c.tables[0].node.Map.MergeServers(moved)
	return c.tables[0], func() (callCount int) {
		// The listener never replied, so each call left one connection in its backlog.
		require.NoError(t, silent.SetDeadline(time.Now().Add(time.Second)))
		for connection, err := silent.Accept(); err == nil; connection, err = silent.Accept() {
			t.Cleanup(func() { _ = connection.Close() })
			callCount++
		}
		require.Positive(t, callCount)
		return callCount
	}
}

func TestDeleteBoundsItsCallsToSilentMembers(t *testing.T) {
	coordinator, countCalls := startWithSilentMember(t)
	require.ErrorIs(t, coordinator.Delete(t.Context(), testPhoto, 1), errcode.Unavailable)
	require.LessOrEqual(t, countCalls(), maxCallsPerMember+maxPollCount)
}

func TestRepeatedRoundsWaitForTheReplyOfASlowMember(t *testing.T) {
	const deleteCount = 30
	coordinator, countCalls := startWithSilentMember(t)
	startTime := time.Now()
	for key := range photoid.Key(deleteCount) {
		coordinator.StartDelete(photoid.ID{Volume: testVolume, Key: key}, 1)
	}
	time.Sleep(resendInterval / 2)
	stopServers(coordinator)
	maxCallCount := deleteCount * int(1+time.Since(startTime)/resendInterval)
	require.LessOrEqual(t, countCalls(), maxCallCount+maxPollCount)
}

func TestOnlyAMemberThatHasNotConfirmedGetsARepeatAtOnce(t *testing.T) {
	placement := &clustermap.Placement{Epoch: clustermap.Epoch{Counter: 1}}
	deletion := lease.NewDeletion(placement, 0)
	first := deletion.Advance(0)
	repeat := deletion.Advance(first.WakeTime).Round
	for epoch, isExpectedDue := range map[clustermap.Epoch]bool{placement.Epoch: false, {}: true} {
		calls := memberCalls{unsentRounds: []*lease.Round{repeat}, unansweredCount: 1, nextCallTime: time.Now().Add(time.Hour)}
		calls.recordReply(roundReply{rounds: []*lease.Round{first.Round}, response: &protocol.TombstoneResponse{Epoch: epoch}})
		require.Equal(t, isExpectedDue, calls.isCallDue())
		calls.unsentRounds = append(calls.unsentRounds, first.Round)
		require.True(t, calls.isCallDue())
	}
}

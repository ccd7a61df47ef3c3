package transport

import (
	"context"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

func TestUnansweredDialHoldsTwoSocketsAndEndsWithItsLastCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var socketCount atomic.Int64
		client := newTestClient(t, ClientConfig{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			defer socketCount.Add(-1)
			socketCount.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		require.Error(t, client.Probe(t.Context(), "server:1", 2100*time.Millisecond))
		require.EqualValues(t, 2, socketCount.Load())
		time.Sleep(connectInterval)
		require.Zero(t, socketCount.Load())
	})
}

func TestCanceledMultiplexedTransferKeepsItsReceivedBytes(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		contents := generateBytes(planner.MaxPlannedSize)
		s.setReadReply(Body{Parts: [][]byte{contents}}, nil)
		ctx, cancel := context.WithCancel(t.Context())
		transfer := &peertable.Transfer{StartTime: time.Now(), Cancel: cancel}
		transfer.SetLimit(len(contents) / 2)
		require.ErrorIs(t, s.callRead(ctx, Body{ReplyTransfer: transfer, AvoidsDial: true}), context.Canceled)
		time.Sleep(time.Second)
		for range 8 {
			clear(buffer.Get(len(contents)).Bytes)
		}
		require.True(t, string(contents) == string(transfer.GetReceivedBody()), "the buffer was reused")
	})
}

func TestReplyAfterTheEndOfItsCallLeavesTheWindowUnchanged(t *testing.T) {
	const address = "server:1"
	peers := newTestClient(t, ClientConfig{}).Peers
	var canceled, open peertable.Transfer
	for _, transfer := range []*peertable.Transfer{&canceled, &open} {
		require.NoError(t, peers.AcquireSlot(t.Context(), address, planner.DirectCall, transfer, time.Now().Add(time.Minute)))
	}
	canceled.ReleaseSlot(planner.Canceled)
	canceled.RecordStart(nil)
	require.True(t, peers.GetState(address).Windows[planner.DirectCall].IsBusy)
}

func TestReturnsOfManyPeersShareTheirNotifications(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerCount = 50
		peers := peertable.New(t.Context(), func(context.Context, string) error { return context.DeadlineExceeded })
		for index := range peerCount {
			peers.MarkFailed(strconv.Itoa(index))
		}
		changed, notificationCount := peers.Changed(), 0
		for index := range peerCount {
			peers.GetPeer(strconv.Itoa(index)).RecordReply()
			if time.Sleep(time.Millisecond); wait.IsClosed(changed) {
				changed, notificationCount = peers.Changed(), notificationCount+1
			}
		}
		require.Equal(t, 1, notificationCount)
		time.Sleep(100 * time.Millisecond)
		require.True(t, wait.IsClosed(changed), "the later returns have no notification")
	})
}

func TestFirstDialDoesNotMoveReadsToTheMultiplexer(t *testing.T) {
	const address = "server:1"
	client := newTestClient(t, ClientConfig{})
	target := client.getOrCreateEndpoint(address)
	target.dialSlots <- struct{}{}
	require.False(t, client.ShouldAvoidDial(address))
	target.wasDialQueued.Store(true)
	require.True(t, client.ShouldAvoidDial(address))
}

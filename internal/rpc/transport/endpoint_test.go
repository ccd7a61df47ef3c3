package transport

import (
	"context"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
)

func TestAbandonedDialJoinsPool(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	target := client.getOrCreateEndpoint(server.peer.Address)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	target.dialSlots <- struct{}{}
	_, err := client.dialInSlot(ctx, target, new(echoMethod.newCall(server.peer, nil, nil)), target.dialSlots)
	require.ErrorIs(t, err, context.Canceled)

	require.Eventually(t, func() bool { return len(target.dialSlots) == 0 }, testTimeout, time.Millisecond)
	require.NotNil(t, target.takeConnection(client.config.getSigningKeyID()))
}

// holdProbes marks address as unresponsive, and keeps the probes that would clear the mark from dialing.
func holdProbes(client *Client, address string) {
	client.getOrCreateEndpoint(address).multiplexerDial = &multiplexerDial{done: make(chan struct{})}
	client.Peers.MarkFailed(address)
}

func TestUnresponsiveAddressHasOneDialSlot(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	target := client.getOrCreateEndpoint(server.peer.Address)
	holdProbes(client, server.peer.Address)
	target.singleDialSlot <- struct{}{}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, server.callEcho(ctx, client), context.DeadlineExceeded)
	require.Zero(t, server.connections.countConnections())

	<-target.singleDialSlot
	require.NoError(t, server.callEcho(t.Context(), client))
}

func TestLateReplyKeepsItsConnectionAndClearsTheMark(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	ctx, cancel := context.WithCancel(t.Context())
	unblock, result := server.startBlockedCall(ctx, client, Body{})
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	target := client.findEndpoint(server.peer.Address)
	holdProbes(client, server.peer.Address)
	close(unblock)

	require.Eventually(t, func() bool { return !client.Peers.GetPeer(server.peer.Address).IsUnresponsive() }, testTimeout, time.Millisecond)
	for range maxDialCount {
		target.dialSlots <- struct{}{}
	}
	require.NoError(t, server.callEcho(t.Context(), client))
}

func TestProbeRateOfAnOldMarkFollowsDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address, probeInterval, maxProbeInterval = "dead:1", 500 * time.Millisecond, 1500 * time.Millisecond
		var dialCount atomic.Int64
		client := newTestClient(t, ClientConfig{DialContext: func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			return nil, syscall.ECONNREFUSED
		}})
		client.Peers.MarkFailed(address)
		time.Sleep(4 * maxProbeInterval)
		dialCount.Store(0)
		time.Sleep(8 * maxProbeInterval)
		require.EqualValues(t, 1, dialCount.Swap(0), "the interval grows without a demand")
		require.True(t, client.Peers.IsUnresponsive(address))
		synctest.Wait()
		require.EqualValues(t, 1, dialCount.Load(), "a demand has an old mark tested at once")
		time.Sleep(probeInterval)
		dialCount.Store(0)
		for range 5 {
			client.Peers.MarkFailed(address)
			time.Sleep(2 * probeInterval)
		}
		require.Zero(t, dialCount.Load(), "failed calls replace the probes")
		for range 100 {
			require.True(t, client.Peers.IsUnresponsive(address))
			time.Sleep(probeInterval / 10)
		}
		require.EqualValues(t, 10, dialCount.Load())
	})
}

func TestIdleClientClearsTheMarkOfAResponsiveServer(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	client.Peers.MarkFailed(server.peer.Address)
	require.Eventually(t, func() bool { return !client.Peers.GetPeer(server.peer.Address).IsUnresponsive() }, testTimeout, pollInterval)
}

func TestPooledConnectionDoesNotRetainTheProgressCounter(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestClient(t, ClientConfig{})
	owner := new(struct {
		progress peertable.Transfer
		photo    [1024]byte
	})
	_, body, err := echoMethod.CallWithBody(t.Context(), client, server.peer, new("text"), Body{Parts: [][]byte{{1}}, ReplyTransfer: &owner.progress})
	require.NoError(t, err)
	body.Release()
	require.NotZero(t, owner.progress.GetSize())
	reference := weak.Make(owner)
	runtime.GC()
	require.True(t, reference.Value() == nil, "the counter is still reachable")
}

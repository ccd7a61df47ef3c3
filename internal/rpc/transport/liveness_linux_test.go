package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

// losePower ends the server and its connections. No reset reaches a connection of dialer until that sends a packet.
func (s testServer) losePower(t *testing.T, dialer *sockettest.Dialer) {
	const deliveryTime = 300 * time.Millisecond
	time.Sleep(deliveryTime) // The request is acknowledged, so the client has nothing to retransmit.
	defer dialer.DropPackets(t, s.peer.Address)()
	s.connections.mutex.Lock()
	for member := range s.connections.members {
		require.NoError(t, member.socket.(*tcpsocket.Socket).SetLinger(0))
	}
	s.connections.mutex.Unlock()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_ = s.Shutdown(ctx)
	time.Sleep(deliveryTime)
}

func TestCallFailsOnAHalfOpenConnection(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"probes are refused": false, "probes are answered": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, dialer := startServer(t, ServerConfig{}), new(sockettest.Dialer)
			client := newTestClient(t, ClientConfig{DialContext: dialer.DialContext})
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			_, result := server.startBlockedCall(ctx, client, Body{})
			if server.losePower(t, dialer); isRestarted {
				startServerAt(t, newEchoServer(ServerConfig{}), server.peer.Address)
			}
			require.Equal(t, isRestarted, client.Probe(ctx, server.peer.Address, testTimeout) == nil)
			require.ErrorIs(t, <-result, errcode.Unreachable)
		})
	}
}

func TestCallLeavesAPooledConnectionThatLosesEveryPacket(t *testing.T) {
	t.Parallel()
	server, dialer := startServer(t, ServerConfig{}), new(sockettest.Dialer)
	client := newTestClient(t, ClientConfig{DialContext: dialer.DialContext})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	require.NoError(t, server.callEcho(ctx, client))
	dialer.DropPackets(t, server.peer.Address)
	require.NoError(t, server.callEcho(ctx, client))
}

func TestSlowCallSurvivesAGracefulShutdown(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerConfig{})
	unblock, result := server.startBlockedCall(t.Context(), newTestClient(t, ClientConfig{}), Body{})
	time.AfterFunc(7*time.Second, func() { close(unblock) })
	require.NoError(t, server.Shutdown(t.Context()))
	require.NoError(t, <-result)
}

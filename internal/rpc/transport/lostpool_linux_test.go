package transport

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

func TestCallLeavesALostPooledConnectionBeforeItsKeepAlivesFail(t *testing.T) {
	t.Parallel()
	server, dialer := startServer(t, ServerConfig{}), new(sockettest.Dialer)
	client := newTestClient(t, ClientConfig{DialContext: dialer.DialContext})
	require.NoError(t, server.callEcho(t.Context(), client))
	dialer.DropPackets(t, server.peer.Address)
	ctx, cancel := context.WithTimeout(t.Context(), tcpsocket.AcknowledgementTimeout/2)
	defer cancel()
	require.NoError(t, server.callEcho(ctx, client))
}

func TestPoolSurvivesAPartition(t *testing.T) {
	t.Parallel()
	server, dialer := startServer(t, ServerConfig{}), new(sockettest.Dialer)
	var isPartitioned atomic.Bool
	client := newTestClient(t, ClientConfig{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if isPartitioned.Load() {
			return nil, syscall.EHOSTUNREACH
		}
		return dialer.DialContext(ctx, network, address)
	}})
	unblock, result := server.startBlockedCall(t.Context(), client, Body{})
	require.NoError(t, server.callEcho(t.Context(), client))
	close(unblock)
	require.NoError(t, <-result)
	isPartitioned.Store(true)
	dialer.DropPackets(t, server.peer.Address)
	require.Error(t, server.callEcho(t.Context(), client))
	require.NotNil(t, client.findEndpoint(server.peer.Address).takeConnection(""))
}

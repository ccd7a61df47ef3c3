package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

func TestNearConnectionHasShortRetransmissionTimeouts(t *testing.T) {
	server := startServer(t, ServerConfig{})
	var socket *tcpSocket
	// A busy host can stretch one handshake.
	for socket == nil || time.Duration(socket.getInfo().Rtt)*time.Microsecond > maxNearRoundTrip {
		dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.peer.Address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = dialed.Close() })
		socket = wrapSocket(dialed).(*tcpSocket)
	}
	require.NoError(t, socket.raw.Control(func(descriptor uintptr) {
		isLinear, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS)
		require.NoError(t, err)
		require.Equal(t, 1, isLinear)
		if timeout, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US); !errors.Is(err, unix.ENOPROTOOPT) {
			require.NoError(t, err)
			require.LessOrEqual(t, int64(timeout), nearRetransmissionTimeout.Microseconds())
		}
	}))
}

func TestPoolSurvivesTheLossOfOneConnection(t *testing.T) {
	t.Parallel()
	server, lossyDialer := startServer(t, ServerConfig{}), new(sockettest.Dialer)
	urgentMethod := echoMethod
	urgentMethod.IsUrgent = true
	var client *Client
	var dialCount atomic.Int64
	callUrgent := func() error {
		_, err := urgentMethod.Call(t.Context(), client, server.peer, new("text"))
		return err
	}
	client = newTestClient(t, ClientConfig{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		switch dialCount.Add(1) {
		case 2:
			return lossyDialer.DialContext(ctx, network, address)
		case 3:
			// The lost call dials again.
			if err := callUrgent(); err != nil {
				return nil, err
			}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	require.NoError(t, callUrgent())
	require.NoError(t, server.callEcho(t.Context(), client))
	lossyDialer.DropPackets(t, server.peer.Address)
	require.NoError(t, server.callEcho(t.Context(), client))
	require.NotNil(t, client.findEndpoint(server.peer.Address).takeConnection("", true))
}

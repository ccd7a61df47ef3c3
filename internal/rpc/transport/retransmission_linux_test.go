package transport

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/rpc/tcpsocket"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

// recordingListener sends each accepted socket to accepted.
type recordingListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l recordingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- socket
	}
	return socket, err
}

// exchangeRequest returns both ends of a new connection after its first response.
func exchangeRequest(t *testing.T, isRPC bool) (ends []*tcpsocket.Socket) {
	listener, err := Listen(sockettest.ReserveAddress(t), Security{})
	require.NoError(t, err)
	server, sockets := newEchoServer(ServerConfig{}), make(chan net.Conn, 10)
	go func() { _ = server.Serve(recordingListener{listener, sockets}, nil) }()
	t.Cleanup(func() { _ = server.Shutdown(t.Context()) })
	config := ClientConfig{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		sockets <- socket
		return socket, err
	}}
	if address := listener.Addr().String(); isRPC {
		require.NoError(t, testServer{server, Peer{Address: address}}.callEcho(t.Context(), newTestClient(t, config)))
	} else {
		client := http.Client{Transport: &http.Transport{DialContext: NewDialer(config).DialContext}}
		t.Cleanup(client.CloseIdleConnections)
		response, err := client.Head("http://" + address)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	for range 2 {
		ends = append(ends, tcpsocket.Wrap(<-sockets).(*tcpsocket.Socket))
	}
	return ends
}

func TestOnlyNearRPCConnectionsHaveShortRetransmissionTimeouts(t *testing.T) {
	const maxNearRoundTrip, nearRetransmissionTimeout = 5 * time.Millisecond, 20 * time.Millisecond
	isFar := func(socket *tcpsocket.Socket) bool {
		var info *unix.TCPInfo
		var err error
		require.NoError(t, socket.Raw.Control(func(descriptor uintptr) {
			info, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		}))
		require.NoError(t, err)
		return time.Duration(info.Rtt)*time.Microsecond > maxNearRoundTrip/2
	}
	for _, isRPC := range []bool{true, false} {
		ends := exchangeRequest(t, isRPC)
		// A busy host can stretch one handshake.
		for slices.ContainsFunc(ends, isFar) {
			ends = exchangeRequest(t, isRPC)
		}
		for _, socket := range ends {
			require.NoError(t, socket.Raw.Control(func(descriptor uintptr) {
				isLinear, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS)
				require.NoError(t, err)
				require.Equal(t, isRPC, isLinear == 1)
				if timeout, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US); !errors.Is(err, unix.ENOPROTOOPT) {
					require.NoError(t, err)
					require.Equal(t, isRPC, int64(timeout) <= nearRetransmissionTimeout.Microseconds())
				}
			}))
		}
	}
}

func TestPoolSurvivesTheLossOfOneConnection(t *testing.T) {
	t.Parallel()
	server, lossyDialer := startServer(t, ServerConfig{}), new(sockettest.Dialer)
	var client *Client
	var dialCount atomic.Int64
	var unblock chan struct{}
	var result chan error
	client = newTestClient(t, ClientConfig{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		switch dialCount.Add(1) {
		case 2:
			return lossyDialer.DialContext(ctx, network, address)
		case 3:
			// The lost call dials again, and the first connection completes its call meanwhile.
			close(unblock)
			if err := <-result; err != nil {
				return nil, err
			}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	unblock, result = server.startBlockedCall(t.Context(), client, Body{})
	require.NoError(t, server.callEcho(t.Context(), client))
	lossyDialer.DropPackets(t, server.peer.Address)
	require.NoError(t, server.callEcho(t.Context(), client))
	require.Len(t, client.findEndpoint(server.peer.Address).idle, 2)
}

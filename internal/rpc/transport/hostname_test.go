package transport

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/hostcache"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

func TestPoolFollowsAHostNameToItsNewAddress(t *testing.T) {
	t.Parallel()
	former := startServer(t, ServerConfig{ID: 1})
	formerAddress := netip.MustParseAddrPort(former.peer.Address)
	currentAddress := netip.AddrPortFrom(netip.MustParseAddr("127.84.0.2"), formerAddress.Port())
	startServerAt(t, newEchoServer(ServerConfig{ID: 2}), currentAddress.String())
	var record atomic.Value
	record.Store(formerAddress.Addr())
	hosts := &hostcache.Cache{DialIP: new(net.Dialer).DialContext, LookUpHost: func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{record.Load().(netip.Addr)}, nil
	}}
	client := newTestClient(t, ClientConfig{DialContext: hosts.DialContext, hosts: hosts})
	_, port, _ := net.SplitHostPort(former.peer.Address)
	named := testServer{peer: Peer{ID: 2, Address: "server-2:" + port}}
	require.ErrorIs(t, named.callEcho(t.Context(), client), errcode.WrongServer)

	record.Store(currentAddress.Addr())
	require.Eventually(t, func() bool { return named.callEcho(t.Context(), client) == nil }, 5*time.Second, 10*pollInterval)
}

func TestCallToASharedHostNamePassesAPausedNode(t *testing.T) {
	t.Parallel()
	running := netip.MustParseAddrPort(startServer(t, ServerConfig{ID: 1}).peer.Address)
	paused := netip.AddrPortFrom(netip.MustParseAddr("127.84.0.3"), running.Port())
	listener, err := net.Listen("tcp", paused.String())
	require.NoError(t, err)
	defer listener.Close()
	hosts := &hostcache.Cache{DialIP: new(net.Dialer).DialContext, LookUpHost: func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{paused.Addr(), running.Addr()}, nil
	}}
	client := newTestClient(t, ClientConfig{DialContext: hosts.DialContext, hosts: hosts})
	_, port, _ := net.SplitHostPort(running.String())
	require.NoError(t, client.Probe(t.Context(), "servers:"+port, dialTimeout))
	require.True(t, hosts.GetRecord("servers:"+port).IsOutdated(listener.Addr()), "a pooled connection to the paused node would stay in use")
}

func TestStreamIsRefusedByANodeWithAnotherAddress(t *testing.T) {
	address := sockettest.ReserveAddress(t)
	server := startServerAt(t, newEchoServer(ServerConfig{Address: "master-1:9300"}), address)
	defer server.StreamListener().Close()
	client := newTestClient(t, ClientConfig{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, address)
	}})
	_, err := client.DialStream(t.Context(), "master-2:9300")
	require.ErrorIs(t, err, errcode.Conflict)
	stream, err := client.DialStream(t.Context(), "master-1:9300")
	require.NoError(t, err)
	stream.Close()
}

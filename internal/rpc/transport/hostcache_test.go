package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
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
	hosts := &hostCache{dialIP: new(net.Dialer).DialContext, lookUpHost: func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{record.Load().(netip.Addr)}, nil
	}}
	client := newTestClient(t, ClientConfig{DialContext: hosts.dialContext, hosts: hosts})
	_, port, _ := net.SplitHostPort(former.peer.Address)
	named := testServer{peer: Peer{ID: 2, Address: "server-2:" + port}}
	require.ErrorIs(t, named.callEcho(t.Context(), client), errcode.WrongServer)

	record.Store(currentAddress.Addr())
	require.Eventually(t, func() bool { return named.callEcho(t.Context(), client) == nil }, 5*minLookupInterval, 10*pollInterval)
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

// fakeNameServer answers each lookup after delay, and records the address of each dial, which fails for refusedAddress.
type fakeNameServer struct {
	addresses      []string
	err            error
	delay          time.Duration
	refusedAddress string
	lookupCount    int
	dialedAddress  string
}

func (s *fakeNameServer) newCache() *hostCache {
	return &hostCache{
		lookUpHost: func(context.Context, string, string) (addresses []netip.Addr, _ error) {
			s.lookupCount++
			time.Sleep(s.delay)
			for _, address := range s.addresses {
				addresses = append(addresses, netip.MustParseAddr(address))
			}
			return addresses, s.err
		},
		dialIP: func(_ context.Context, _, address string) (net.Conn, error) {
			if s.dialedAddress = address; address == s.refusedAddress {
				return nil, errors.New("connection refused")
			}
			return nil, nil
		},
	}
}

func measureDial(t *testing.T, hosts *hostCache) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
	defer cancel()
	startTime := time.Now()
	_, err := hosts.dialContext(ctx, "tcp", "server-1:9300")
	return time.Since(startTime), err
}

func TestDialsOutlastADNSOutage(t *testing.T) {
	for _, failureDelay := range []time.Duration{0, 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			names := &fakeNameServer{addresses: []string{"::1", "::ffff:127.0.0.2"}, refusedAddress: "[::1]:9300"}
			hosts := names.newCache()
			for index := range 100 {
				duration, err := measureDial(t, hosts)
				require.NoError(t, err)
				require.LessOrEqual(t, duration, maxRefreshDelay)
				require.Equal(t, "127.0.0.2:9300", names.dialedAddress)
				if index == 0 {
					names.addresses, names.err, names.delay = nil, errors.New("server failure"), failureDelay
				}
				time.Sleep(minLookupInterval / 10)
			}
			time.Sleep(lookupTimeout)
			require.LessOrEqual(t, names.lookupCount, 11)
		})
	}
}

func TestLookupOutlastsTheDialThatStartedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := (&fakeNameServer{addresses: []string{"127.0.0.2"}, delay: dialTimeout + time.Second}).newCache()
		_, err := measureDial(t, hosts)
		require.ErrorContains(t, err, "lookup server-1")
		_, err = measureDial(t, hosts)
		require.NoError(t, err)
	})
}

func TestDialOfAnUnknownHostReturnsTheLookupError(t *testing.T) {
	names := &fakeNameServer{err: errors.New("no such host")}
	_, err := measureDial(t, names.newCache())
	require.ErrorIs(t, err, names.err)
}

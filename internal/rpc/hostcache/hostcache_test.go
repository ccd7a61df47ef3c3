package hostcache

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// fakeNameServer answers each lookup after delay, and records the address of each dial, which fails for refusedAddress.
type fakeNameServer struct {
	addresses      []string
	err            error
	delay          time.Duration
	refusedAddress string
	lookupCount    int
	dialedAddress  string
}

func (s *fakeNameServer) newCache() *Cache {
	return &Cache{
		LookUpHost: func(context.Context, string, string) (addresses []netip.Addr, _ error) {
			s.lookupCount++
			time.Sleep(s.delay)
			for _, address := range s.addresses {
				addresses = append(addresses, netip.MustParseAddr(address))
			}
			return addresses, s.err
		},
		DialIP: func(_ context.Context, _, address string) (net.Conn, error) {
			if s.dialedAddress = address; address == s.refusedAddress {
				return nil, errors.New("connection refused")
			}
			return nil, nil
		},
	}
}

func measureDial(t *testing.T, hosts *Cache) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(t.Context(), defaultDialTimeout)
	defer cancel()
	startTime := time.Now()
	_, err := hosts.DialContext(ctx, "tcp", "server-1:9300")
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
			synctest.Wait()
			require.LessOrEqual(t, names.lookupCount, 11)
		})
	}
}

func TestLookupOutlastsTheDialThatStartedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts := (&fakeNameServer{addresses: []string{"127.0.0.2"}, delay: defaultDialTimeout + time.Second}).newCache()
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

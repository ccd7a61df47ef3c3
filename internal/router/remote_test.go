package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

const remoteRoundTripTime = 120 * time.Millisecond

// newRemoteFixture has a cold reader with a token. Of its 3 bootstrap addresses 2 are silent, and so are
// the 4 members that a read of the first photo asks first.
func newRemoteFixture(t *testing.T, roundTripTime time.Duration) *fixture {
	f := newFixture(t, 14, photoSize)
	for index, server := range f.listInAttemptOrder() {
		if server.Proxy.DiscardRequests(); index >= clustermap.ParityShardCount {
			server.Proxy.ForwardWithDelay(server.DirectAddress, roundTripTime)
		}
	}
	master := servicetest.StartProxy(t)
	master.ForwardWithDelay(f.ListMasters()[0], roundTripTime)
	endpoints := []string{servicetest.StartProxy(t).Address, servicetest.StartProxy(t).Address, master.Address}
	connections := transport.NewClient(transport.ClientConfig{Token: servicetest.RemoteToken, Security: transport.Security{InsecureCleartext: true}})
	t.Cleanup(connections.Close)
	f.reader = router.New(router.Config{Transport: connections, Bootstrap: func() []string { return endpoints }})
	return f
}

func TestColdRemoteReaderBypassesFourSilentMembers(t *testing.T) {
	t.Parallel()
	f := newRemoteFixture(t, remoteRoundTripTime)
	f.requirePhotos(f.photos[0])
}

func TestBootstrapReturnsTheFirstRoute(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 14, photoSize)
	f.reader = f.NewReader()
	f.requirePhotos(f.photos[0])
	require.Zero(t, f.reader.GetCounters().LookupCount)
	require.EqualValues(t, 1, f.MasterLookupCount.Load())
}

func TestSilentCachedAddressesAndFourSilentMembers(t *testing.T) {
	t.Parallel()
	f := newRemoteFixture(t, 0)
	f.injectRoute(func(route *clustermap.Route) {
		for index := range route.Servers {
			route.Servers[index].Address = servicetest.StartProxy(t).Address
		}
	})
	f.requirePhotos(f.photos[0])
}

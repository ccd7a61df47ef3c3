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

// useRemoteReader makes f.reader a cold reader with a token. Of its 3 bootstrap addresses 2 are unresponsive, and so are
// the 4 members that a read of the first photo asks first.
func (f *fixture) useRemoteReader(roundTripTime time.Duration) {
	for index, server := range f.listInAttemptOrder() {
		if server.Proxy.DiscardRequests(); index >= clustermap.ParityShardCount {
			server.Proxy.ForwardWithDelay(server.DirectAddress, roundTripTime)
		}
	}
	master := f.StartProxy()
	master.ForwardWithDelay(f.ListMasters()[0], roundTripTime)
	endpoints := []string{f.StartProxy().Address, f.StartProxy().Address, master.Address}
	connections := f.NewClient(transport.ClientConfig{Token: servicetest.RemoteToken, Security: transport.Security{InsecureCleartext: true}})
	f.reader = router.New(router.Config{Transport: connections, Bootstrap: func() []string { return endpoints }})
}

func TestColdRemoteReaderBypassesFourUnresponsiveMembers(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.useRemoteReader(remoteRoundTripTime)
		f.requirePhotos(f.photos[0])
	})
}

func TestBootstrapReturnsTheFirstRoute(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.reader = f.NewReader()
		f.requirePhotos(f.photos[0])
		require.Zero(t, f.reader.GetCounters().LookupCount)
		require.EqualValues(t, 1, f.MasterLookupCount.Load())
	})
}

func TestUnresponsiveCachedAddressesAndFourUnresponsiveMembers(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.useRemoteReader(0)
		f.injectRoute(func(route *clustermap.Route) {
			for index := range route.Servers {
				route.Servers[index].Address = f.StartProxy().Address
			}
		})
		f.requirePhotos(f.photos[0])
	})
}

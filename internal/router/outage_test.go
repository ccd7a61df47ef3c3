package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// endOutageOfOwner gives f a reader whose only connection to the owner of the first photo is a new multiplexer.
func (f *fixture) endOutageOfOwner() {
	connections, owner := f.NewClient(transport.ClientConfig{}), f.Servers[0]
	f.reader = router.New(router.Config{Transport: connections, Bootstrap: f.ListMasters})
	_, err := f.reader.Locate(f.t.Context(), f.photos[0].ID)
	require.NoError(f.t, err)
	connections.Peers.MarkFailed(owner.Proxy.Address)
	time.Sleep(100 * time.Millisecond)
	require.False(f.t, connections.Peers.IsUnresponsive(owner.Proxy.Address))
	owner.Proxy.ConnectionCount.Store(0)
}

func TestReadsAfterAnOutageShareTheMultiplexer(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.endOutageOfOwner()
		f.requirePhotos(f.photos[0], f.photos[0])
		require.Zero(t, f.Servers[0].Proxy.ConnectionCount.Load())
	})
}

func TestLargePhotoAfterAnOutageGetsItsOwnConnection(t *testing.T) {
	runWithFixture(t, 14, largePhotoSize, func(t *testing.T, f *fixture) {
		f.endOutageOfOwner()
		f.requirePhotos(f.photos[0])
		require.EqualValues(t, 1, f.Servers[0].Proxy.ConnectionCount.Load())
		require.Zero(t, f.TakeReconstructionCount())
	})
}

func TestLateFirstRouteDoesNotDelayAFailure(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		updateStates(f.Servers, func(state *servicetest.State) { state.DiskDelay = time.Minute })
		master := f.StartProxy()
		master.RejectConnections()
		time.AfterFunc(1500*time.Millisecond, func() { master.ForwardWithDelay(f.ListMasters()[0], 0) })
		f.reader = router.New(router.Config{Transport: f.NewClient(transport.ClientConfig{}), Bootstrap: func() []string { return []string{master.Address} }})
		startTime := time.Now()
		require.ErrorIs(t, f.readFirstPhoto(), errcode.Unavailable)
		require.Less(t, time.Since(startTime), 3*time.Second)
		require.NotNil(t, f.reader.Routes().GetPlacement(servicetest.SealedVolume))
	})
}

// useReaderWithDeadAddresses gives f a reader whose cached route has only unresponsive former addresses.
func (f *fixture) useReaderWithDeadAddresses(endpoints []string) {
	route := f.Master.Map.GetRoute(servicetest.SealedVolume)
	for index := range route.Servers {
		route.Servers[index].Address = f.StartProxy().Address
		route.Servers[index].Version--
	}
	f.reader = router.New(router.Config{Transport: f.NewClient(transport.ClientConfig{}), Bootstrap: func() []string { return endpoints }})
	f.reader.Routes().MergeEntries(route.Servers, route.Placement)
}

// The endpoints are asked in random order, so one run in 5 would pass by chance.
func TestBootstrapPassesDeadEndpointsWithNoBudget(t *testing.T) {
	for range 5 {
		runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
			endpoints := f.ListMasters()
			for range 20 {
				endpoints = append(endpoints, f.StartProxy().Address)
			}
			f.useReaderWithDeadAddresses(endpoints)
			f.reader.DrainHedgeBudget()
			startTime := time.Now()
			require.NoError(t, f.readFirstPhoto())
			require.Less(t, time.Since(startTime), 1500*time.Millisecond)
		})
	}
}

func TestSearchRepeatsABootstrapThatPrecededTheEndOfAnOutage(t *testing.T) {
	for _, outageDuration := range []time.Duration{600 * time.Millisecond, 1300 * time.Millisecond} {
		runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
			master := f.StartProxy()
			master.RejectConnections()
			time.AfterFunc(outageDuration, func() { master.ForwardWithDelay(f.ListMasters()[0], 0) })
			f.useReaderWithDeadAddresses([]string{master.Address, f.StartProxy().Address})
			startTime := time.Now()
			require.NoError(t, f.readFirstPhoto())
			require.Less(t, time.Since(startTime), outageDuration+time.Second)
		})
	}
}

package router_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

func TestColdClonesAskTheMasterOnce(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		cold := f.NewReader()
		var group sync.WaitGroup
		for index := range 50 {
			group.Go(func() {
				_, err := cold.Clone().Read(t.Context(), f.photos[index%len(f.photos)].ID)
				assert.NoError(t, err)
			})
		}
		group.Wait()
		require.EqualValues(t, 1, f.MasterLookupCount.Load())
	})
}

func TestMovedShardCostsOneRedirect(t *testing.T) {
	runWithFixture(t, 15, photoSize, func(t *testing.T, f *fixture) {
		f.reader.DrainHedgeBudget()
		f.MoveShard(f.Servers[0], f.Servers[14], f.Servers)
		f.requirePhotos(f.photos[0], f.photos[0])
		counters := f.reader.GetCounters()
		require.EqualValues(t, 3, counters.RequestCount)
		require.EqualValues(t, 1, counters.RedirectCount)
		require.Zero(t, f.TakeReconstructionCount())
	})
}

func TestReadAfterAllShardsMoved(t *testing.T) {
	for name, injectFault := range map[string]func(*servicetest.Proxy){
		"old members are stale":        func(*servicetest.Proxy) {},
		"old members are dead":         (*servicetest.Proxy).RejectConnections,
		"old members are unresponsive": (*servicetest.Proxy).DiscardRequests,
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 40, photoSize, func(t *testing.T, f *fixture) {
				targets := f.Servers[14:28]
				for slot, target := range targets {
					f.MoveShard(f.Servers[slot], target, targets)
					injectFault(f.Servers[slot].Proxy)
				}
				f.requirePhotos(f.photos...)
				f.requireDirectReads(targets)
				require.Zero(t, f.MasterLookupCount.Load())
			})
		})
	}
}

func TestReadAfterAddressesAreSwapped(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		for index, server := range f.Servers {
			proxy := f.Servers[(index+1)%len(f.Servers)].Proxy
			proxy.ForwardTo(server)
			f.AnnounceAddress(server, proxy.Address)
		}
		f.requirePhotos(f.photos...)
		f.requireDirectReads(f.Servers)
		require.Zero(t, f.MasterLookupCount.Load())
	})
}

func TestReadBootstrapsWhenEveryKnownAddressIsUnresponsive(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		for _, server := range f.Servers {
			server.Proxy.DiscardRequests()
			f.AnnounceAddress(server, server.DirectAddress)
		}
		f.requirePhotos(f.photos...)
		require.EqualValues(t, 1, f.MasterLookupCount.Load())
	})
}

func TestWrongEntriesAtHigherEpochAreDropped(t *testing.T) {
	discardRequests := func(f *fixture, servers []clustermap.Server) {
		for index := range servers {
			servers[index].Address = f.StartProxy().Address
		}
	}
	inventMembers := func(route *clustermap.Route, count int) {
		for slot := range count {
			route.Servers[slot].ID = clustermap.ServerID(slot + 1)
			route.Placement.Members[slot] = route.Servers[slot].ID
		}
	}
	for name, corrupt := range map[string]func(*fixture, *clustermap.Route){
		"reversed members":     func(_ *fixture, route *clustermap.Route) { slices.Reverse(route.Placement.Members[:]) },
		"invented owner":       func(_ *fixture, route *clustermap.Route) { inventMembers(route, 1) },
		"invented members":     func(_ *fixture, route *clustermap.Route) { inventMembers(route, 14) },
		"owner unaddressed":    func(_ *fixture, route *clustermap.Route) { route.Placement.Members[0] = 1 },
		"unresponsive owner":   func(f *fixture, route *clustermap.Route) { discardRequests(f, route.Servers[:1]) },
		"unresponsive members": func(f *fixture, route *clustermap.Route) { discardRequests(f, route.Servers) },
		"invented and unresponsive members": func(f *fixture, route *clustermap.Route) {
			inventMembers(route, 14)
			discardRequests(f, route.Servers)
		},
		"swapped addresses": func(_ *fixture, route *clustermap.Route) {
			route.Servers[0].Address, route.Servers[1].Address = route.Servers[1].Address, route.Servers[0].Address
		},
		"writable": func(_ *fixture, route *clustermap.Route) {
			route.Placement.State, route.Placement.Replicas = clustermap.Writable, route.Placement.Members[11:]
		},
		"writable without replicas": func(_ *fixture, route *clustermap.Route) { route.Placement.State = clustermap.Writable },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
				f.injectRoute(func(route *clustermap.Route) { corrupt(f, route) })
				f.requirePhotos(f.photos...)
				f.requireDirectReads(f.Servers)
				require.Zero(t, f.MasterLookupCount.Load())
			})
		})
	}
}

func TestUnknownVolumeIsUnavailable(t *testing.T) {
	t.Parallel()
	const serverCount, readCount = 60, 4
	runWithFixture(t, serverCount, photoSize, func(t *testing.T, f *fixture) {
		for volume := range clustermap.VolumeID(readCount) {
			_, err := f.reader.Read(t.Context(), photoid.ID{Volume: 1000 + volume})
			require.ErrorIs(t, err, errcode.Unavailable)
		}
		require.Zero(t, f.MasterLookupCount.Load())
		f.reader = f.reader.Clone()
		f.requirePhotos(f.photos[0])
	})
}

func TestNewVolumeIsFoundWhenAPartitionEndsDuringTheRead(t *testing.T) {
	runWithFixture(t, 30, photoSize, func(t *testing.T, f *fixture) {
		members := f.Servers[:clustermap.ShardCount]
		f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), members)
		for _, server := range members {
			server.Proxy.RejectConnections()
			time.AfterFunc(300*time.Millisecond, func() { server.Proxy.ForwardTo(server) })
		}
		_, err := f.reader.Read(t.Context(), photoid.ID{Volume: 2})
		require.ErrorIs(t, err, errcode.NotFound, "only a replica can answer that")
	})
}

func TestRetriesContinueAfterALateRoute(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 30, photoSize, func(t *testing.T, f *fixture) {
		placement := f.NewPlacement(2, 0, 1, 2)
		for _, server := range f.Servers[:clustermap.ShardCount] {
			server.Proxy.RejectConnections()
			time.AfterFunc(2400*time.Millisecond, func() { server.Proxy.ForwardTo(server) })
		}
		time.AfterFunc(1200*time.Millisecond, func() { f.PublishPlacement(placement, f.Servers) })
		_, err := f.reader.Read(t.Context(), photoid.ID{Volume: 2})
		require.ErrorIs(t, err, errcode.NotFound, "only a replica can answer that")
	})
}

func TestReaderFollowsTheMapAfterRepeatedMisses(t *testing.T) {
	runWithFixture(t, 15, photoSize, func(t *testing.T, f *fixture) {
		for volume := range clustermap.VolumeID(20) {
			f.PublishPlacement(f.NewPlacement(100+volume, 0, 1, 2), f.Servers)
		}
		f.requirePhotos(f.photos...)
		require.Zero(t, f.reader.GetCounters().MapFetchCount)
		for volume := range clustermap.VolumeID(10) {
			_, err := f.reader.Read(t.Context(), photoid.ID{Volume: 100 + volume})
			require.ErrorIs(t, err, errcode.NotFound)
		}
		waitUntilCached := func(volume clustermap.VolumeID) {
			require.Eventually(t, func() bool {
				return f.readFirstPhoto() == nil && f.reader.Routes().GetPlacement(volume) != nil
			}, 10*time.Second, 10*time.Millisecond)
		}
		waitUntilCached(119)

		f.PublishPlacement(f.NewPlacement(200, 0, 1, 2), f.Servers)
		f.MoveShard(f.Servers[0], f.Servers[14], f.Servers)
		waitUntilCached(200)
		require.EqualValues(t, 2, f.reader.GetCounters().MapFetchCount)
	})
}

func TestLocateIgnoresTheCache(t *testing.T) {
	runWithFixture(t, 15, photoSize, func(t *testing.T, f *fixture) {
		f.injectRoute(func(*clustermap.Route) {})
		f.MoveShard(f.Servers[3], f.Servers[14], f.Servers[4:])
		placement, err := f.reader.Locate(t.Context(), f.photos[3].ID)
		require.NoError(t, err)
		require.Equal(t, "sealed", placement.State)
		require.Equal(t, 3, placement.ShardIndex)
		require.Equal(t, f.Servers[14].Proxy.Address, placement.Members[3].Address)
	})
}

func TestServerThatKnowsOnlyItselfUsesTheBootstrapAddresses(t *testing.T) {
	runWithFixture(t, 15, photoSize, func(t *testing.T, f *fixture) {
		f.PublishPlacement(f.NewPlacement(100, 0, 1, 2), f.Servers[:14])
		uninformed := f.NewReader()
		uninformed.Routes().MergeEntries([]clustermap.Server{{ID: 1, Address: f.Servers[14].Proxy.Address}})
		_, err := uninformed.Read(t.Context(), photoid.ID{Volume: 100})
		require.ErrorIs(t, err, errcode.NotFound)
	})
}

func TestBootstrapSkipsAnEndpointThatKnowsOnlyItself(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		endpoints := append(f.ListMasters(), f.StartServer().DirectAddress)
		// The endpoints are asked in random order.
		for range 16 {
			f.reader = router.New(router.Config{Transport: f.Master.Client, Bootstrap: func() []string { return endpoints }})
			f.requirePhotos(f.photos[0])
		}
	})
}

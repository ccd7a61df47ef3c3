package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

const typicalPhotoSize = 300_000

func setBarrierError(servers []*servicetest.Server, delay time.Duration, err error) {
	updateStates(servers, func(state *servicetest.State) { state.BarrierDelay, state.BarrierErr = delay, err })
}

func TestHighEstimatesDoNotKeepAReadFromIdleMembers(t *testing.T) {
	for name, injectFault := range map[string]func(*servicetest.State){
		"owner refuses": func(state *servicetest.State) { state.BarrierErr = errcode.Overloaded },
		"owner stalls":  func(state *servicetest.State) { state.DiskDelay = time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 14, typicalPhotoSize, func(t *testing.T, f *fixture) {
				for range 25 {
					f.requirePhotos(f.photos...)
				}
				f.reader.DrainHedgeBudget()
				for range 200 {
					f.reader.Planner().Peers.GetPeer(f.Servers[0].Proxy.Address).RecordBody(typicalPhotoSize, 200*time.Millisecond)
				}
				f.Servers[0].UpdateState(injectFault)
				f.requirePhotos(f.photos[0])
			})
		})
	}
}

func TestReadFindsNewAddressesAfterARefusal(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		setBarrierError(f.Servers, 0, errcode.Overloaded)
		time.AfterFunc(5*time.Millisecond, func() {
			for _, server := range f.Servers {
				server.Proxy.RejectConnections()
				f.AnnounceAddress(server, server.DirectAddress)
			}
			setBarrierError(f.Servers, 0, nil)
		})
		f.requirePhotos(f.photos[0])
	})
}

func TestRefusedReadAcceptsASlowReconstructionThatMeetsTheDeadline(t *testing.T) {
	const diskDelay = 300 * time.Millisecond
	runWithFixture(t, 14, typicalPhotoSize, func(t *testing.T, f *fixture) {
		failed, slow := f.Servers[:4], f.Servers[12:]
		updateStates(slow, func(state *servicetest.State) { state.DiskDelay = diskDelay })
		for _, server := range f.Servers[4:] {
			for _, peer := range failed {
				peer.Proxy.RejectConnections()
				server.Node.Client.Peers.MarkFailed(peer.Proxy.Address)
			}
			for index := range 100 {
				server.Service.Reader().RecordDelay(slow[index%2].Proxy.Address, 2*diskDelay)
			}
		}
		setBarrierError(f.Servers, 0, errcode.Overloaded)
		time.AfterFunc(20*time.Millisecond, func() { setBarrierError(f.Servers, 0, nil) })
		f.requirePhotos(f.photos[0])
	})
}

func TestReadPassesMembersWithoutASyncWithNoBackoff(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		servers := f.listInAttemptOrder()
		setBarrierError(servers[:1], 750*time.Millisecond, errcode.NotSynced)
		setBarrierError(servers[1:6], 250*time.Millisecond, errcode.NotSynced)
		f.splitEpochs()
		f.reader.DrainHedgeBudget()
		f.requirePhotos(f.photos[0])
	})
}

// splitEpochs makes every reconstruction without a sync fail: no epoch has clustermap.ReadQuorumSize members.
func (f *fixture) splitEpochs() {
	placement := *f.Master.Map.GetPlacement(servicetest.SealedVolume)
	for _, firstIndex := range []int{5, 10} {
		placement.Epoch.Counter++
		f.PublishPlacement(placement, f.Servers[firstIndex:])
	}
}

func TestReadPassesFiveMembersWhoseSyncsTimeOut(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		setBarrierError(f.listInAttemptOrder()[:5], 750*time.Millisecond, errcode.NotSynced)
		f.splitEpochs()
		f.reader.DrainHedgeBudget()
		f.requirePhotos(f.photos[0])
	})
}

func TestLaterReadsAvoidCoordinatorsThatHaveFailed(t *testing.T) {
	const refusalDelay = 300 * time.Millisecond
	for _, code := range []errcode.Code{errcode.NotSynced, errcode.Unavailable} {
		t.Run(string(code), func(t *testing.T) {
			runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
				setBarrierError(f.listInAttemptOrder()[:4], refusalDelay, code)
				f.splitEpochs()
				f.reader.DrainHedgeBudget()
				f.requirePhotos(f.photos[0])
				f.reader.DrainHedgeBudget()
				require.Less(t, f.timeFirstPhoto(), 2*refusalDelay, "only the owner may refuse the second read")
			})
		})
	}
}

func TestStalledRangeWithoutASpareSourceIsRepeated(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		servers := f.listInAttemptOrder()
		for _, down := range []*servicetest.Server{servers[0], servers[10], servers[11], servers[12]} {
			down.Proxy.RejectConnections()
		}
		setDiskDelay := func(delay time.Duration) {
			servers[13].UpdateState(func(state *servicetest.State) { state.DiskDelay = delay })
		}
		setDiskDelay(time.Minute)
		time.AfterFunc(50*time.Millisecond, func() { setDiskDelay(0) })
		f.reader.DrainHedgeBudget()
		require.Less(t, f.timeFirstPhoto(), planner.StallTimeout, "the first coordinator finishes the read")
	})
}

func TestDistantSourcesAreAskedAtOnce(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	runWithFixture(t, 14, typicalPhotoSize, func(t *testing.T, f *fixture) {
		f.Servers[0].Proxy.RejectConnections()
		updateStates(f.Servers, func(state *servicetest.State) { state.DiskDelay = roundTrip })
		for _, server := range f.Servers {
			for index := range 100 * len(f.Servers) {
				server.Service.Reader().RecordDelay(f.Servers[index%len(f.Servers)].Proxy.Address, roundTrip)
			}
		}
		f.reader.DrainHedgeBudget()
		require.Less(t, f.timeFirstPhoto(), 3*roundTrip)
	})
}

func (f *fixture) timeFirstPhoto() time.Duration {
	startTime := time.Now()
	f.requirePhotos(f.photos[0])
	return time.Since(startTime)
}

func TestReadFailsOnTimeWhileNoNodeAnswers(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		for _, server := range f.Servers {
			server.Proxy.DiscardRequests()
		}
		for range 5 {
			startTime := time.Now()
			require.ErrorIs(t, f.readFirstPhoto(), errcode.Unavailable)
			require.Less(t, time.Since(startTime), readDeadline+100*time.Millisecond)
		}
	})
}

func TestRefusedReadContinuesWhenTheMembersBecomeIdle(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		recordDelays := func(delay time.Duration) {
			for index := range 100 * len(f.Servers) {
				f.reader.RecordDelay(f.Servers[index%len(f.Servers)].Proxy.Address, delay)
			}
		}
		recordDelays(time.Second)
		f.reader.DrainHedgeBudget()
		setBarrierError(f.Servers[:1], 0, errcode.Overloaded)
		time.AfterFunc(time.Second, func() { recordDelays(time.Millisecond) })
		f.requirePhotos(f.photos[0])
	})
}

func TestSlowSearchDoesNotDelayTheFailureOfAReadWithARoute(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		// The search takes all of its timeouts, while one member answers probes and no read.
		bootstrap := f.Servers[1].Proxy.Address
		f.reader = router.New(router.Config{Transport: f.Master.Client, Bootstrap: func() []string { return []string{bootstrap} }})
		f.requirePhotos(f.photos[0])
		f.Servers[0].UpdateState(func(state *servicetest.State) { state.DiskDelay = time.Minute })
		for _, server := range f.Servers[1:] {
			server.Proxy.DiscardRequests()
		}
		startTime := time.Now()
		require.ErrorIs(t, f.readFirstPhoto(), errcode.Unavailable)
		require.Less(t, time.Since(startTime), 3*time.Second)
	})
}

func TestNewRouteWithTooFewMembersDoesNotDelayAFailure(t *testing.T) {
	runWithFixture(t, 15, photoSize, func(t *testing.T, f *fixture) {
		for _, server := range f.Servers[:9] {
			server.Proxy.RejectConnections()
		}
		placement := *f.Master.Map.GetPlacement(servicetest.SealedVolume)
		placement.Epoch.Counter++
		placement.Members[1] = f.Servers[14].Node.ID
		time.AfterFunc(1500*time.Millisecond, func() { f.PublishPlacement(placement, f.Servers) })
		startTime := time.Now()
		require.ErrorIs(t, f.readFirstPhoto(), errcode.Unavailable)
		require.Less(t, time.Since(startTime), 3*time.Second)
		require.Equal(t, placement.Epoch, f.reader.Routes().GetPlacement(servicetest.SealedVolume).Epoch)
	})
}

func TestReadFailsWithinThreeSecondsWhileAllMembersHang(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		updateStates(f.Servers, func(state *servicetest.State) { state.DiskDelay = time.Minute })
		for _, f.reader = range []*router.Router{f.reader, f.Servers[0].Service.Reader(), f.Servers[1].Service.Reader()} {
			startTime := time.Now()
			require.ErrorIs(t, f.readFirstPhoto(), errcode.Unavailable)
			require.Less(t, time.Since(startTime), 3*time.Second)
		}
	})
}

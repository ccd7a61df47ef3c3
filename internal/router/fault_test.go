package router_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

var serverFaults = map[string]func(*servicetest.Proxy){
	"dead":         (*servicetest.Proxy).RejectConnections,
	"unresponsive": (*servicetest.Proxy).DiscardRequests,
}

func TestReadWithFourFailedMembersAndNoBudget(t *testing.T) {
	for name, injectFault := range serverFaults {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
				f.reader.DrainHedgeBudget()
				failed := f.listInAttemptOrder()[:4]
				for _, server := range failed {
					injectFault(server.Proxy)
				}
				f.requirePhotos(f.photos...)

				before := f.reader.GetCounters().RequestCount
				f.requirePhotos(f.photos[0])
				require.Equal(t, before+1, f.reader.GetCounters().RequestCount, "unresponsive servers are skipped")

				for _, server := range failed {
					server.Proxy.ForwardTo(server)
				}
				f.requireDirectReads(f.Servers)
			})
		})
	}
}

func TestReadWithFiveFailedMembersIsUnavailable(t *testing.T) {
	t.Parallel()
	for name, injectFault := range serverFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
				for _, server := range f.Servers[:5] {
					injectFault(server.Proxy)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 3*readDeadline)
				defer cancel()
				_, err := f.reader.Read(ctx, f.photos[0].ID)
				require.ErrorIs(t, err, errcode.Unavailable)
				require.NoError(t, ctx.Err(), "the read stops by itself")
				require.Zero(t, f.MasterLookupCount.Load())
				f.requirePhotos(f.photos[5:]...)
			})
		})
	}
}

func TestCorruptShardsAreReportedAndExcluded(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		updateStates(f.Servers[:4], func(state *servicetest.State) { state.IsShardCorrupt = true })
		f.requirePhotos(f.photos[1:]...)
		for _, server := range f.Servers[1:4] {
			require.Eventually(t, func() bool { return server.GetState().WasCorruptionFound }, 5*time.Second, time.Millisecond)
		}
		f.Servers[13].UpdateState(func(state *servicetest.State) { state.IsShardCorrupt = true })
		require.ErrorIs(t, f.readFirstPhoto(), errcode.Unavailable)
	})
}

func TestStalledDisksAreHedgedWithNoBudget(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		updateStates(f.listInAttemptOrder()[:4], func(state *servicetest.State) { state.DiskDelay = time.Minute })
		f.reader.DrainHedgeBudget()
		f.requirePhotos(f.photos[0])
		f.reader = f.Servers[0].Service.Reader()
		f.requirePhotos(f.photos[0])
	})
}

func TestLargePhotoIsHedgedOnlyIfItsOwnerStallsOrIsUnresponsive(t *testing.T) {
	runWithFixture(t, 14, 4<<20, func(t *testing.T, f *fixture) {
		f.Servers[0].UpdateState(func(state *servicetest.State) { state.DiskDelay = 400 * time.Millisecond })
		require.NoError(t, f.readFirstPhoto())
		require.EqualValues(t, 2, f.reader.GetCounters().RequestCount, "one hedge is sent and refused")
		require.Zero(t, f.TakeReconstructionCount())

		f.Servers[0].Proxy.DiscardRequests()
		require.NoError(t, f.readFirstPhoto())
		require.Equal(t, 4<<20/planner.RangeSize+1, f.TakeReconstructionCount(), "each range is decoded once")
	})
}

// partitionServers leaves the servers reachable by the reader, but not by each other.
func (f *fixture) partitionServers(barrierDelay time.Duration) {
	for _, server := range f.Servers {
		server.Node.Client.Close()
		server.UpdateState(func(state *servicetest.State) { state.BarrierErr, state.BarrierDelay = errcode.NotSynced, barrierDelay })
	}
}

func TestClientReconstructsWhenNoMemberCanSync(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.partitionServers(750 * time.Millisecond)
		f.reader.DrainHedgeBudget()
		f.requirePhotos(f.photos[0])
		require.EqualValues(t, 1, f.reader.GetCounters().ReconstructionCount)

		updateStates(f.listInAttemptOrder()[9:], func(state *servicetest.State) { state.Tombstones[f.photos[0].ID] = true })
		require.ErrorIs(t, f.readFirstPhoto(), errcode.NotFound)
	})
}

func TestClientReconstructionNeedsTenMembersAtOneEpoch(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.partitionServers(0)
		placement := *f.Master.Map.GetPlacement(servicetest.SealedVolume)
		placement.Epoch.Counter++
		f.PublishPlacement(placement, f.Servers[10:])
		f.requirePhotos(f.photos[0])
		f.PublishPlacement(placement, f.Servers[9:])
		require.ErrorIs(t, f.readFirstPhoto(), errcode.Unavailable)
	})
}

func TestSyncOutageDoesNotMultiplyRequests(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.partitionServers(0)
		placement := *f.Master.Map.GetPlacement(servicetest.SealedVolume)
		placement.Epoch.Counter++
		f.PublishPlacement(placement, f.Servers[7:])
		f.reader.DrainHedgeBudget()
		before := f.reader.GetCounters().RequestCount
		require.ErrorIs(t, f.readFirstPhoto(), errcode.Unavailable)
		// The first round finds 5 members without a sync. At most 12 more ask the owner and one coordinator.
		require.LessOrEqual(t, f.reader.GetCounters().RequestCount-before, uint64(6+12*2))
	})
}

func TestReadFindsASyncedMemberBehindFiveOthers(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		updateStates(f.listInAttemptOrder()[:5], func(state *servicetest.State) { state.BarrierErr = errcode.NotSynced })
		placement := *f.Master.Map.GetPlacement(servicetest.SealedVolume)
		placement.Epoch.Counter++
		f.PublishPlacement(placement, f.Servers[7:])
		f.reader.DrainHedgeBudget()
		f.requirePhotos(f.photos[0])
	})
}

func TestOverloadNeverLeadsToClientReconstruction(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.partitionServers(0)
		f.Servers[0].UpdateState(func(state *servicetest.State) { state.BarrierErr = errcode.Overloaded })
		require.Error(t, f.readFirstPhoto())
		require.Zero(t, f.reader.GetCounters().ReconstructionCount)

		f.reader.DrainHedgeBudget()
		before := f.reader.GetCounters().RequestCount
		require.ErrorIs(t, f.readFirstPhoto(), errcode.Overloaded)
		require.LessOrEqual(t, f.reader.GetCounters().RequestCount-before, uint64(13+5), "13 rounds ask the owner, and one asks coordinators")
	})
}

func TestReadEndsWithItsContext(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		updateStates(f.Servers, func(state *servicetest.State) { state.BarrierDelay = time.Minute })
		for _, timeout := range []time.Duration{0, 5 * time.Millisecond, 200 * time.Millisecond} {
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(timeout, cancel)
			_, err := f.reader.Read(ctx, f.photos[0].ID)
			require.ErrorIs(t, err, context.Canceled)
			require.ErrorIs(t, err, errcode.Unavailable)
		}
	})
}

func TestReadBypassesTwoReplicasThatAreKnownToBeSlow(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), f.Servers)
		photo := f.uploadPhoto()
		for _, slow := range f.Servers[:2] {
			slow.UpdateState(func(state *servicetest.State) { state.BarrierDelay = 2 * readDeadline })
			f.reader.RecordDelay(f.reader.Routes().GetPeer(slow.Node.ID).Address, 10*readDeadline)
		}
		f.requirePhotos(photo)
	})
}

func TestReadBypassesAMoveBetweenTwoSlowServers(t *testing.T) {
	runWithFixture(t, 15, photoSize, func(t *testing.T, f *fixture) {
		placement := *f.Master.Map.GetPlacement(servicetest.SealedVolume)
		placement.Epoch.Counter++
		placement.MoveTarget, placement.MoveSlot = f.Servers[14].Node.ID, 0
		f.PublishPlacement(placement, f.Servers)
		f.reader.Routes().OverwriteRoute(f.Master.Map.GetRoute(servicetest.SealedVolume))
		f.requirePhotos(f.photos...)
		f.reader.RecordDelay(f.reader.Routes().GetPeer(f.Servers[1].Node.ID).Address, time.Millisecond)
		for _, slow := range []*servicetest.Server{f.Servers[0], f.Servers[14]} {
			slow.UpdateState(func(state *servicetest.State) {
				state.BarrierDelay, state.BarrierErr = readDeadline/4, errcode.Overloaded
			})
			f.reader.RecordDelay(f.reader.Routes().GetPeer(slow.Node.ID).Address, 4*readDeadline)
		}
		f.requirePhotos(f.photos[0])
	})
}

func TestReadPassesAStallingOwnerAndFourCoordinatorsThatFail(t *testing.T) {
	const failingCount = 4
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		servers := f.listInAttemptOrder()
		stallErr := errcode.Unavailable.Errorf("the disk is stalled")
		updateStates(servers[:1], func(state *servicetest.State) { state.BarrierDelay, state.BarrierErr = 750*time.Millisecond, stallErr })
		updateStates(servers[1:1+failingCount], func(state *servicetest.State) { state.BarrierDelay, state.BarrierErr = 100*time.Millisecond, stallErr })
		f.reader.RecordDelay(f.reader.Routes().GetPeer(servers[0].Node.ID).Address, readDeadline)
		before := f.reader.GetCounters().RequestCount
		f.requirePhotos(f.photos[0])
		require.LessOrEqual(t, int(f.reader.GetCounters().RequestCount-before), 1+failingCount+1)
	})
}

// A source that has failed may take 750 ms to fail again, which a read can afford only once.
func TestDeclinedAttemptsDoNotBringBackAFailedSource(t *testing.T) {
	t.Parallel()
	const decliningCount = 2
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		servers := f.listInAttemptOrder()
		updateStates(servers[:1], func(state *servicetest.State) { state.BarrierErr = errcode.Unavailable.Errorf("the disk is stalled") })
		updateStates(servers[1:1+decliningCount], func(state *servicetest.State) { state.BarrierErr = errcode.Busy.Errorf("the coordinator is busy") })
		f.reader.DrainHedgeBudget()
		before := f.reader.GetCounters().RequestCount
		f.requirePhotos(f.photos[0])
		require.LessOrEqual(t, int(f.reader.GetCounters().RequestCount-before), 1+decliningCount+1)
	})
}

func TestReadReturnsToACoordinatorThatDeclinedAfterAnotherFails(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		servers := f.listInAttemptOrder()
		stallErr := errcode.Unavailable.Errorf("the disk is stalled")
		updateStates(servers[:1], func(state *servicetest.State) { state.BarrierErr = stallErr })
		updateStates(servers[1:2], func(state *servicetest.State) { state.BarrierErr = errcode.Busy.Errorf("the coordinator is busy") })
		updateStates(servers[2:], func(state *servicetest.State) { state.BarrierDelay, state.BarrierErr = 200*time.Millisecond, stallErr })
		time.AfterFunc(100*time.Millisecond, func() { updateStates(servers[1:2], func(state *servicetest.State) { state.BarrierErr = nil }) })
		f.reader.DrainHedgeBudget()
		before := f.reader.GetCounters().RequestCount
		f.requirePhotos(f.photos[0])
		require.Equal(t, 4, int(f.reader.GetCounters().RequestCount-before))
	})
}

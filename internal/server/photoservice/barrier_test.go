package photoservice_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// stripedPhotoSize needs two stripes.
const stripedPhotoSize = 3 << 20

// runWithTenSources runs test for each kind of decode. Exactly the servers from index 4 have a usable shard.
func runWithTenSources(t *testing.T, test func(*testing.T, *fixture)) {
	for name, size := range map[string]int{"flat": photoSize, "tree": treePhotoSize, "striped": stripedPhotoSize} {
		t.Run(name, func(t *testing.T) {
			runWithQuietOwner(t, size, func(t *testing.T, f *fixture) {
				for _, server := range f.Servers[:4] {
					server.Proxy.RejectConnections()
					f.coordinator.Node.Client.Peers.MarkFailed(server.Proxy.Address)
				}
				test(t, f)
			})
		})
	}
}

func setMemberEpochs(servers []*servicetest.Server, epoch clustermap.Epoch) {
	for _, server := range servers {
		server.UpdateState(func(state *servicetest.State) { state.MemberEpoch = &epoch })
	}
}

// deleteElsewhere acknowledges a delete of which only a barrier of server would learn.
func (f *fixture) deleteElsewhere(server *servicetest.Server) {
	server.UpdateState(func(state *servicetest.State) { state.PolledTombstones = []photoid.ID{f.id} })
}

func (f *fixture) requestDirectRead(ctx context.Context) error {
	owner := f.Master.GetPeer(f.Servers[f.id.Key.ShardIndex()].Node.ID)
	_, _, err := protocol.Read.CallWithBody(ctx, f.Master.Client, owner, &protocol.ReadRequest{ID: f.id}, transport.Body{})
	return err
}

func TestRangesOfAReadQuorumReplaceThePolls(t *testing.T) {
	runWithTenSources(t, func(t *testing.T, f *fixture) {
		setMemberEpochs(f.Servers[:clustermap.ShardCount-clustermap.ReadQuorumSize], clustermap.Epoch{})
		require.NoError(t, f.requestReconstruction(t.Context()))
		require.Zero(t, f.coordinator.GetState().BarrierCount)
		require.Equal(t, !strings.HasSuffix(t.Name(), "flat"), f.countPartialSums() > 0)
	})
}

func TestRangesOfTooFewWitnessesNeedThePolls(t *testing.T) {
	const excludedCount = clustermap.ShardCount - clustermap.ReadQuorumSize + 1
	for name, setEpochs := range map[string]func(*fixture){
		"one source too many has not caught up": func(f *fixture) { setMemberEpochs(f.Servers[:excludedCount], clustermap.Epoch{}) },
		"no source has caught up":               func(f *fixture) { setMemberEpochs(f.Servers, clustermap.Epoch{}) },
		"two epochs": func(f *fixture) {
			setMemberEpochs(f.Servers[:excludedCount], clustermap.Epoch{Incarnation: 1, Counter: 9})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTenSources(t, func(t *testing.T, f *fixture) {
				setEpochs(f)
				f.deleteElsewhere(f.coordinator)
				require.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.NotFound)
			})
		})
	}
}

func TestRangesOfTooFewWitnessesDoNotReplaceFailedPolls(t *testing.T) {
	runWithTenSources(t, func(t *testing.T, f *fixture) {
		setMemberEpochs(f.Servers, clustermap.Epoch{})
		f.coordinator.UpdateState(func(state *servicetest.State) { state.BarrierErr = errcode.NotSynced })
		require.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.NotSynced)
		require.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.NotSynced, "the record may be cached")
	})
}

func TestSupersededSourceIsNoWitness(t *testing.T) {
	runWithTenSources(t, func(t *testing.T, f *fixture) {
		for _, server := range f.Servers[4:13] {
			f.SupersededServers.Store(server.Node.ID, true)
		}
		require.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.Unavailable)
	})
}

// An inner node of f728bdf replies with an empty message.
func TestSumWithoutWitnessesNeedsThePolls(t *testing.T) {
	runWithQuietOwner(t, treePhotoSize, func(t *testing.T, f *fixture) {
		for _, server := range f.Servers {
			server.Service.HandleSumsWithoutWitnesses()
		}
		f.deleteElsewhere(f.coordinator)
		require.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.NotFound)
		require.EqualValues(t, 3, f.countPartialSums())
	})
}

func TestCacheHitNeedsItsOwnBarrier(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		require.NoError(t, f.requestReconstruction(t.Context()))
		f.deleteElsewhere(f.coordinator)
		require.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.NotFound)
	})
}

func TestReadThatJoinsADecodeNeedsItsOwnBarrier(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		for _, server := range f.Servers {
			server.UpdateState(func(state *servicetest.State) { state.DiskDelay = 300 * time.Millisecond })
		}
		firstErr := make(chan error)
		go func() { firstErr <- f.requestReconstruction(t.Context()) }()
		// Every source has checked its journal by now.
		time.Sleep(100 * time.Millisecond)
		f.addTombstones(f.Servers[:10]...)
		f.deleteElsewhere(f.coordinator)
		assert.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.NotFound)
		if err := <-firstErr; err != nil {
			require.ErrorIs(t, err, errcode.NotFound)
		}
		require.Equal(t, 1, f.TakeReconstructionCount())
	})
}

func TestAbsenceFromTheIndexNeedsThePolls(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		f.id.Cookie++
		for _, server := range f.Servers {
			server.UpdateState(func(state *servicetest.State) { state.BarrierErr = errcode.NotSynced })
		}
		require.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.NotSynced)
		require.ErrorIs(t, f.requestDirectRead(t.Context()), errcode.NotSynced)
	})
}

func TestDirectReadChecksTheJournalAfterItsBarrier(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		f.deleteElsewhere(f.Servers[0])
		require.ErrorIs(t, f.requestDirectRead(t.Context()), errcode.NotFound)
	})
}

func TestBarrierOverlapsTheDiskRead(t *testing.T) {
	for _, diskDelay := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond} {
		runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
			const barrierDelay = 200 * time.Millisecond
			f.Servers[0].UpdateState(func(state *servicetest.State) { state.BarrierDelay, state.DiskDelay = barrierDelay, diskDelay })
			startTime := time.Now()
			require.NoError(t, f.requestDirectRead(t.Context()))
			require.InDelta(t, max(barrierDelay, diskDelay), time.Since(startTime), float64(20*time.Millisecond))
		})
	}
}

// The barrier brings the placement under which the server is a member.
func TestLookupIsRepeatedAfterTheBarrierChangesThePlacement(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		owner, current := f.Servers[:1], *f.Master.Map.GetPlacement(f.id.Volume)
		outdated := current
		outdated.Epoch.Counter, outdated.Members[0], current.Epoch.Counter = 2, 1, 3
		f.PublishPlacement(outdated, owner)
		owner[0].UpdateState(func(state *servicetest.State) { state.BarrierDelay = 200 * time.Millisecond })
		time.AfterFunc(100*time.Millisecond, func() { f.PublishPlacement(current, owner) })
		require.NoError(t, f.requestDirectRead(t.Context()))
	})
}

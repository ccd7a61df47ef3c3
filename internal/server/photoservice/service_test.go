package photoservice_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

const photoSize = 3000

// fixture is a sealed volume, its first photo, and a member that holds parity.
type fixture struct {
	*servicetest.Cluster
	id          photoid.ID
	coordinator *servicetest.Server
}

func runWithFixture(t *testing.T, size int, test func(*testing.T, *fixture)) {
	servicetest.Run(t, 14, func(t *testing.T, cluster *servicetest.Cluster) {
		test(t, &fixture{Cluster: cluster, id: cluster.CreateSealedVolume(size)[0].ID, coordinator: cluster.Servers[13]})
	})
}

func (f *fixture) requestReconstruction(ctx context.Context) error {
	request := &protocol.ReadRequest{ID: f.id, Reconstruct: true}
	_, record, err := protocol.Read.CallWithBody(ctx, f.Master.Client, f.Master.GetPeer(f.coordinator.Node.ID), request, transport.Body{})
	if err == nil {
		_, _, err = needle.Verify(f.id, record.Bytes)
	}
	return err
}

func (f *fixture) addTombstones(servers ...*servicetest.Server) {
	for _, server := range servers {
		server.UpdateState(func(state *servicetest.State) { state.Tombstones[f.id] = true })
	}
}

func TestSharedReconstructionOutlivesItsFirstCaller(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		f.setDiskDelays(300 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, f.requestReconstruction(ctx), errcode.Unavailable)
		var group sync.WaitGroup
		for range 20 {
			group.Go(func() { assert.NoError(t, f.requestReconstruction(t.Context())) })
		}
		group.Wait()
		require.NoError(t, f.requestReconstruction(t.Context()))
		require.Equal(t, 1, f.TakeReconstructionCount())
	})
}

func TestCachedPhotoNeedsBarrierAndJournal(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		require.NoError(t, f.requestReconstruction(t.Context()))

		f.addTombstones(f.Servers[:10]...)
		f.coordinator.UpdateState(func(state *servicetest.State) { state.BarrierErr = errcode.NotSynced })
		require.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.NotFound, "the coordinator missed the delete")

		f.addTombstones(f.coordinator)
		f.coordinator.UpdateState(func(state *servicetest.State) { state.BarrierErr = nil })
		require.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.NotFound, "the coordinator has caught up")
	})
}

func TestTombstoneOnOneSourceVetoes(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		for _, server := range f.Servers[:4] {
			server.Proxy.RejectConnections()
		}
		f.addTombstones(f.Servers[7])
		require.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.NotFound)
	})
}

func TestCoordinatorWithCorruptIndexAsksOtherMembers(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		f.coordinator.UpdateState(func(state *servicetest.State) { state.IsIndexCorrupt = true })
		require.NoError(t, f.requestReconstruction(t.Context()))
		response, err := f.requestDeletes(t.Context(), f.id)
		require.NoError(t, err)
		require.Nil(t, response.Errors[0])

		f.id.Cookie++
		require.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.NotFound)
		for _, server := range f.Servers {
			server.UpdateState(func(state *servicetest.State) { state.IsIndexCorrupt = true })
		}
		require.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.Unavailable, "no index proves absence")
	})
}

func (f *fixture) requestDeletes(ctx context.Context, ids ...photoid.ID) (*protocol.DeleteBatchResponse, error) {
	return protocol.DeleteBatch.Call(ctx, f.Master.Client, f.Master.GetPeer(f.coordinator.Node.ID), &protocol.DeleteBatchRequest{IDs: ids})
}

func TestBatchDeletesOnlyThePhotosThatExist(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		ids := slices.Repeat([]photoid.ID{f.id}, protocol.MaxDeleteBatchSize)
		for _, invalid := range [][]photoid.ID{nil, append(ids, f.id), {f.id, {Volume: f.id.Volume + 1}}} {
			_, err := f.requestDeletes(t.Context(), invalid...)
			require.ErrorIs(t, err, errcode.InvalidArgument)
		}
		require.Empty(t, f.coordinator.GetState().Tombstones)

		const storedIndex = 100
		for index := range ids {
			ids[index].Cookie += uint64(index - storedIndex)
		}
		response, err := f.requestDeletes(t.Context(), ids...)
		require.NoError(t, err)
		require.Nil(t, response.Errors[storedIndex])
		for _, err := range slices.Delete(response.Errors, storedIndex, storedIndex+1) {
			require.ErrorIs(t, err, errcode.NotFound)
		}
		require.Equal(t, map[photoid.ID]bool{f.id: true}, f.coordinator.GetState().Tombstones)
	})
}

func TestLocalTombstoneDoesNotAnswerADelete(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		f.addTombstones(f.Servers[0])
		require.NoError(t, f.NewReader().Delete(t.Context(), f.id))
		require.True(t, f.coordinator.GetState().Tombstones[f.id])
	})
}

func TestLocalReadsCountAsTraffic(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		owner := f.Servers[0]
		for range 2 {
			_, err := owner.Service.Reader().Read(t.Context(), f.id)
			require.NoError(t, err)
		}
		require.EqualValues(t, 2, owner.Service.TakeTraffic().ReadCount)
		require.Zero(t, owner.Service.TakeTraffic().ReadCount)
	})
}

func TestBusyCoordinatorRefusesOnlyAnOptionalReconstruction(t *testing.T) {
	servicetest.Run(t, 14, func(t *testing.T, cluster *servicetest.Cluster) {
		photos, coordinator := cluster.CreateSealedVolume(photoSize), cluster.Servers[13].Node
		for _, server := range cluster.Servers {
			server.UpdateState(func(state *servicetest.State) { state.DiskDelay = time.Second })
		}
		requestPhoto := func(index int, maxDuration time.Duration) error {
			request := &protocol.ReadRequest{ID: photos[index].ID, Reconstruct: true, MaxDuration: maxDuration}
			_, err := protocol.Read.Call(t.Context(), cluster.Master.Client, cluster.Master.GetPeer(coordinator.ID), request)
			return err
		}
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() { assert.NoError(t, requestPhoto(0, 100*time.Millisecond)) })
		isSource := func(server *servicetest.Server) bool {
			return coordinator.Client.Peers.CountCalls(server.Proxy.Address) > 0
		}
		require.Eventually(t, func() bool { return slices.ContainsFunc(cluster.Servers, isSource) }, 5*time.Second, time.Millisecond)
		time.Sleep(200 * time.Millisecond)
		require.ErrorIs(t, requestPhoto(1, 100*time.Millisecond), errcode.Overloaded)
		require.NoError(t, requestPhoto(1, 0))
	})
}

func TestFullReconstructionClassShedsOptionalReadsAndQueuesTheOthers(t *testing.T) {
	servicetest.Run(t, 14, func(t *testing.T, cluster *servicetest.Cluster) {
		photos, coordinator := cluster.CreateSealedVolume(photoSize), cluster.Servers[13].Node
		requestPhoto := func(maxDuration time.Duration) error {
			request := &protocol.ReadRequest{ID: photos[0].ID, Reconstruct: true, MaxDuration: maxDuration}
			_, err := protocol.Read.Call(t.Context(), cluster.Master.Client, cluster.Master.GetPeer(coordinator.ID), request)
			return err
		}
		var slot *admission.Slot
		for coordinator.Admission.CheckSpareCapacity(admission.Reconstruction, 0) == nil {
			slot, _ = coordinator.Admission.Admit(t.Context(), admission.Reconstruction)
		}
		// A read that queued would get this slot.
		release := time.AfterFunc(400*time.Millisecond, slot.Release)
		require.ErrorIs(t, requestPhoto(planner.StallTimeout-1), errcode.Overloaded)
		release.Reset(50 * time.Millisecond)
		require.NoError(t, requestPhoto(0))
	})
}

// A failed delete has left its tombstone on 4 members, none of which the coordinator's barrier needs.
func TestRepeatedDeleteTakesEffectIfOnlyAPeerHasTheTombstone(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		f.coordinator.UpdateState(func(state *servicetest.State) { state.IsIndexCorrupt = true })
		view := resolver.View{Placement: f.coordinator.Node.Map.GetPlacement(f.id.Volume), Addresses: f.coordinator.Node}
		peers := slices.DeleteFunc(view.RankCoordinators(f.id.Key), func(peer transport.Peer) bool { return peer.ID == f.coordinator.Node.ID })
		for _, server := range f.Servers {
			if slices.Contains(peers[:4], f.coordinator.Node.GetPeer(server.Node.ID)) {
				f.addTombstones(server)
			}
		}
		response, err := f.requestDeletes(t.Context(), f.id)
		require.NoError(t, err)
		assert.Nil(t, response.Errors[0])
		require.True(t, f.coordinator.GetState().Tombstones[f.id], "the delete has not taken effect")
	})
}

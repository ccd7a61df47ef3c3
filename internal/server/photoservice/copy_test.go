package photoservice_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// requestCopy asks coordinator for the photo, and names holder as its copy holder.
func (f *fixture) requestCopy(coordinator, holder *servicetest.Server) error {
	request := &protocol.ReadRequest{ID: f.id, Reconstruct: true, KnownSources: []transport.Peer{f.Master.GetPeer(f.Servers[f.id.Key.ShardIndex()].Node.ID)}}
	request.AddCopyHolder(holder.Node.ID)
	_, record, err := protocol.Read.CallWithBody(context.Background(), f.Master.Client, f.Master.GetPeer(coordinator.Node.ID), request, transport.Body{})
	if err == nil {
		_, _, err = needle.Verify(f.id, record.Bytes)
	}
	return err
}

func (f *fixture) countCopies() int {
	return int(f.SumCounter("bellstore_reconstruction_copies_total"))
}

func (f *fixture) setDiskDelays(delay time.Duration) {
	for _, server := range f.Servers {
		server.UpdateState(func(state *servicetest.State) { state.DiskDelay = delay })
	}
}

func TestCopyReplacesAReconstruction(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		f.setDiskDelays(100 * time.Millisecond)
		var group sync.WaitGroup
		group.Go(func() { assert.NoError(t, f.requestReconstruction(t.Context())) })
		time.Sleep(50 * time.Millisecond)
		require.NoError(t, f.requestCopy(f.Servers[12], f.coordinator), "the holder is loading the photo")
		group.Wait()
		require.NoError(t, f.requestCopy(f.Servers[11], f.Servers[12]), "the holder has cached a copy")
		require.Equal(t, 1, f.TakeReconstructionCount())
		require.Equal(t, 2, f.countCopies())
	})
}

func TestCopyIsNoReadBarrier(t *testing.T) {
	for expected, injectFault := range map[error]func(*fixture, *servicetest.Server){
		errcode.NotFound: (*fixture).deleteElsewhere,
		errcode.NotSynced: func(f *fixture, coordinator *servicetest.Server) {
			setMemberEpochs(f.Servers, clustermap.Epoch{})
			coordinator.UpdateState(func(state *servicetest.State) { state.BarrierErr = errcode.NotSynced })
		},
	} {
		runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
			require.NoError(t, f.requestReconstruction(t.Context()))
			injectFault(f, f.Servers[12])
			require.ErrorIs(t, f.requestCopy(f.Servers[12], f.coordinator), expected)
			require.Equal(t, 1, f.countCopies())
		})
	}
}

func TestFailedCopyIsFollowedByAReconstruction(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"no copy": func(*fixture) {},
		"killed":  func(f *fixture) { f.coordinator.Proxy.RejectConnections() },
		"paused":  func(f *fixture) { f.coordinator.Proxy.DiscardRequests() },
		"wrong bytes": func(f *fixture) {
			protocol.FetchCopy.Handle(f.coordinator.Node.Server, func(_ context.Context, call *transport.Call, _ *protocol.PhotoRequest) (*protocol.Empty, error) {
				call.Reply.Parts = [][]byte{make([]byte, photoSize)}
				return nil, nil
			})
		},
	} {
		runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
			injectFault(f)
			startTime := time.Now()
			require.NoError(t, f.requestCopy(f.Servers[12], f.coordinator), name)
			require.Less(t, time.Since(startTime), planner.StallTimeout, name)
			require.Equal(t, 1, f.TakeReconstructionCount(), name)
			require.Zero(t, f.countCopies(), name)
		})
	}
}

func TestCoordinatorsThatNameEachOtherBothSucceed(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		var group sync.WaitGroup
		group.Go(func() { assert.NoError(t, f.requestCopy(f.Servers[12], f.coordinator)) })
		group.Go(func() { assert.NoError(t, f.requestCopy(f.coordinator, f.Servers[12])) })
		startTime := time.Now()
		group.Wait()
		require.Less(t, time.Since(startTime), planner.ReadTimeout/2)
	})
}

func TestManyWaitingReadsReplaceASlowCopy(t *testing.T) {
	for readCount, expectedCount := range map[int]int{4: 1, 5: 2} {
		runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
			f.setDiskDelays(100 * time.Millisecond)
			var group sync.WaitGroup
			group.Go(func() { assert.NoError(t, f.requestReconstruction(t.Context())) })
			for range readCount {
				time.Sleep(10 * time.Millisecond)
				group.Go(func() { assert.NoError(t, f.requestCopy(f.Servers[12], f.coordinator)) })
			}
			group.Wait()
			require.Equal(t, expectedCount, f.TakeReconstructionCount(), "%d reads", readCount)
		})
	}
}

func TestRangeJoinsTheLoadOfItsRecord(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		f.setDiskDelays(100 * time.Millisecond)
		var group sync.WaitGroup
		group.Go(func() { assert.NoError(t, f.requestReconstruction(t.Context())) })
		time.Sleep(50 * time.Millisecond)
		f.deleteElsewhere(f.coordinator)
		request := &protocol.ReadRequest{ID: f.id, Reconstruct: true, Range: &planner.ByteRange{Offset: 100, Size: 200}}
		_, _, err := protocol.Read.CallWithBody(t.Context(), f.Master.Client, f.Master.GetPeer(f.coordinator.Node.ID), request, transport.Body{})
		require.ErrorIs(t, err, errcode.NotFound, "the load has begun before the read, and is no barrier for it")
		group.Wait()
		require.Equal(t, 1, f.TakeReconstructionCount())
	})
}

package router_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// readConcurrently reads the first photo readCount times on each of 64 goroutines.
func (f *fixture) readConcurrently(readCount int, expected error) {
	var group sync.WaitGroup
	for range 64 {
		group.Go(func() {
			for range readCount {
				assert.ErrorIs(f.t, f.readFirstPhoto(), expected)
			}
		})
	}
	group.Wait()
}

func TestViralPhotoSpreadsOverMembersAndStaysDeletable(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.reader.DrainHedgeBudget()
		f.Servers[0].UpdateState(func(state *servicetest.State) { state.DiskDelay = 300 * time.Millisecond })
		f.readConcurrently(20, nil)
		require.Less(t, f.Servers[0].Service.TakeTraffic().ReadCount, uint64(64*20/2))
		require.LessOrEqual(t, f.TakeReconstructionCount(), len(f.Servers))

		updateStates(f.Servers, func(state *servicetest.State) { state.Tombstones[f.photos[0].ID] = true })
		f.readConcurrently(2, errcode.NotFound)
	})
}

func TestReadBypassesFourOverloadedMembersWithNoBudget(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.reader.DrainHedgeBudget()
		updateStates(f.listInAttemptOrder()[:4], func(state *servicetest.State) { state.BarrierErr = errcode.Overloaded })
		f.requirePhotos(f.photos[0])
	})
}

func TestServerRefusesUploadsBeyondItsWindow(t *testing.T) {
	t.Parallel()
	const windowSize = 16
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), f.Servers)
		stallCtx, endStall := context.WithTimeout(t.Context(), 10*readDeadline)
		defer endStall()
		protocol.Upload.Handle(f.Servers[0].Node.Server, func(context.Context, *transport.Call, *protocol.UploadRequest) (*protocol.UploadResponse, error) {
			<-stallCtx.Done()
			return &protocol.UploadResponse{ID: f.photos[0].ID}, nil
		})
		results := make(chan error, windowSize+1)
		for range cap(results) {
			go func() {
				_, err := f.Servers[3].Service.Reader().Upload(t.Context(), f.photos[0].Content, servicetest.ContentType)
				results <- err
			}()
		}
		require.ErrorIs(t, <-results, errcode.Overloaded)
		endStall()
		for range windowSize {
			require.NoError(t, <-results)
		}
	})
}

func TestReadsThatQueueForAVolumeWithoutAQuorumAreUnavailable(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		setBarrierError(f.Servers, 750*time.Millisecond, errcode.NotSynced)
		f.splitEpochs()
		var group sync.WaitGroup
		for index := range 400 {
			group.Go(func() {
				_, err := f.reader.Read(t.Context(), f.photos[index%len(f.photos)].ID)
				assert.Equal(t, errcode.Unavailable, errcode.Classify(err), err)
			})
			time.Sleep(10 * time.Millisecond)
		}
		group.Wait()
	})
}

package router_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func TestEachTransmissionFollowsItsRecord(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), f.Servers)
		var recordedCookie, transmissionCount atomic.Uint64
		protocol.Upload.Handle(f.Servers[0].Node.Server, func(_ context.Context, _ *transport.Call, request *protocol.UploadRequest) (*protocol.UploadResponse, error) {
			transmissionCount.Add(1)
			assert.Equal(t, recordedCookie.Load(), request.Cookie)
			return nil, errcode.Conflict
		})
		errRecord := errors.New("the record failed")
		recordCount := 0
		_, err := f.reader.UploadRecorded(t.Context(), []byte("photo"), "image/jpeg", func(attempt router.Attempt) error {
			if recordCount++; recordCount == 3 {
				return errRecord
			}
			assert.NotEqual(t, attempt.ID.Cookie, recordedCookie.Swap(attempt.ID.Cookie))
			return nil
		})
		require.ErrorIs(t, err, errRecord)
		require.EqualValues(t, 2, transmissionCount.Load())
	})
}

func TestCancelAttemptSucceedsOnlyWithEnoughCopies(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), f.Servers)
		attempt := router.Attempt{ID: photoid.ID{Volume: 2, Cookie: 1}, RecordSize: 100}
		for _, failure := range []errcode.Code{errcode.Unauthorized, errcode.Unavailable} {
			f.countCancellations(0)
			for _, server := range f.Servers[clustermap.ParityShardCount:] {
				protocol.CancelUpload.Handle(server.Node.Server, func(context.Context, *transport.Call, *protocol.CancelUploadRequest) (*protocol.Empty, error) {
					return nil, failure
				})
			}
			require.ErrorIs(t, f.reader.CancelAttempt(t.Context(), attempt), failure)
		}
		storedCount := f.countCancellations(1)
		require.NoError(t, f.reader.CancelAttempt(t.Context(), attempt))
		require.Greater(t, storedCount.Load(), int64(clustermap.ParityShardCount))
	})
}

func TestCancelAttemptReturnsAtItsDeadline(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		const timeout = 200 * time.Millisecond
		f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), f.Servers)
		for _, server := range f.Servers {
			protocol.CancelUpload.Handle(server.Node.Server, func(ctx context.Context, _ *transport.Call, _ *protocol.CancelUploadRequest) (*protocol.Empty, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
		}
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		require.ErrorIs(t, f.reader.CancelAttempt(ctx, router.Attempt{ID: photoid.ID{Volume: 2, Cookie: 1}, RecordSize: 100}), context.DeadlineExceeded)
		require.Less(t, time.Since(startTime), 2*timeout)
	})
}

func TestCancelAttemptFailsInARetiredVolume(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		placement := f.NewPlacement(2)
		placement.State = clustermap.Retired
		f.PublishPlacement(placement, f.Servers)
		require.ErrorContains(t, f.reader.CancelAttempt(t.Context(), router.Attempt{ID: photoid.ID{Volume: 2, Cookie: 1}, RecordSize: 100}), "is retired")
	})
}

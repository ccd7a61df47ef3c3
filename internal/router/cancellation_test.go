package router_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// countCancellations makes each server refuse refusalCount cancellations, and counts the later ones.
func (f *fixture) countCancellations(refusalCount int64) *atomic.Int64 {
	var storedCount atomic.Int64
	for _, server := range f.Servers {
		var requestCount atomic.Int64
		protocol.CancelUpload.Handle(server.Node.Server, func(context.Context, *transport.Call, *protocol.CancelUploadRequest) (*protocol.Empty, error) {
			if requestCount.Add(1) <= refusalCount {
				return nil, errcode.Unavailable
			}
			storedCount.Add(1)
			return nil, nil
		})
	}
	return &storedCount
}

func TestFailedAttemptIsCanceledOnlyIfItMayHaveWritten(t *testing.T) {
	t.Parallel()
	for _, mayHaveWritten := range []bool{false, true} {
		runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
			f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), f.Servers)
			storedCount := f.countCancellations(0)
			var attemptCount atomic.Int64
			protocol.Upload.Handle(f.Servers[0].Node.Server, func(context.Context, *transport.Call, *protocol.UploadRequest) (*protocol.UploadResponse, error) {
				if attemptCount.Add(1) == 1 {
					return nil, &errcode.Error{Code: errcode.Conflict, MayHaveWritten: mayHaveWritten}
				}
				return nil, nil
			})
			f.uploadPhoto()
			require.Equal(t, mayHaveWritten, storedCount.Load() > clustermap.ParityShardCount)
		})
	}
}

func TestCancellationOutlivesTheContextOfItsUpload(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), f.Servers)
		storedCount := f.countCancellations(2)
		ctx, cancel := context.WithCancel(t.Context())
		protocol.Upload.Handle(f.Servers[0].Node.Server, func(context.Context, *transport.Call, *protocol.UploadRequest) (*protocol.UploadResponse, error) {
			cancel()
			<-t.Context().Done()
			return nil, nil
		})
		_, err := f.reader.Upload(ctx, f.photos[0].Content, servicetest.ContentType)
		require.ErrorIs(t, err, context.Canceled)
		require.Eventually(t, func() bool { return storedCount.Load() == clustermap.ShardCount }, time.Minute, 10*time.Millisecond)
	})
}

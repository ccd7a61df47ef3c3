package router_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func TestCancellationThatTheTokenDoesNotAllowIsNotRepeated(t *testing.T) {
	t.Parallel()
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		f.PublishPlacement(f.NewPlacement(2, 0, 1, 2), f.Servers)
		var attemptCount, cancellationCount atomic.Int64
		for _, server := range f.Servers {
			protocol.CancelUpload.Handle(server.Node.Server, func(context.Context, *transport.Call, *protocol.CancelUploadRequest) (*protocol.Empty, error) {
				cancellationCount.Add(1)
				return nil, errcode.Unauthorized
			})
		}
		protocol.Upload.Handle(f.Servers[0].Node.Server, func(context.Context, *transport.Call, *protocol.UploadRequest) (*protocol.UploadResponse, error) {
			if attemptCount.Add(1) == 1 {
				return nil, &errcode.Error{Code: errcode.Conflict, MayHaveWritten: true}
			}
			return nil, nil
		})
		f.uploadPhoto()
		require.InDelta(t, clustermap.QuorumSize, cancellationCount.Load(), 5, "one round of requests")
	})
}

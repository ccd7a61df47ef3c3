package router

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// cancellationCopyCount members persist a cancellation. One of them survives any tolerated loss, and
	// the sync gives its copy to the others.
	cancellationCopyCount = clustermap.ParityShardCount + 1
	// maxCancellationWait bounds one request, and the time for which a finished upload waits for its cancellations.
	maxCancellationWait = 5 * time.Second
	// Up to maxBackgroundCancellationCount cancellations continue for backgroundCancellationTimeout.
	// Further ones end after maxCancellationWait.
	maxBackgroundCancellationCount = 1024
	backgroundCancellationTimeout  = time.Hour
	maxCancellationRetryInterval   = 30 * time.Second
)

// mayHaveWritten reports whether an upload request that was sent, and failed with err, may leave a needle.
func mayHaveWritten(err error) bool {
	hasNoReply := errors.Is(err, errcode.Unreachable) || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
	return hasNoReply || errcode.Convert(err).MayHaveWritten
}

// startCancellation cancels, in the background, the attempt that sent cookie to the volume of view.
func (u *upload) startCancellation(view resolver.View, cookie uint64) {
	request := &protocol.CancelUploadRequest{
		ID:         photoid.ID{Volume: view.Placement.Volume, Cookie: cookie, Checksum: u.checksum},
		RecordSize: uint32(needle.Header{ContentSize: uint32(len(u.content)), ContentType: u.contentType}.RecordSize()),
	}
	done := make(chan struct{})
	u.cancellations = append(u.cancellations, done)
	go u.runCancellation(view, request, done)
}

// waitForCancellations keeps a process that exits after its upload from losing them.
func (u *upload) waitForCancellations(ctx context.Context) {
	deadline := time.Now().Add(maxCancellationWait)
	for _, done := range u.cancellations {
		wait.Signal(done).Wait(ctx, time.Until(deadline))
	}
}

// runCancellation closes done when it returns. It outlives the context of the upload, whose end is one
// reason to abandon an attempt.
func (r *Reader) runCancellation(view resolver.View, request *protocol.CancelUploadRequest, done chan<- struct{}) {
	defer close(done)
	defer r.cancellationCount.Add(-1)
	timeout := backgroundCancellationTimeout
	if r.cancellationCount.Add(1) > maxBackgroundCancellationCount {
		timeout = maxCancellationWait
	}
	ctx, cancel := context.WithTimeout(r.config.Transport.GetContext(), timeout)
	defer cancel()
	for startTime := time.Now(); !r.sendCancellation(ctx, view, request); {
		err := r.resolver.StartRefresh(request.ID.Volume, view.Placement).Wait(ctx)
		if refreshed := r.Routes().GetView(request.ID.Volume); refreshed.Placement != nil {
			view = refreshed
		}
		interval := min(max(time.Since(startTime)/4, maxRetryInterval), maxCancellationRetryInterval)
		if errors.Is(err, resolver.ErrFencedVolume) || !wait.Sleep(ctx, interval) {
			return
		}
	}
}

// sendCancellation calls every member of view, and reports whether cancellationCopyCount have confirmed, or have
// refused the token, as they do with the upload scope. The other calls continue after it has returned.
func (r *Reader) sendCancellation(ctx context.Context, view resolver.View, request *protocol.CancelUploadRequest) bool {
	var copyCount, refusalCount int
	for reply := range parallel.Stream(view.ListMembers(), func(member transport.Peer) (*protocol.Empty, error) {
		return protocol.CancelUpload.CallWithTimeout(context.WithoutCancel(ctx), maxCancellationWait, r.config.Transport, member, request)
	}) {
		if reply.Err == nil {
			copyCount++
		} else if errors.Is(reply.Err, errcode.Unauthorized) {
			refusalCount++
		}
		if max(copyCount, refusalCount) == cancellationCopyCount {
			return true
		}
	}
	return false
}

package router

import (
	"cmp"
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
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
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

// Attempt identifies one transmission of an upload, before the primary has assigned its key.
type Attempt = protocol.CancelUploadRequest

func (u *upload) describeAttempt(volume clustermap.VolumeID, cookie uint64) Attempt {
	return Attempt{
		ID:         photoid.ID{Volume: volume, Cookie: cookie, Checksum: u.checksum},
		RecordSize: uint32(needle.Header{ContentSize: uint32(len(u.content)), ContentType: u.contentType}.RecordSize()),
	}
}

// CancelAttempt returns nil once the photo of attempt is certain to be erased, even if it is written later.
func (r *Router) CancelAttempt(ctx context.Context, attempt Attempt) error {
	ctx, cancel := applyDefaultTimeout(ctx, maxCancellationWait)
	defer cancel()
	if err := r.persistCancellation(ctx, r.Routes().GetView(attempt.ID.Volume), &attempt); err != nil {
		return describeFailure(ctx, "cancel an upload to volume "+attempt.ID.Volume.String(), err)
	}
	return nil
}

// startCancellation cancels, in the background, the attempt that sent cookie to the volume of view.
func (u *upload) startCancellation(view resolver.View, cookie uint64) {
	request := new(u.describeAttempt(view.Placement.Volume, cookie))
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
func (r *Router) runCancellation(view resolver.View, request *protocol.CancelUploadRequest, done chan<- struct{}) {
	defer close(done)
	defer r.cancellationCount.Add(-1)
	timeout := backgroundCancellationTimeout
	if r.cancellationCount.Add(1) > maxBackgroundCancellationCount {
		timeout = maxCancellationWait
	}
	ctx, cancel := context.WithTimeout(r.config.Transport.GetContext(), timeout)
	defer cancel()
	_ = r.persistCancellation(ctx, view, request) // Nobody waits for the result.
}

// persistCancellation retries until ctx ends, the token is refused or the volume is fenced. A salvage of that would keep the photo.
func (r *Router) persistCancellation(ctx context.Context, view resolver.View, request *protocol.CancelUploadRequest) error {
	for startTime := time.Now(); ctx.Err() == nil; {
		if isFinished, err := r.sendCancellation(ctx, view, request); isFinished {
			return err
		} else if ctx.Err() != nil {
			break
		}
		err := r.resolver.StartRefresh(request.ID.Volume, view.Placement).Wait(ctx)
		if errors.Is(err, resolver.ErrFencedVolume) {
			return err
		}
		hadRoute := view.Placement != nil
		if refreshed := r.Routes().GetView(request.ID.Volume); refreshed.Placement != nil {
			if view = refreshed; !hadRoute {
				continue
			}
		}
		if !wait.Sleep(ctx, min(max(time.Since(startTime)/4, planner.MaxBackoff), maxCancellationRetryInterval)) {
			return cmp.Or(err, ctx.Err())
		}
	}
	return ctx.Err()
}

// sendCancellation calls every member of view, and is finished once cancellationCopyCount have confirmed, or have
// refused the token, as they do with the upload scope. It also returns when ctx ends. The other calls continue after it has returned.
func (r *Router) sendCancellation(ctx context.Context, view resolver.View, request *protocol.CancelUploadRequest) (isFinished bool, refusal error) {
	var copyCount, refusalCount int
	for reply := range parallel.Stream(view.ListMembers(), func(member transport.Peer) (*protocol.Empty, error) {
		return wait.CallBlocking(ctx, 0, func() (*protocol.Empty, error) {
			return protocol.CancelUpload.CallWithTimeout(context.WithoutCancel(ctx), maxCancellationWait, r.config.Transport, member, request)
		})
	}) {
		if reply.Err == nil {
			copyCount++
		} else if errors.Is(reply.Err, errcode.Unauthorized) {
			refusalCount++
		}
		if max(copyCount, refusalCount) == cancellationCopyCount {
			return true, reply.Err
		}
	}
	return false, nil
}

package router

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
)

type deferredCancellationKey struct{}

// WithDeferredCancellation returns a context whose cancellation ends a read at once only while it waits for admission.
// An admitted read sends no further request, but keeps its slot until those in flight end or it has run for readRetryWindow.
//
// A cancellation frees the slot, but not the work that other servers have already queued, and it closes their connections.
// Callers that time out and ask another server would otherwise keep the cluster overloaded after the load has fallen.
func WithDeferredCancellation(ctx context.Context) context.Context {
	return context.WithValue(ctx, deferredCancellationKey{}, true)
}

// deferCancellation returns the context of a read that was admitted at startTime. It keeps the deadline of ctx.
func deferCancellation(ctx context.Context, startTime time.Time) (context.Context, context.CancelFunc) {
	if ctx.Value(deferredCancellationKey{}) == nil {
		return ctx, func() {}
	}
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = startTime.Add(defaultReadTimeout)
	}
	deferredCtx, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
	stop := context.AfterFunc(ctx, func() {
		if errors.Is(ctx.Err(), context.Canceled) {
			time.AfterFunc(readRetryWindow-time.Since(startTime), cancel)
		}
	})
	return peertable.WithAbandonment(deferredCtx, ctx.Done()), func() { stop(); cancel() }
}

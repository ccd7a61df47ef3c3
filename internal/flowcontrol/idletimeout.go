// Package flowcontrol bounds transfers over a link of unknown rate: each by its idle time, and their number by the measured rate.
package flowcontrol

import (
	"context"
	"fmt"
	"time"
)

// WithIdleTimeout returns a context that ends once timeout has passed without a call of recordProgress. Its
// context.Cause then matches context.DeadlineExceeded. Any goroutine may call recordProgress.
func WithIdleTimeout(parent context.Context, timeout time.Duration) (ctx context.Context, recordProgress func(), cancel context.CancelFunc) {
	ctx, cancelWithCause := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancelWithCause(fmt.Errorf("no progress for %v: %w", timeout, context.DeadlineExceeded)) })
	return ctx, func() { timer.Reset(timeout) }, func() {
		timer.Stop()
		cancelWithCause(nil)
	}
}

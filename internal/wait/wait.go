// Package wait holds the cancellable waits that background loops share.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration. It returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return Signal(nil).Wait(ctx, duration)
}

// Retry calls attempt until it returns false, and sleeps for interval in between. It returns the error of the
// last attempt, also if window has passed or ctx has ended.
func Retry(ctx context.Context, window, interval time.Duration, attempt func() (shouldRetry bool, err error)) error {
	for deadline := time.Now().Add(window); ; {
		if shouldRetry, err := attempt(); !shouldRetry || time.Now().After(deadline) || !Sleep(ctx, interval) {
			return err
		}
	}
}

// IsClosed reports whether done is closed. It never blocks.
func IsClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// Signal wakes one loop. Notifications that arrive while the loop is busy merge into one.
type Signal chan struct{}

// NewSignal returns a signal with no pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify ends the current or the next Wait. It never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait waits for a notification, or for timeout. It returns false if ctx has ended.
func (s Signal) Wait(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-s:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Package poll waits for a state that a system under test offers no notification for.
package poll

import (
	"context"
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// interval is also the resolution of the durations that are measured by polling.
const interval = 20 * time.Millisecond

// WaitUntil calls check until it returns nil. After timeout, it returns the last error of check.
func WaitUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %s", timeout))
	defer cancel()
	for {
		err := check()
		if err == nil {
			return nil
		}
		if !wait.Sleep(ctx, interval) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
	}
}

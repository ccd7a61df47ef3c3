package admission

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const throttleBytesPerSecond = 192 << 20

// Throttle limits the catch-up of one log beside foreground work, and fails only when ctx ends.
func (c *Controller) Throttle(ctx context.Context, _ Class, bytes int) error {
	if c.hasForegroundWork() {
		wait.Sleep(ctx, time.Duration(bytes)*time.Second/throttleBytesPerSecond)
	}
	return ctx.Err()
}

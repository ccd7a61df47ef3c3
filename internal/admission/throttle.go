package admission

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	throttleBurstBytes = 4 << 20
	// foregroundWindow is how long background work is paced after a foreground request.
	foregroundWindow = time.Second
)

func (c *Controller) recordForegroundWork() {
	// Most requests only read throttleEnd, so its cache line stays shared between cores.
	end := time.Since(c.startTime) + foregroundWindow
	if end-time.Duration(c.throttleEnd.Load()) > foregroundWindow/10 {
		c.throttleEnd.Store(int64(end))
	}
}

func (c *Controller) hasForegroundWork() bool {
	return time.Since(c.startTime) < time.Duration(c.throttleEnd.Load())
}

// Throttle waits until the background class may process the given number of bytes. It does not wait on
// a server without recent foreground work, and fails only when ctx ends.
func (c *Controller) Throttle(ctx context.Context, class Class, bytes int) error {
	for bytes > 0 && ctx.Err() == nil && c.hasForegroundWork() {
		stepBytes := min(bytes, throttleBurstBytes)
		wait.Sleep(ctx, c.classes[class].limiter.ReserveN(time.Now(), stepBytes).Delay())
		bytes -= stepBytes
	}
	return ctx.Err()
}

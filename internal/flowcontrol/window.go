package flowcontrol

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// MinTransferRate is the rate in bytes per second that a Window leaves to each transfer. It is below that of one
	// TCP connection at 80 ms and 2% loss, so the transfers multiply unless the link itself is the limit.
	MinTransferRate = 64 << 10
	// rateTimeConstant is that of the exponential average of the rate.
	rateTimeConstant = time.Second
)

// Window admits one transfer, and one more for each MinTransferRate of its measured rate, in the order of arrival.
// Windows that share a link need no coordination. It is safe for concurrent use.
type Window struct {
	// MaxCount bounds the concurrent transfers at any rate.
	MaxCount int

	mutex       sync.Mutex
	activeCount int
	waiters     []chan struct{}
	// rate is in bytes per second, as of rateTime.
	rate     float64
	rateTime time.Time
}

// Acquire waits for a slot. The caller must call Release unless it fails.
func (w *Window) Acquire(ctx context.Context) error {
	admitted := make(chan struct{})
	w.updateState(func() { w.waiters = append(w.waiters, admitted) })
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	w.updateState(func() {
		if index := slices.Index(w.waiters, admitted); index >= 0 {
			w.waiters = slices.Delete(w.waiters, index, index+1)
		} else {
			w.activeCount--
		}
	})
	return ctx.Err()
}

// RecordBytes counts bytes that a transfer has moved.
func (w *Window) RecordBytes(count int) {
	w.updateState(func() { w.rate += float64(count) / rateTimeConstant.Seconds() })
}

// Release frees a slot. completedSize is the size of a successful transfer, and otherwise zero. A small one counts as
// a second at MinTransferRate, because the round trip limits its rate.
func (w *Window) Release(completedSize int) {
	w.updateState(func() {
		if w.activeCount--; completedSize > 0 {
			w.rate += float64(max(MinTransferRate-completedSize, 0)) / rateTimeConstant.Seconds()
		}
	})
}

// updateState calls update with the mutex held and a current rate, and then admits the waiters that fit.
func (w *Window) updateState(update func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	w.rate, w.rateTime = w.rate*math.Exp(-now.Sub(w.rateTime).Seconds()/rateTimeConstant.Seconds()), now
	update()
	for limit := min(1+int(w.rate/MinTransferRate), w.MaxCount); len(w.waiters) > 0 && w.activeCount < limit; w.activeCount++ {
		close(w.waiters[0])
		w.waiters = w.waiters[1:]
	}
}

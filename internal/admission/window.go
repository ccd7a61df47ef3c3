package admission

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const (
	// windowTimeout is the longest wait for a slot. A read is refused only if its 2 seconds are at risk.
	windowTimeout = 1900 * time.Millisecond
	// windowTargetWait is the predicted wait above which a request is refused on arrival.
	windowTargetWait = 1500 * time.Millisecond
	// minOverloadDuration is the time for which waits must stay long before they predict others. One pause of
	// the process also makes the waits long, but its backlog then drains at full speed.
	minOverloadDuration = 250 * time.Millisecond
	// maxWindowQueueLength applies while no request has waited long enough to predict a wait.
	maxWindowQueueLength = 1 << 17
	// sheddingTargetWait replaces windowTargetWait for sheddingDuration after a refusal. A queue that has
	// overflowed absorbs no burst, and its length only costs latency and connections.
	sheddingTargetWait = 250 * time.Millisecond
	sheddingDuration   = time.Second
	// targetHoldTime is the median time in a slot at which the number of slots settles. Slower reads also
	// pay for probes and recovery timers, so more of them in flight complete fewer per second.
	targetHoldTime = 100 * time.Millisecond
)

var errWindowFull = errcode.Overloaded.Errorf("the process is overloaded: requests start faster than the CPU, the network or the servers complete them")

// Window bounds the requests that a process has in flight. Excess requests wait in the process, where
// they cost no connection, no buffer and no work on a server. It is safe for concurrent use.
type Window struct {
	// slots holds an element for each request in flight and for each disabled slot.
	slots         chan struct{}
	disabledCount atomic.Int64
	minSlotCount  int64
	isAdaptive    bool
	queueLength   atomic.Int64
	// queueLimit is the length of a queue that drains in the target wait.
	queueLimit atomic.Int64
	// overloadStart is the end of the first long wait since the last short one, or nil.
	overloadStart atomic.Pointer[time.Time]
	// lastRefusal is the time at which an adaptive window last refused a request on arrival, or nil.
	lastRefusal atomic.Pointer[time.Time]
}

// NewWindow returns a window with slotCount free slots.
func NewWindow(slotCount int) *Window {
	window := &Window{slots: make(chan struct{}, slotCount), minSlotCount: int64(slotCount)}
	window.clearOverload()
	return window
}

// NewAdaptiveWindow returns a window whose number of slots follows the hold times, and whose queue is short
// while it refuses requests. It suits a caller whose requests are slow only because of queueing.
func NewAdaptiveWindow(minSlotCount, maxSlotCount int) *Window {
	window := NewWindow(maxSlotCount)
	window.minSlotCount, window.isAdaptive = int64(minSlotCount), true
	for range window.disabledCount.Add(int64(maxSlotCount - minSlotCount)) {
		window.slots <- struct{}{}
	}
	return window
}

// AcquireSlot waits for a slot in arrival order, or returns errcode.Overloaded or the error of ctx.
func (w *Window) AcquireSlot(ctx context.Context) error {
	select {
	case w.slots <- struct{}{}:
		return nil
	default:
	}
	position := w.queueLength.Add(1)
	defer w.queueLength.Add(-1)
	if position == 1 {
		w.clearOverload()
	} else if position > w.queueLimit.Load() {
		if w.isAdaptive {
			w.lastRefusal.Store(new(time.Now()))
		}
		return errWindowFull
	}
	startTime := time.Now()
	timer := time.NewTimer(windowTimeout)
	defer timer.Stop()
	select {
	case w.slots <- struct{}{}:
		w.recordWait(position, time.Since(startTime))
		return nil
	case <-timer.C:
		w.recordWait(position, windowTimeout)
		return errWindowFull
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ReleaseSlot must be called once for each successful AcquireSlot. A holdTime above targetHoldTime
// disables the slot. A shorter one enables another slot if requests are waiting.
func (w *Window) ReleaseSlot(holdTime time.Duration) {
	count := w.disabledCount.Load()
	if holdTime > targetHoldTime {
		if int64(cap(w.slots))-count > w.minSlotCount && w.disabledCount.CompareAndSwap(count, count+1) {
			return
		}
	} else if count > 0 && w.queueLength.Load() > 0 && w.disabledCount.CompareAndSwap(count, count-1) {
		<-w.slots
	}
	<-w.slots
}

// recordWait derives queueLimit from the last wait alone, so no estimate outlasts an overload.
func (w *Window) recordWait(position int64, wait time.Duration) {
	switch overloadStart, lastRefusal := w.overloadStart.Load(), w.lastRefusal.Load(); {
	case lastRefusal != nil && time.Since(*lastRefusal) < sheddingDuration:
		w.limitQueue(position, wait, sheddingTargetWait)
	case wait <= windowTargetWait/2:
		w.clearOverload()
	case overloadStart == nil:
		w.overloadStart.Store(new(time.Now()))
	case time.Since(*overloadStart) >= minOverloadDuration:
		w.limitQueue(position, wait, windowTargetWait)
	}
}

// limitQueue admits the positions that wait at most targetWait, given the wait at position.
func (w *Window) limitQueue(position int64, wait, targetWait time.Duration) {
	w.queueLimit.Store(min(max(position*int64(targetWait)/int64(max(wait, 1)), w.minSlotCount), maxWindowQueueLength))
}

func (w *Window) clearOverload() {
	w.overloadStart.Store(nil)
	w.queueLimit.Store(maxWindowQueueLength)
}

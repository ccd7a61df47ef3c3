package peertable

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// AcquireSlot waits until the window of address and class admits the call of transfer, which must then call
// Transfer.ReleaseSlot. deadline is when the caller needs the reply. The empty address is this process.
func (t *Table) AcquireSlot(ctx context.Context, address string, class planner.Class, transfer *Transfer, deadline time.Time) error {
	if class == planner.UnlimitedCall {
		return nil
	}
	peer := t.local
	if address != "" {
		peer = t.GetPeer(address)
	}
	window, now := &peer.windows[class], t.getTime()
	peer.mutex.Lock()
	slot, isAdmitted := window.TryAcquire(now)
	if transfer.slot = slot; !isAdmitted {
		transfer.admitted = make(chan bool, 1)
		window.Enqueue(transfer, time.Until(deadline), now)
		grantSlots(window, now)
	}
	peer.mutex.Unlock()
	if !isAdmitted && !peer.waitForSlot(ctx, window, transfer, deadline) {
		return peer.describeRefusal(ctx, window)
	}
	transfer.peer, transfer.class = peer, class
	return nil
}

func (p *Peer) waitForSlot(ctx context.Context, window *planner.Window[*Transfer], transfer *Transfer, deadline time.Time) (isAdmitted bool) {
	timer, outcome := time.NewTimer(planner.GetQueueTimeout(time.Until(deadline))), planner.Shed
	defer timer.Stop()
	transfer.queueTime.Store(math.MaxInt64)
	defer func() { transfer.queueTime.Store(int64(time.Since(transfer.StartTime))) }()
	select {
	case isAdmitted = <-transfer.admitted:
		return isAdmitted
	case <-timer.C:
	case <-ctx.Done():
		outcome = transfer.ClassifyCancellation()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !window.Dequeue(transfer, outcome, p.table.getTime()) && <-transfer.admitted
}

// describeRefusal does not call an unresponsive peer overloaded, because callers stop looking for other routes in an overload.
func (p *Peer) describeRefusal(ctx context.Context, window *planner.Window[*Transfer]) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case p.IsUnresponsive():
		return errcode.Unreachable.Errorf("server %s is unresponsive: earlier requests have no reply", p.address)
	case window.GetState(p.table.getTime()).HasFailed:
		return planner.ErrShedBehindFailures
	}
	return planner.ErrShed
}

// grantSlots needs the mutex of the window's peer.
func grantSlots(window *planner.Window[*Transfer], now time.Duration) {
	for {
		waiter, slot, isAdmitted, found := window.TakeNext(now)
		if !found {
			return
		}
		waiter.slot = slot
		waiter.admitted <- isAdmitted
	}
}

func (t *Transfer) recordReply() {
	if t.peer == nil {
		return
	}
	window, now := &t.peer.windows[t.class], t.peer.table.getTime()
	t.peer.mutex.Lock()
	defer t.peer.mutex.Unlock()
	if t.isReleased {
		return
	}
	if delay := window.RecordReply(&t.slot, now); t.class == planner.DirectCall {
		t.peer.table.typicalReadDelay.addSample(float64(delay), now)
		t.peer.table.leastDelay.addSample(delay, now)
	}
	grantSlots(window, now)
}

// ErrFinished is the cause with which an operation ends its own Transfer.Caller.
var ErrFinished = errors.New("the operation has finished")

// ClassifyCancellation returns the outcome of a call whose context has ended.
func (t *Transfer) ClassifyCancellation() planner.Outcome {
	if t.Caller != nil && t.Caller.Err() != nil && !errors.Is(context.Cause(t.Caller), ErrFinished) {
		return planner.Abandoned
	}
	return planner.Canceled
}

// ReleaseSlot ends a call that AcquireSlot has admitted.
func (t *Transfer) ReleaseSlot(outcome planner.Outcome) {
	peer := t.peer
	if peer == nil {
		return
	}
	window, now := &peer.windows[t.class], peer.table.getTime()
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	t.isReleased = true
	window.Release(t.slot, outcome, now)
	grantSlots(window, now)
}

package peertable

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// maxQueuedDelay bounds the product of a peer's delay and the calls in its congestion window, and the wait of a call
// without a deadline. With n clients and a service time s, the server's queue settles at sqrt(n * s * maxQueuedDelay).
const maxQueuedDelay = time.Second

var errCongested = errcode.Overloaded.Errorf("the server is overloaded: the request timed out while it waited for the replies to earlier ones")

// AcquireSlot waits until the peer's congestion window admits a call, for which the caller must then call
// ReleaseSlot. In the peer's own queues, excess reads would delay the polls and the probes until leases expire.
// deadline is that of Transfer.
func (p *Peer) AcquireSlot(ctx context.Context, deadline time.Time) error {
	if len(p.queueHead) == 0 && p.tryAcquireSlot() {
		return nil
	}
	timeout := time.After(getSlotTimeout(deadline))
	select {
	case p.queueHead <- struct{}{}:
		defer func() { <-p.queueHead }()
	case <-timeout:
		return p.describeTimeout()
	case <-ctx.Done():
		return ctx.Err()
	}
	for !p.tryAcquireSlot() {
		select {
		case <-p.windowChanged:
		case <-timeout:
			return p.describeTimeout()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// getSlotTimeout leaves time for the reply. A fixed timeout would fail a read that still has time, and would add to
// its wait for admission, so that an overload is served too late.
func getSlotTimeout(deadline time.Time) time.Duration {
	if deadline.IsZero() {
		return maxQueuedDelay
	}
	remainingTime := time.Until(deadline)
	return remainingTime - min(remainingTime, maxQueuedDelay)/2
}

// describeTimeout does not call a silent peer overloaded, because callers stop looking for other routes in an overload.
func (p *Peer) describeTimeout() error {
	if p.IsSilent() {
		return errcode.Unreachable.Errorf("server %s is silent: earlier requests have no reply", p.address)
	}
	return errCongested
}

func (p *Peer) tryAcquireSlot() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.slotCount > 0 && time.Duration(p.slotCount)*p.getCurrentDelay(p.table.getTime()) >= maxQueuedDelay {
		return false
	}
	p.slotCount++
	return true
}

// ReleaseSlot ends a call of AcquireSlot.
func (p *Peer) ReleaseSlot() {
	p.mutex.Lock()
	p.slotCount--
	p.mutex.Unlock()
	p.windowChanged.Notify()
}

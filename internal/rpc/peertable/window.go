package peertable

import (
	"context"
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// maxQueuedDelay bounds the product of a peer's delay and the calls in its congestion window, and the wait of a call
// without a deadline. With n clients and a service time s, the server's queue settles at sqrt(n * s * maxQueuedDelay).
const maxQueuedDelay = time.Second

var errCongested = errcode.Overloaded.Errorf("the server is overloaded: the request timed out while it waited for the replies to earlier ones")

// errAbandoned has a class, because the transport takes an error without one for a failure of the peer while the context of the call is live.
var errAbandoned = fmt.Errorf("%w: %w", errcode.Unavailable.Errorf("the caller has abandoned the request"), context.Canceled)

// AcquireSlot waits until the peer's congestion window admits a call, for which the caller must then call
// ReleaseSlot. In the peer's own queues, excess reads would delay the polls and the probes until leases expire.
// deadline is that of Transfer.
func (p *Peer) AcquireSlot(ctx context.Context, deadline time.Time) error {
	if p.tryAcquireSlot() {
		return nil
	}
	granted := make(chan struct{})
	p.mutex.Lock()
	element := p.slotWaiters.PushBack(granted)
	p.grantSlots()
	p.mutex.Unlock()
	var err error
	select {
	case <-granted:
	case <-time.After(getSlotTimeout(deadline)):
		err = p.describeTimeout()
	case <-GetAbandonment(ctx):
		err = errAbandoned
	case <-ctx.Done():
		err = ctx.Err()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if wait.IsClosed(granted) {
		return nil
	}
	if wait.IsClosed(GetAbandonment(ctx)) {
		p.newestFirstEndTime = p.table.getTime() + maxQueuedDelay
	}
	p.slotWaiters.Remove(element)
	p.grantSlots() // The peer's delay may have decayed.
	return err
}

// IsCongested reports whether calls wait for the congestion window of address.
func (t *Table) IsCongested(address string) bool {
	peer := t.findPeer(address)
	if peer == nil {
		return false
	}
	peer.mutex.Lock()
	defer peer.mutex.Unlock()
	return peer.slotWaiters.Len() > 0
}

// grantSlots serves the oldest calls first, unless callers abandon them. The oldest are then about to be abandoned too,
// and their repetitions through other servers would keep the peer saturated. The caller holds mutex.
func (p *Peer) grantSlots() {
	for ; p.slotWaiters.Len() > 0 && p.hasFreeSlot(); p.slotCount++ {
		next := p.slotWaiters.Front()
		if p.table.getTime() < p.newestFirstEndTime {
			next = p.slotWaiters.Back()
		}
		close(p.slotWaiters.Remove(next).(chan struct{}))
	}
}

type abandonmentKey struct{}

// WithAbandonment returns a context whose calls leave the queue of a congestion window once abandoned is closed.
func WithAbandonment(ctx context.Context, abandoned <-chan struct{}) context.Context {
	return context.WithValue(ctx, abandonmentKey{}, abandoned)
}

// GetAbandonment returns the argument of WithAbandonment, or nil.
func GetAbandonment(ctx context.Context) <-chan struct{} {
	abandoned, _ := ctx.Value(abandonmentKey{}).(<-chan struct{})
	return abandoned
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
	if p.slotWaiters.Len() > 0 || !p.hasFreeSlot() {
		return false
	}
	p.slotCount++
	return true
}

// hasFreeSlot needs mutex.
func (p *Peer) hasFreeSlot() bool {
	return p.slotCount == 0 || time.Duration(p.slotCount)*p.getCurrentDelay(p.table.getTime()) < maxQueuedDelay
}

// ReleaseSlot ends a call of AcquireSlot.
func (p *Peer) ReleaseSlot() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.slotCount--
	p.grantSlots()
}

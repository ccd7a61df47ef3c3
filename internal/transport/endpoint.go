package transport

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// maxIdleConnectionCount bounds the pool of one address.
	maxIdleConnectionCount = 256
	// maxDialCount bounds the concurrent dials of one address. A dial costs both sides several calls'
	// work, so without a bound a slow server would attract the dials that keep it slow.
	maxDialCount = 8
)

// endpoint is a client's state for one address.
type endpoint struct {
	callCount     atomic.Int64
	receivedBytes atomic.Uint64
	isSuspect     atomic.Bool
	// wasUsed is cleared once per expiryInterval.
	wasUsed   atomic.Bool
	dialSlots chan struct{}
	// suspectDialSlot replaces dialSlots while the address is suspect. In an overload, every client
	// suspects most servers at once, and its searches then call all of them.
	suspectDialSlot chan struct{}
	// connectionReturned wakes one call that is waiting for a dial slot.
	connectionReturned wait.Signal

	mutex sync.Mutex
	// idle is a stack, so the connections that a burst added stay unused and expire.
	idle      []*clientConnection
	isProbing bool
	isClosed  bool
}

func newEndpoint() *endpoint {
	return &endpoint{dialSlots: make(chan struct{}, maxDialCount), suspectDialSlot: make(chan struct{}, 1), connectionReturned: wait.NewSignal()}
}

// acquireConnection returns an idle connection for call, or else whichever comes first: a connection that
// another call returns, or a slot in which it dials a new one.
func (c *Client) acquireConnection(ctx context.Context, target *endpoint, call *outgoingCall) (_ *clientConnection, isPooled bool, _ error) {
	// A probe that waited behind the dials of an outage would detect its end late.
	mayDial := call.isUrgent || call.methodID == probeMethod.ID
	var timeout <-chan time.Time
	for {
		if pooled := target.takeConnection(c.config.getSigningKeyID(), call.isUrgent); pooled != nil {
			return pooled, true, nil
		}
		if mayDial {
			dialed, err := c.dialConnection(ctx, call.peer.Address, false)
			return dialed, false, err
		}
		if timeout == nil {
			timeout = time.After(dialTimeout)
		}
		slots := target.dialSlots
		if target.isSuspect.Load() {
			slots = target.suspectDialSlot
		}
		select {
		case slots <- struct{}{}:
			dialed, err := c.dialInSlot(ctx, target, call.peer.Address, slots)
			return dialed, false, err
		case <-target.connectionReturned:
		case <-timeout:
			return nil, false, fmt.Errorf("no connection became available within %v", dialTimeout)
		case <-ctx.Done():
			return nil, false, ctx.Err()
		}
	}
}

// dialInSlot dials address, and frees an element of slots when the dial ends. If ctx ends first, the dial
// continues and its connection joins the pool: the server pays for an abandoned dial too, so callers with
// short timeouts would otherwise dial faster than it accepts.
func (c *Client) dialInSlot(ctx context.Context, target *endpoint, address string, slots <-chan struct{}) (*clientConnection, error) {
	var dialed *clientConnection
	result := make(chan error)
	go func() {
		var err error
		dialed, err = c.dialConnection(context.WithoutCancel(ctx), address, false)
		select {
		case result <- err:
		case <-ctx.Done():
			if err == nil {
				target.returnConnection(dialed)
			}
		}
		<-slots
	}()
	select {
	case err := <-result:
		return dialed, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// takeConnection returns an idle connection, or nil. It discards those that authenticated with another
// key than signingKeyID, because a key rotation is about to revoke them.
func (e *endpoint) takeConnection(signingKeyID string, isUrgent bool) *clientConnection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index, pooled := range slices.Backward(e.idle) {
		if pooled.isUrgent != isUrgent {
			continue
		}
		e.idle = slices.Delete(e.idle, index, index+1)
		if pooled.signingKeyID == signingKeyID {
			return pooled
		}
		pooled.abort()
	}
	return nil
}

func (e *endpoint) returnConnection(used *clientConnection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed || len(e.idle) >= maxIdleConnectionCount && !used.isUrgent {
		used.abort()
		return
	}
	used.isExpiring = false
	e.idle = append(e.idle, used)
	e.connectionReturned.Notify()
}

// exchangeFrames runs call on active, and then returns active to the pool or closes it.
func (e *endpoint) exchangeFrames(ctx context.Context, active *clientConnection, call *outgoingCall) error {
	stopAbort := context.AfterFunc(ctx, active.abort)
	active.endpointBytes, active.isUrgent = &e.receivedBytes, call.isUrgent
	err := active.exchangeFrames(ctx, call)
	if stopAbort() && err == nil && !active.isBroken {
		e.returnConnection(active)
	} else {
		active.abort()
	}
	if err == nil {
		e.isSuspect.Store(false)
	}
	return err
}

// expireIdle closes the connections that have been idle since its last call, and reports whether the
// address has been unused for as long.
func (e *endpoint) expireIdle() (isUnused bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.idle = slices.DeleteFunc(e.idle, func(pooled *clientConnection) bool {
		isExpired := pooled.isExpiring
		if pooled.isExpiring = true; isExpired {
			pooled.abort()
		}
		return isExpired
	})
	return !e.wasUsed.Swap(false) && e.callCount.Load() == 0
}

func (e *endpoint) closeIdle() {
	e.mutex.Lock()
	idle := e.idle
	e.idle = nil
	e.mutex.Unlock()
	for _, pooled := range idle {
		pooled.abort()
	}
}

func (e *endpoint) close() {
	e.mutex.Lock()
	e.isClosed = true
	e.mutex.Unlock()
	e.closeIdle()
}

// markSuspect sets the mark, and reports whether the caller must start the one probe loop of e.
func (e *endpoint) markSuspect() (mustProbe bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isSuspect.Store(true)
	mustProbe, e.isProbing = !e.isProbing, true
	return mustProbe
}

func (e *endpoint) continueProbing() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isProbing = e.isSuspect.Load() && !e.isClosed
	return e.isProbing
}

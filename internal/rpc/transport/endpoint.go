package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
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
	// slowDialDuration is the time after which a dial between two nodes has waited for a CPU.
	slowDialDuration = 50 * time.Millisecond
	// dialRoundTripCount covers the TCP, TLS and authentication handshakes.
	dialRoundTripCount = 4
	// A connection outlives an abandoned call if the reply arrives within drainTimeout and has at most
	// maxDrainSize bytes. Otherwise each timeout would cost a server that is already late a handshake.
	drainTimeout = 5 * time.Second
	maxDrainSize = 64 << 10
	// maxDrainCount bounds the connections to one address that wait for such a reply.
	maxDrainCount = 8
)

var errReplyTooLargeToDrain = errors.New("the reply to an abandoned call costs more than a new connection")

// endpoint is a client's state for one address.
type endpoint struct {
	// host is nil unless the address has a host name.
	host *hostRecord
	// remoteAddress is that of the latest connection.
	remoteAddress atomic.Pointer[net.Addr]
	// wasDialFast is set if the last dial succeeded within slowDialDuration.
	wasDialFast atomic.Bool
	// wasDialQueued is set if the last dial failed, or took slowDialDuration longer than the distance explains.
	wasDialQueued atomic.Bool
	// wasUsed is cleared once per expiryInterval.
	wasUsed    atomic.Bool
	drainCount atomic.Int64
	// handshakeCount is the number of dials that the peer's kernel has accepted, and that wait for its process.
	handshakeCount atomic.Int64

	dialSlots chan struct{}
	// singleDialSlot replaces dialSlots while the address is silent. In an overload, every client
	// finds most servers silent at once, and its searches then call all of them. A node also uses it unless
	// wasDialFast. A client does only if wasDialQueued, because its slow dials may be distance.
	singleDialSlot chan struct{}
	// priorityDialSlots serves urgent calls and probes. One that waited behind the dials of an outage would
	// detect its end late.
	priorityDialSlots chan struct{}
	// connectionReturned wakes one call that is not urgent and is waiting for a dial slot.
	connectionReturned wait.Signal

	mutex sync.Mutex
	// idle is a stack, so the connections that a burst added stay unused and expire.
	idle     []*clientConnection
	isClosed bool
}

func newEndpoint(host *hostRecord) *endpoint {
	return &endpoint{
		host:               host,
		connectionReturned: wait.NewSignal(),
		dialSlots:          make(chan struct{}, maxDialCount), singleDialSlot: make(chan struct{}, 1), priorityDialSlots: make(chan struct{}, maxDialCount),
	}
}

// acquireConnection returns an idle connection for call, or else whichever comes first: a connection that
// another call returns, or a slot in which it dials a new one.
func (c *Client) acquireConnection(ctx context.Context, target *endpoint, call *outgoingCall) (_ *clientConnection, isPooled bool, _ error) {
	var timeout <-chan time.Time
	for {
		if pooled := target.takeConnection(c.dialer.Load().getCredentialID(), call.isUrgent); pooled != nil {
			return pooled, true, nil
		}
		if timeout == nil {
			timeout = time.After(dialTimeout)
		}
		slots, returned := target.selectDialSlots(call, c.config.Keys != nil)
		select {
		case slots <- struct{}{}:
			dialed, err := c.dialInSlot(ctx, target, call, slots)
			return dialed, false, err
		case <-returned:
		case <-timeout:
			return nil, false, fmt.Errorf("no connection became available within %v", dialTimeout)
		case <-ctx.Done():
			return nil, false, ctx.Err()
		}
	}
}

// selectDialSlots also returns the signal of a connection that call can use, or nil.
func (e *endpoint) selectDialSlots(call *outgoingCall, isNode bool) (slots chan struct{}, returned wait.Signal) {
	switch {
	case call.isUrgent:
		return e.priorityDialSlots, nil
	// Further connections cannot find a paused process sooner, and their handshakes would delay it when it resumes.
	case call.methodID == probeMethod.ID && (!call.entry.IsSilent() || e.handshakeCount.Load() == 0):
		return e.priorityDialSlots, e.connectionReturned
	case call.entry.IsSilent(), e.wasDialQueued.Load(), isNode && !e.wasDialFast.Load():
		return e.singleDialSlot, e.connectionReturned
	}
	return e.dialSlots, e.connectionReturned
}

// dialInSlot dials the peer of call, and frees an element of slots when the dial ends. If ctx ends first, the dial
// continues and its connection joins the pool: the server pays for an abandoned dial too, so callers with
// short timeouts would otherwise dial faster than it accepts.
func (c *Client) dialInSlot(ctx context.Context, target *endpoint, call *outgoingCall, slots <-chan struct{}) (*clientConnection, error) {
	var dialed *clientConnection
	result, connectCtx := make(chan error), context.WithoutCancel(ctx)
	// At the end of a partition, all the dials that it has delayed would otherwise start their handshakes.
	if c.Peers.GetProbedPeer(call.peer.Address).IsSilent() {
		connectCtx = ctx
	}
	go func() {
		var err error
		startTime := time.Now()
		dialed, err = c.dialInPhases(connectCtx, context.WithoutCancel(ctx), call.peer.Address, false)
		target.wasDialQueued.Store(err != nil || time.Since(startTime) > slowDialDuration+dialRoundTripCount*dialed.connectDuration)
		target.wasDialFast.Store(err == nil && time.Since(startTime) < slowDialDuration)
		select {
		case result <- err:
		case <-ctx.Done():
			if err == nil {
				dialed.isUrgent = call.isUrgent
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
// credential, because a key rotation is about to revoke it, or it is about to expire. It also discards those to a
// former IP address of the host.
func (e *endpoint) takeConnection(credentialID string, isUrgent bool) *clientConnection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index, pooled := range slices.Backward(e.idle) {
		if pooled.isUrgent != isUrgent {
			continue
		}
		e.idle = slices.Delete(e.idle, index, index+1)
		if pooled.credentialID == credentialID && !e.host.isOutdated(pooled.RemoteAddr()) {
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
	used.isExpiring, used.returnTime = false, time.Now()
	e.idle = append(e.idle, used)
	e.connectionReturned.Notify()
}

// exchangeFrames runs call on active, and then returns active to the pool or closes it.
func (e *endpoint) exchangeFrames(ctx context.Context, active *clientConnection, call *outgoingCall) error {
	stopInterrupt := context.AfterFunc(ctx, func() { _ = active.SetDeadline(time.Unix(0, 1)) })
	active.entry, active.isUrgent = call.entry, call.isUrgent
	if call.isPrompt {
		call.sendTime = call.entry.RecordRequest()
	}
	active.liveness.startCall()
	err := active.exchangeFrames(ctx, call)
	active.liveness.finishCall()
	switch {
	case stopInterrupt() && err == nil && !active.isBroken:
		e.returnConnection(active)
	case errors.Is(err, os.ErrDeadlineExceeded) && !active.isBroken && !call.hasReplyStarted:
		go e.drainReply(active, *call)
	default:
		active.abort()
	}
	return err
}

// drainReply discards the reply to call, and then returns active to the pool or closes it.
func (e *endpoint) drainReply(active *clientConnection, call outgoingCall) {
	defer e.drainCount.Add(-1)
	call.isAbandoned, call.response, call.body = true, nil, Body{}
	active.setReadTimeout(drainTimeout)
	if e.drainCount.Add(1) > maxDrainCount || active.readReply(context.Background(), &call) != nil {
		active.abort()
	} else {
		call.replyBody.Release()
		active.clearDeadlines()
		e.returnConnection(active)
	}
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
	return !e.wasUsed.Swap(false) && len(e.idle) == 0
}

// hasSurvivor reports whether an idle connection that existed at startTime has completed a call after endTime.
func (e *endpoint) hasSurvivor(startTime, endTime time.Time) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.ContainsFunc(e.idle, func(pooled *clientConnection) bool {
		return pooled.dialTime.Before(startTime) && pooled.returnTime.After(endTime)
	})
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

package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/hostcache"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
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
	// dialRoundTripCount covers the TLS and authentication handshakes.
	dialRoundTripCount = 3
	// A connection outlives an abandoned call if the reply arrives within drainTimeout and has at most
	// maxDrainSize bytes. Otherwise each timeout would cost a server that is already late a handshake.
	drainTimeout = 5 * time.Second
	maxDrainSize = MaxMultiplexedReplySize
	// bodyDrainTimeout applies from the start of a body that costs more than a request. One that takes longer occupies a slow
	// link, which the attempt that has replaced it needs.
	bodyDrainTimeout = 100 * time.Millisecond
	// maxDrainCount bounds the connections to one address that wait for such a reply.
	maxDrainCount = 32
)

var errReplyTooLargeToDrain = errors.New("the reply to an abandoned call costs more than a new connection")

// endpoint is a client's state for one address.
type endpoint struct {
	// host is nil unless the address has a host name.
	host *hostcache.Record
	// remoteAddress is that of the latest connection.
	remoteAddress atomic.Pointer[net.Addr]
	// wasDialQueued is set if the last dial failed, or took slowDialDuration longer than the distance explains.
	wasDialQueued atomic.Bool
	// wasUsed is cleared once per expiryInterval.
	wasUsed    atomic.Bool
	drainCount atomic.Int64
	// multiplexer is nil before its first call, and after its failure.
	multiplexer atomic.Pointer[multiplexer]
	// lacksMultiplexing follows the latest reply on a pooled connection.
	lacksMultiplexing atomic.Bool

	dialSlots chan struct{}
	// singleDialSlot replaces dialSlots while the address is unresponsive, or if wasDialQueued. In an overload, every
	// client finds most servers unresponsive at once, and its searches then call all of them.
	singleDialSlot chan struct{}
	// spareDialSlot is for the dials that follow calls with Body.AvoidsDial, for which no call waits.
	spareDialSlot chan struct{}
	// connectionReturned wakes one call that is waiting for a dial slot.
	connectionReturned wait.Signal

	mutex sync.Mutex
	// idle is a stack, so the connections that a burst added stay unused and expire.
	idle            []*clientConnection
	multiplexerDial *multiplexerDial
	isClosed        bool
}

func newEndpoint(host *hostcache.Record) *endpoint {
	return &endpoint{
		host:               host,
		connectionReturned: wait.NewSignal(),
		dialSlots:          make(chan struct{}, maxDialCount), singleDialSlot: make(chan struct{}, 1), spareDialSlot: make(chan struct{}, 1),
	}
}

// acquireConnection returns an idle connection for call, or else whichever comes first: a connection that
// another call returns, or a slot in which it dials a new one.
func (c *Client) acquireConnection(ctx context.Context, target *endpoint, call *outgoingCall) (_ *clientConnection, isPooled bool, _ error) {
	var timeout <-chan time.Time
	for {
		if pooled := target.takeConnection(c.dialer.Load().getCredentialID()); pooled != nil {
			return pooled, true, nil
		}
		if timeout == nil {
			timeout = time.After(dialTimeout)
		}
		slots := target.selectDialSlots(call)
		select {
		case slots <- struct{}{}:
			dialed, err := c.dialInSlot(ctx, target, call, slots)
			return dialed, false, err
		case <-target.connectionReturned:
		case <-timeout:
			return nil, false, fmt.Errorf("no connection became available within %v", dialTimeout)
		case <-ctx.Done():
			return nil, false, ctx.Err()
		}
	}
}

func (e *endpoint) selectDialSlots(call *outgoingCall) chan struct{} {
	if call.entry.IsUnresponsive() || e.wasDialQueued.Load() {
		return e.singleDialSlot
	}
	return e.dialSlots
}

// dialForPool needs one of the dial slots of target.
func (c *Client) dialForPool(ctx context.Context, target *endpoint, connect dialFunc, address string) (*clientConnection, error) {
	startTime := time.Now()
	dialed, err := c.dialAndNegotiate(ctx, connect, address, nil)
	// connectDuration is no measure of the distance if the dial has spanned an outage, or has waited for this process's CPUs.
	wasQueued := err != nil || time.Since(startTime)-dialed.connectDuration >
		slowDialDuration+dialRoundTripCount*cmp.Or(dialed.liveness.GetRoundTrip(), dialed.connectDuration)
	target.wasDialQueued.Store(wasQueued)
	return dialed, err
}

// dialInSlot dials the peer of call, and frees an element of slots when the dial ends. If ctx ends first, the dial
// continues and its connection joins the pool: the server pays for an abandoned dial too, so callers with
// short timeouts would otherwise dial faster than it accepts.
func (c *Client) dialInSlot(ctx context.Context, target *endpoint, call *outgoingCall, slots <-chan struct{}) (*clientConnection, error) {
	var dialed *clientConnection
	result, connect := make(chan error), c.config.DialContext
	// At the end of a partition, all the dials that it has delayed would otherwise start their handshakes.
	if c.Peers.GetProbedPeer(call.peer.Address).IsUnresponsive() {
		connect = func(dialCtx context.Context, network, address string) (net.Conn, error) {
			dialCtx, cancel := context.WithCancel(dialCtx)
			defer cancel()
			defer context.AfterFunc(ctx, cancel)()
			return c.config.DialContext(dialCtx, network, address)
		}
	}
	go func() {
		var err error
		dialed, err = c.dialForPool(context.WithoutCancel(ctx), target, connect, call.peer.Address)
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

// isCurrent is false for a connection that authenticated with another credential, because a key rotation is about to revoke
// it, or it is about to expire. It is also false for one to a former IP address of the host.
func (e *endpoint) isCurrent(open *clientConnection, credentialID string) bool {
	return open.credentialID == credentialID && !e.host.IsOutdated(open.RemoteAddr())
}

// takeConnection returns an idle connection, or nil.
func (e *endpoint) takeConnection(credentialID string) *clientConnection {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index, pooled := range slices.Backward(e.idle) {
		if e.idle = slices.Delete(e.idle, index, index+1); e.isCurrent(pooled, credentialID) {
			return pooled
		}
		pooled.abort()
	}
	return nil
}

func (e *endpoint) hasIdleConnection() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.idle) > 0
}

func (e *endpoint) returnConnection(used *clientConnection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed || len(e.idle) >= maxIdleConnectionCount {
		used.abort()
		return
	}
	if used.returnTime = time.Now(); used.hasReply {
		e.lacksMultiplexing.Store(!used.acceptsExtension)
	}
	e.idle = append(e.idle, used)
	e.connectionReturned.Notify()
}

// exchangeFrames runs call on active, and then returns active to the pool or closes it.
func (e *endpoint) exchangeFrames(ctx context.Context, active *clientConnection, call *outgoingCall) error {
	stopInterrupt := context.AfterFunc(ctx, func() {
		_ = active.SetDeadline(time.Unix(0, 1))
		active.interrupted.Notify()
	})
	active.entry = call.entry
	if call.isLatencySampled {
		call.sendTime = call.entry.RecordRequest()
	}
	active.liveness.StartCall()
	err := active.exchangeFrames(ctx, call)
	active.liveness.FinishCall()
	isComplete, isInterrupted := err == nil, !stopInterrupt()
	mayDrain := errors.Is(err, os.ErrDeadlineExceeded) && (!call.hasReplyStarted || active.unreadBodySize > 0 && active.unreadBodySize <= maxDrainSize)
	switch {
	case active.isBroken:
		active.abort()
	case isComplete && !isInterrupted:
		e.returnConnection(active)
	case isInterrupted && (isComplete || mayDrain):
		go e.drainReply(active, outgoingCall{replyExpectation: call.replyExpectation, isAbandoned: true, hasReplyStarted: call.hasReplyStarted})
	default:
		active.abort()
	}
	return err
}

// drainReply discards what remains of the reply to call, and then returns active to the pool or closes it.
func (e *endpoint) drainReply(active *clientConnection, call outgoingCall) {
	defer e.drainCount.Add(-1)
	if e.drainCount.Add(1) > maxDrainCount {
		active.abort()
		return
	}
	<-active.interrupted
	active.setReadTimeout(drainTimeout)
	var err error
	if call.hasReplyStarted {
		active.limitDrain(active.unreadBodySize)
		call.replyBody, err = active.readReplyBody(active.unreadBodySize, 0, nil)
	} else {
		err = active.readReply(context.Background(), &call)
	}
	if call.replyBody.Release(); err != nil {
		active.abort()
		return
	}
	active.clearDeadlines()
	e.returnConnection(active)
}

// limitDrain precedes the read of bodySize bytes that no caller needs.
func (c *clientConnection) limitDrain(bodySize int64) {
	if bodySize > planner.RequestBytes {
		c.setReadTimeout(bodyDrainTimeout)
	}
}

// expireIdle closes the connections that have been idle for too long, and reports whether the address has none
// left, and has been unused since its last call.
func (e *endpoint) expireIdle() (isUnused bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if open := e.multiplexer.Load(); open != nil && open.getIdleDuration() >= lastConnectionLifetime {
		e.multiplexer.Swap(nil).retire()
	}
	for len(e.idle) > 0 {
		lifetime := expiryInterval
		if len(e.idle) == 1 {
			lifetime = lastConnectionLifetime
		}
		if time.Since(e.idle[0].returnTime) < lifetime {
			break
		}
		e.idle[0].abort()
		e.idle = slices.Delete(e.idle, 0, 1)
	}
	return !e.wasUsed.Swap(false) && len(e.idle) == 0 && e.multiplexer.Load() == nil && e.multiplexerDial == nil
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
	e.multiplexer.Swap(nil).retire()
	e.closeIdle()
}

package transport

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// connectInterval is the time after which an unanswered TCP handshake gets another beside it. The kernel's own
// retransmissions, after 1, 3 and 7 s, would notice the end of a partition late.
const connectInterval = 500 * time.Millisecond

// errNoMultiplexing means that the node is of commit f728bdf, so a call needs a pooled connection.
var errNoMultiplexing = errors.New("the node does not multiplex calls")

var errNoWaiter = errors.New("the TCP handshake has no answer, and no call waits for it")

// multiplexerDial is the one dial for which all multiplexed calls to an address wait.
type multiplexerDial struct {
	// done is closed once multiplexer or err is set.
	done        chan struct{}
	multiplexer *multiplexer
	err         error
	waiterCount atomic.Int64
}

// sendMultiplexed repeats call once if a connection that it found open fails before the reply starts.
func (c *Client) sendMultiplexed(ctx context.Context, target *endpoint, call *outgoingCall) error {
	if open := target.multiplexer.Load(); open != nil {
		if target.isCurrent(open.clientConnection, c.dialer.Load().getCredentialID()) {
			if err := open.exchangeFrames(ctx, call); !call.mayRepeat(ctx, err) {
				return err
			}
		}
		open.retire()
		target.multiplexer.CompareAndSwap(open, nil)
	}
	dial := c.joinMultiplexerDial(target, call.peer.Address)
	dial.waiterCount.Add(1)
	select {
	case <-dial.done:
	case <-ctx.Done():
		dial.waiterCount.Add(-1)
		return ctx.Err()
	}
	if dial.err != nil {
		return dial.err
	}
	return dial.multiplexer.exchangeFrames(ctx, call)
}

// joinMultiplexerDial starts a dial unless one is running or has just succeeded. It outlasts its callers, unless the peer does not answer.
func (c *Client) joinMultiplexerDial(target *endpoint, address string) *multiplexerDial {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if target.multiplexerDial != nil {
		return target.multiplexerDial
	}
	dial := &multiplexerDial{done: make(chan struct{}), multiplexer: target.multiplexer.Load()}
	if dial.multiplexer != nil {
		close(dial.done)
		return dial
	}
	target.multiplexerDial = dial
	go func() {
		defer close(dial.done)
		dial.multiplexer, dial.err = c.dialMultiplexer(target, address, func() bool { return dial.waiterCount.Load() > 0 })
		target.mutex.Lock()
		defer target.mutex.Unlock()
		target.multiplexerDial = nil
		if target.multiplexer.Store(dial.multiplexer); target.isClosed {
			dial.multiplexer.retire()
		}
	}()
	return dial
}

func (c *Client) dialMultiplexer(target *endpoint, address string, hasWaiter func() bool) (*multiplexer, error) {
	connect := func(ctx context.Context, network, address string) (net.Conn, error) {
		return c.connectWhile(ctx, network, address, connectInterval, hasWaiter)
	}
	dialed, err := c.dialAndNegotiate(c.ctx, connect, address, func(ctx context.Context, dialed *clientConnection) (err error) {
		// Any reply tells whether the node reads extended headers, and a key proof has had one.
		if !dialed.hasReply {
			if _, err = probeMethod.callOnConnection(ctx, dialed, nil); err == nil {
				c.Peers.GetProbedPeer(address).RecordReply()
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if !dialed.acceptsExtension {
		target.returnConnection(dialed)
		return nil, errNoMultiplexing
	}
	return newMultiplexer(dialed), nil
}

// MeasureRoundTrip returns the time until a TCP handshake with address has finished, which needs no reply of its process.
// It starts a further handshake after half of timeout, in case a SYN is lost.
func (c *Client) MeasureRoundTrip(ctx context.Context, address string, timeout time.Duration) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	startTime := time.Now()
	socket, err := c.connectWhile(ctx, "tcp", address, timeout/2, func() bool { return true })
	if err != nil {
		return 0, err
	}
	return time.Since(startTime), socket.Close()
}

// connectRepeatedly returns the first result of TCP handshakes that start connectInterval apart.
func (c *Client) connectRepeatedly(ctx context.Context, network, address string) (net.Conn, error) {
	return c.connectWhile(ctx, network, address, connectInterval, func() bool { return true })
}

// connectWhile is connectRepeatedly with interval, which fails if hasWaiter returns false before a repetition.
func (c *Client) connectWhile(ctx context.Context, network, address string, interval time.Duration, hasWaiter func() bool) (net.Conn, error) {
	type result struct {
		socket net.Conn
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, isFinished := make(chan result), make(chan struct{})
	defer close(isFinished)
	connect := func(attemptCtx context.Context) {
		socket, err := c.config.DialContext(attemptCtx, network, address)
		if err != nil && attemptCtx.Err() != nil && ctx.Err() == nil {
			return
		}
		select {
		case results <- result{socket, err}:
		case <-isFinished:
			if err == nil {
				_ = socket.Close()
			}
		}
	}
	go connect(ctx)
	// Only the first handshake outlives its interval, for a distant peer. Each costs a socket and a goroutine.
	for ticks, cancelRepetition := time.Tick(interval), func() {}; ; {
		select {
		case first := <-results:
			return first.socket, first.err
		case <-ticks:
		}
		if cancelRepetition(); !hasWaiter() {
			return nil, errNoWaiter
		}
		attemptCtx, cancelAttempt := context.WithCancel(ctx)
		cancelRepetition = cancelAttempt
		go connect(attemptCtx)
	}
}

package transport

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// dialPauseFactor bounds the share of time in which calls that avoid a dial have one running at a busy server.
const dialPauseFactor = 4

// isBlockedByLoss reports whether m has a call in flight and has recently lost packets. One TCP connection then carries
// little, and each loss stalls all of its calls.
func (m *multiplexer) isBlockedByLoss() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.pending) == 0 {
		return false
	}
	if lossCount := m.liveness.CountLostPackets(); lossCount != m.lossCount {
		m.lossCount, m.lossTime = lossCount, time.Now()
	}
	return time.Since(m.lossTime) < planner.HalfLife
}

// shouldBypassMultiplexer reports whether the reply to call would delay the others, and a connection of the pool is available as soon.
// While the multiplexer is open, call does not wait for a dial, which takes 3 round trips, or seconds under loss. It starts one for later calls.
func (c *Client) shouldBypassMultiplexer(target *endpoint, call *outgoingCall) bool {
	if call.body.AvoidsDial {
		if !call.entry.IsRecovering() {
			c.startPoolDial(target, call.peer.Address, target.spareDialSlot, dialPauseFactor)
		}
		return false
	}
	open, size := target.multiplexer.Load(), call.body.MaxReplySize
	if size <= MaxMultiplexedReplySize && (size == 0 || open == nil || !open.isBlockedByLoss()) {
		return false
	}
	if open == nil || target.hasIdleConnection() {
		return true
	}
	c.startPoolDial(target, call.peer.Address, target.selectDialSlots(call), 0)
	return false
}

// startPoolDial adds a connection to the pool in the background, if slots has room. A dial that has queued keeps its slot for
// pauseFactor times its duration.
func (c *Client) startPoolDial(target *endpoint, address string, slots chan struct{}, pauseFactor time.Duration) {
	select {
	case slots <- struct{}{}:
	default:
		return
	}
	go func() {
		defer func() { <-slots }()
		startTime := time.Now()
		if dialed, err := c.dialForPool(c.ctx, target, c.connectRepeatedly, address); err == nil {
			target.returnConnection(dialed)
			if target.wasDialQueued.Load() {
				wait.Sleep(c.ctx, pauseFactor*time.Since(startTime))
			}
		}
	}()
}

// ShouldAvoidDial reports whether a call to address would wait for a dial that may be slow: the last one has queued,
// or an outage has just ended. All processes then dial at once, and each handshake delays the others.
func (c *Client) ShouldAvoidDial(address string) bool {
	target := c.findEndpoint(address)
	if target == nil || target.lacksMultiplexing.Load() || target.hasIdleConnection() {
		return false
	}
	isDialing := len(target.dialSlots)+len(target.singleDialSlot) > 0
	return (target.wasDialQueued.Load() || c.Peers.GetProbedPeer(address).IsRecovering()) && (isDialing || target.hasMultiplexer())
}

// hasMultiplexer reports whether one is open or being dialed.
func (e *endpoint) hasMultiplexer() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.multiplexer.Load() != nil || e.multiplexerDial != nil
}

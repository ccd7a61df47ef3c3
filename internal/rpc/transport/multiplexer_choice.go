package transport

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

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
	open, size := target.multiplexer.Load(), call.body.MaxReplySize
	if size <= MaxMultiplexedReplySize && (size == 0 || open == nil || !open.isBlockedByLoss()) {
		return false
	}
	if open == nil || target.hasIdleConnection() {
		return true
	}
	slots := target.selectDialSlots(call)
	select {
	case slots <- struct{}{}:
		go func(address string) {
			defer func() { <-slots }()
			if dialed, err := c.dialForPool(c.ctx, target, c.connectRepeatedly, address); err == nil {
				target.returnConnection(dialed)
			}
		}(call.peer.Address)
	default:
	}
	return false
}

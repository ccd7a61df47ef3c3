package transport

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// spareCount covers a range beside a job or a probe.
	spareCount         = 2
	spareCheckInterval = time.Second
	// sparePauseFactor times the duration of one refresh passes before the next, so a busy node makes few.
	sparePauseFactor = 2
)

// maintainSpares keeps idle connections to the peers of urgent calls, which share a volume with this node. Healthy
// servers exchange little else, so without spares the first failure would make all of them dial each other at once.
// See journal/spare-connections.md.
func (c *Client) maintainSpares() {
	for wait.Sleep(c.ctx, spareCheckInterval) {
		for address, value := range c.endpoints.Range {
			target, startTime := value.(*endpoint), time.Now()
			if expiring, isDue := target.takeExpiringSpare(c.dialer.Load().getCredentialID()); isDue {
				c.refreshSpare(address.(string), target, expiring)
				wait.Sleep(c.ctx, sparePauseFactor*time.Since(startTime))
			}
		}
	}
}

// refreshSpare probes the peer on spare, or on a new connection if that is nil, which then joins the pool.
// A failure needs no handling: urgent calls detect a failed peer.
func (c *Client) refreshSpare(address string, target *endpoint, spare *clientConnection) {
	ctx, cancel := context.WithTimeout(c.ctx, peertable.ProbeTimeout)
	defer cancel()
	if spare == nil {
		var err error
		if spare, err = c.dialConnection(ctx, address, false); err != nil {
			return
		}
	}
	call := c.newProbeCall(address)
	if target.exchangeFrames(ctx, spare, &call) == nil {
		call.replyBody.Release()
	}
}

// takeExpiringSpare reports whether the peer has answered an urgent call and lacks a spare. If so, it removes
// a connection that would expire next from the pool, and returns that or nil.
func (e *endpoint) takeExpiringSpare(credentialID string) (expiring *clientConnection, isDue bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	hasUrgent, freshCount := false, 0
	for _, pooled := range e.idle {
		switch {
		case pooled.isUrgent:
			hasUrgent = true
		case pooled.credentialID != credentialID:
			// No call would use it, so it is left to expire.
		case pooled.isExpiring:
			expiring = pooled
		default:
			freshCount++
		}
	}
	if !hasUrgent || freshCount >= spareCount {
		return nil, false
	}
	e.idle = slices.DeleteFunc(e.idle, func(pooled *clientConnection) bool { return pooled == expiring })
	return expiring, true
}

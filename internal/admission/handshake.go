package admission

import (
	"context"
	"time"
)

// handshakeIntervalFactor times the socket delay is the time between two paced handshakes.
const handshakeIntervalFactor = 4

// PaceHandshake delays a TLS handshake while HTTP reads are shed, and until the handshakes of that time have started. One costs as much as
// a read, and clients start one for each request that has no response yet. It returns false if ctx ends, or if isAbandoned returns true.
func (c *Controller) PaceHandshake(ctx context.Context, isAbandoned func() bool) (mayStart bool) {
	getState := func() (isShedding bool, socketDelay time.Duration) {
		q, now := &c.queues[RoutedRead], time.Now()
		q.mutex.Lock()
		defer q.mutex.Unlock()
		return q.isShedding(now), q.saturation.getSocketDelay(now)
	}
	if isShedding, _ := getState(); !isShedding && len(c.handshakeSlot) == 0 {
		return !isAbandoned()
	}
	select {
	case c.handshakeSlot <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	if isAbandoned() {
		<-c.handshakeSlot
		return false
	}
	_, socketDelay := getState()
	time.AfterFunc(min(handshakeIntervalFactor*socketDelay, maxServerWait), func() { <-c.handshakeSlot })
	return true
}

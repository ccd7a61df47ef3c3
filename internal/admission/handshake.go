package admission

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// Each core starts one paced handshake per handshakeIntervalFactor socket delays. See journal/handshakes.md.
const handshakeIntervalFactor = 8

// handshakeQueue is a lock that goes to the newest waiting handshake. An HTTP client sends a request on the first connection that
// becomes idle and keeps its dial, so few old handshakes still have a request.
type handshakeQueue struct {
	coreCount int

	mutex    sync.Mutex
	isLocked bool
	// waiting holds the channels that grant the lock, the oldest first.
	waiting list.List
}

// PaceHandshake delays a TLS handshake that arrives while HTTP reads are shed. One costs half as much as a read, and clients start one for
// each request that finds no idle connection. It returns false if ctx ends, or if isAbandoned returns true.
func (c *Controller) PaceHandshake(ctx context.Context, isAbandoned func() bool) (mayStart bool) {
	reads, q := &c.queues[RoutedRead], &c.handshakes
	if isShedding := reads.recordHandshake(); !isShedding {
		return !isAbandoned()
	}
	if !q.acquireLock(ctx) {
		return false
	}
	if isAbandoned() {
		q.releaseLock()
		return false
	}
	time.AfterFunc(reads.getHandshakeInterval(q.coreCount), q.releaseLock)
	return true
}

func (q *slotQueue) recordHandshake() (isShedding bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.saturation.handshakeTime = time.Now()
	return q.isShedding(q.saturation.handshakeTime)
}

func (q *slotQueue) getHandshakeInterval(coreCount int) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	socketDelay := q.saturation.getSocketDelay(time.Now())
	if time.Since(q.refusalTime) < maxServerWait {
		// Clients that lack connections send few reads, so a short delay does not show spare capacity yet.
		socketDelay = max(socketDelay, targetSocketDelay)
	}
	return min(handshakeIntervalFactor*socketDelay/time.Duration(coreCount), maxServerWait)
}

func (q *handshakeQueue) acquireLock(ctx context.Context) (isAcquired bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isLocked {
		q.isLocked = true
		return true
	}
	granted := make(chan struct{})
	element := q.waiting.PushBack(granted)
	q.mutex.Unlock()
	select {
	case <-granted:
	case <-ctx.Done():
	}
	q.mutex.Lock()
	select {
	case <-granted:
		return true
	default:
		q.waiting.Remove(element)
		return false
	}
}

func (q *handshakeQueue) releaseLock() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isLocked = q.waiting.Len() > 0; q.isLocked {
		close(q.waiting.Remove(q.waiting.Back()).(chan struct{}))
	}
}

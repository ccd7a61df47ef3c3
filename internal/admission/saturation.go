package admission

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"
)

// This file has the rules of a class whose slots protect only the CPUs. Its signal is the time that requests have spent in their sockets,
// which includes the run queues of the kernel and of the Go scheduler, and no slow disk or distant peer. See journal/http-admission.md.

const (
	// The slots settle where the average socket delay is targetSocketDelay. A read passes about 5 such queues.
	targetSocketDelay = 8 * time.Millisecond
	// socketDelayDivisor is the inverse weight of one request in that average.
	socketDelayDivisor = 8
	// burstDuration is the time after the oldest waiting request within which arrivals belong to its burst.
	burstDuration = TargetDelay / 4
	// minDivergenceDelay outlasts a burst of new connections. An earlier refusal would raise the goodput of an overload.
	minDivergenceDelay = 2 * TargetDelay
	// maxCPUWait is the longest wait behind reads that use no CPU.
	maxCPUWait = 3 * TargetDelay
)

// saturationState is guarded by the mutex of its queue.
type saturationState struct {
	averageDelay time.Duration
	arrivalTime  time.Time
	// markedCount requests were open at markTime.
	markTime    time.Time
	markedCount int
	// openingCount connections have been accepted, and have sent no request yet. It needs no mutex.
	openingCount atomic.Int64
}

// AddOpeningConnections changes the number of connections that precede their first request. Each counts as an open read, because TLS
// handshakes spread the requests of one burst over a second, and the queue would seem to grow for that long.
func (c *Controller) AddOpeningConnections(delta int) {
	c.queues[RoutedRead].saturation.openingCount.Add(int64(delta))
}

// CountOpeningConnections returns the sum of the deltas of AddOpeningConnections.
func (c *Controller) CountOpeningConnections() int {
	return int(c.queues[RoutedRead].saturation.openingCount.Load())
}

// getSocketDelay returns the average, or zero without recent arrivals.
func (s *saturationState) getSocketDelay(now time.Time) time.Duration {
	if now.Sub(s.arrivalTime) > TargetDelay+s.averageDelay {
		return 0
	}
	return s.averageDelay
}

// recordArrival adds a slot for each request unless the CPUs are saturated, so that slow reads delay no others. While the queue
// sheds, that would admit several times the capacity, so only idle CPUs count.
func (q *slotQueue) recordArrival(socketDelay time.Duration, now time.Time) {
	s := &q.saturation
	average := s.getSocketDelay(now)
	s.averageDelay, s.arrivalTime = average+(socketDelay-average)/socketDelayDivisor, now
	switch {
	case s.averageDelay > targetSocketDelay:
		q.slotCount = min(q.slotCount, max(q.usedCount, q.minSlots))
	case q.usedCount >= q.slotCount && (!q.isShedding(now) || s.averageDelay < targetSocketDelay/socketDelayDivisor):
		q.slotCount++
		q.grantSlots()
	}
	if q.isDiverging(socketDelay, now) {
		q.startShedding(now)
	}
}

// adaptToSaturation is the step of a released slot.
func (q *slotQueue) adaptToSaturation(now time.Time) {
	switch {
	case q.saturation.getSocketDelay(now) <= targetSocketDelay:
		q.slotCount += min(q.waiting.Len(), 1)
	case q.isShedding(now):
		q.slotCount = max(q.slotCount-1, 1)
	default:
		q.slotCount = max(q.slotCount-1, q.minSlots)
	}
}

// isDiverging reports whether the queue still grows after minDivergenceDelay, and would take over maxServerWait to drain. A burst, the
// backlog of a stall and a closed loop stop growing. An overload must be refused before its clients time out.
func (q *slotQueue) isDiverging(socketDelay time.Duration, now time.Time) bool {
	s, delay, openCount := &q.saturation, q.getDelay(now), q.usedCount+q.waiting.Len()+int(q.saturation.openingCount.Load())
	if delay <= minDivergenceDelay || delay-socketDelay <= burstDuration {
		return false
	}
	if now.Sub(s.markTime) >= TargetDelay {
		s.markTime, s.markedCount = now, openCount
	}
	releaseCount := q.releaseCount - q.waiting.Front().Value.(*Slot).precedingReleaseCount
	if releaseCount < minSlotCount/2 {
		return false // The holders of the slots are waiting for a peer, and use no CPU.
	}
	drainTime := delay * time.Duration(q.waiting.Len()) / time.Duration(releaseCount)
	return drainTime > maxServerWait && openCount > s.markedCount+max(s.markedCount/4, 2*minSlotCount)
}

// waitForCPU adds a slot after maxCPUWait if the others are held for over TargetDelay. Their reads are then waiting for a peer, and
// other work saturates the CPUs.
func (q *slotQueue) waitForCPU(ctx context.Context, slot *Slot) (*Slot, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for slot.state == slotWaiting {
		timeout, releaseCount := maxCPUWait, q.releaseCount
		if q.isShedding(time.Now()) {
			timeout = TargetDelay
		}
		q.mutex.Unlock()
		select {
		case <-slot.granted:
		case <-time.After(timeout):
		case <-ctx.Done():
		}
		q.mutex.Lock()
		switch now := time.Now(); {
		case slot.state != slotWaiting:
		case ctx.Err() != nil:
			q.recordAbandonment(now)
			q.refuseRequest(slot)
		case q.isShedding(now):
			q.refusalTime = now
			q.refuseRequest(slot)
		case q.releaseCount-releaseCount < q.slotCount*int(maxCPUWait/TargetDelay):
			q.waiting.Remove(slot.element)
			q.slotCount, q.usedCount, slot.state, slot.startTime = q.slotCount+1, q.usedCount+1, slotHeld, now
		case now.Sub(slot.startTime) >= q.maxWait:
			q.startShedding(now)
		}
	}
	if slot.state != slotHeld {
		return nil, cmp.Or(ctx.Err(), q.errOverloaded)
	}
	return slot, nil
}

// RecordAbandonment is called before the release of s, which may be nil, if its client has left.
func (s *Slot) RecordAbandonment() {
	if s != nil && s.queue.followsSocketDelay {
		s.queue.mutex.Lock()
		defer s.queue.mutex.Unlock()
		s.queue.recordAbandonment(time.Now())
	}
}

// recordAbandonment takes many clients that leave beside a standing queue for an overflow.
func (q *slotQueue) recordAbandonment(now time.Time) {
	if !q.isShedding(now) && q.getDelay(now) > TargetDelay && q.countTimeout(now) >= minTimeoutCount {
		q.startShedding(now)
	}
}

// refuseWaiting empties the queue. HTTP clients open a connection for each request that has no response, which costs more than a refusal.
func (q *slotQueue) refuseWaiting() {
	for q.waiting.Len() > 0 {
		q.refuseRequest(q.waiting.Front().Value.(*Slot))
	}
}

func (q *slotQueue) refuseRequest(slot *Slot) {
	if slot.state == slotWaiting {
		q.waiting.Remove(slot.element)
		slot.state = slotReleased
		close(slot.granted)
	}
}

// RefuseRoutedRead returns the error of AdmitAfter, if that would refuse a RoutedRead on arrival and isEligible returns true.
// Otherwise it has no effect. It serves a request that has not been parsed yet.
func (c *Controller) RefuseRoutedRead(socketDelay time.Duration, isEligible func() bool) error {
	q, now := &c.queues[RoutedRead], time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.mustRefuse(now) || !isEligible() {
		return nil
	}
	q.refusalTime = now
	q.recordArrival(socketDelay, now)
	return q.errOverloaded
}

package admission

import (
	"cmp"
	"context"
	"time"
)

// This file has the rules of a class whose slots protect only the CPUs. Its signal is the time that requests have spent in their sockets,
// which includes the run queues of the kernel and of the Go scheduler, and no slow disk or distant peer.
// The start of an overload looks like a burst, so only reads that have missed a deadline start the shedding. See journal/http-admission.md.

const (
	// The slots settle where the average socket delay is targetSocketDelay. A read passes about 5 such queues.
	targetSocketDelay = 8 * time.Millisecond
	// socketDelayDivisor is the inverse weight of one request in that average.
	socketDelayDivisor = 8
	// maxCPUWait is the longest wait behind reads that use no CPU.
	maxCPUWait = 3 * TargetDelay
)

// saturationState is guarded by the mutex of its queue.
type saturationState struct {
	averageDelay time.Duration
	arrivalTime  time.Time
	// resumeTime is the first arrival after an interruption of over sheddingDuration.
	resumeTime time.Time
	// handshakeTime is the arrival of the last TLS handshake of a client.
	handshakeTime time.Time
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
	if !s.arrivalTime.IsZero() && now.Sub(s.arrivalTime) > sheddingDuration {
		s.resumeTime = now
	}
	average := s.getSocketDelay(now)
	s.averageDelay, s.arrivalTime = average+(socketDelay-average)/socketDelayDivisor, now
	switch {
	case s.averageDelay > targetSocketDelay:
		q.slotCount = min(q.slotCount, max(q.usedCount, q.minSlots))
	case q.usedCount >= q.slotCount && (!q.isShedding(now) || s.averageDelay < targetSocketDelay/socketDelayDivisor):
		q.slotCount++
		q.grantSlots()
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

// mustShedRead reports whether a shedding queue refuses another read.
func (q *slotQueue) mustShedRead(now time.Time) bool {
	switch s := &q.saturation; {
	case s.getSocketDelay(now) > TargetDelay/2 && now.Sub(q.overflowTime) < q.maxWait:
		// The sockets still hold the backlog, so the read would time out as the previous ones did. A later delay may be that of other processes.
		return true
	case q.usedCount < q.slotCount:
		return false
	default:
		// While handshakes arrive, their clients queue requests for a connection and dial for each, which only refusals can end.
		return q.waiting.Len() >= q.slotCount || now.Sub(s.handshakeTime) < TargetDelay
	}
}

// getCPUBoundTime returns the longest time in a slot that the run queues explain to a read that has waited for waitTime. Near half of its
// bound they explain nothing, because other processes may fill them, and few slots then only lower the throughput.
func (q *slotQueue) getCPUBoundTime(waitTime time.Duration, now time.Time) time.Duration {
	if waitTime+maxCPUWait > q.maxWait/2 {
		return TargetDelay
	}
	return max(q.saturation.getSocketDelay(now)*(TargetDelay/targetSocketDelay), TargetDelay)
}

// waitForCPU adds a slot after maxCPUWait if the others are held for over getCPUBoundTime. Their reads are then waiting for a peer, and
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
			// A timeout expires at the head of the queue. Other cancellations are rarely there.
			if slot.element == q.waiting.Front() {
				q.recordAbandonment(slot, now, now)
			}
			q.refuseRequest(slot)
		case q.isShedding(now):
			q.refusalTime = now
			q.refuseRequest(slot)
		case maxCPUWait*time.Duration(q.slotCount)/time.Duration(q.releaseCount-releaseCount+1) > q.getCPUBoundTime(now.Sub(slot.startTime), now):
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
		s.queue.recordAbandonment(s, s.startTime, time.Now())
	}
}

// recordAbandonment takes the timeout of a client for an overflow if the queue has caused it and is still being filled. After an outage,
// reads time out in their sockets or in their slots, and its backlog arrives at once. One timeout suffices, because a load balancer
// then moves its load to other servers. slot has left the queue at dequeueTime.
func (q *slotQueue) recordAbandonment(slot *Slot, dequeueTime, now time.Time) {
	// After an interruption, clients have spent an unknown part of their timeouts on waiting for a connection.
	if q.isShedding(now) || slot.arrivalTime.IsZero() || now.Sub(q.saturation.resumeTime) < q.maxWait {
		return
	}
	waitTime, totalTime := dequeueTime.Sub(slot.arrivalTime), slot.socketDelay+now.Sub(slot.arrivalTime)
	if waitTime > max(totalTime/3, TargetDelay) && q.hasSustainedArrivals(now) {
		q.startShedding(now)
	}
}

// hasSustainedArrivals reports whether a quarter of the waiting reads have arrived in the second half of the longest wait.
func (q *slotQueue) hasSustainedArrivals(now time.Time) bool {
	delay, element := q.getDelay(now), q.waiting.Back()
	for range q.waiting.Len() / 4 {
		element = element.Prev()
	}
	return delay > TargetDelay && now.Sub(element.Value.(*Slot).arrivalTime) < delay/2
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
	q.prolongShedding(now)
	q.recordArrival(socketDelay, now)
	return q.errOverloaded
}

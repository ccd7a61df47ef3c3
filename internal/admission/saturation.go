package admission

import "time"

// This file has the rules of a class whose slots protect only the CPUs. Its signal is the time that requests have spent in their sockets,
// which includes the run queues of the kernel and of the Go scheduler, and no slow disk or distant peer. See journal/http-admission.md.

const (
	// The slots settle where the average socket delay is targetSocketDelay. A read passes about 5 such queues.
	targetSocketDelay = 8 * time.Millisecond
	// socketDelayDivisor is the inverse weight of one request in that average.
	socketDelayDivisor = 8
	// burstDuration is the time after the oldest waiting request within which arrivals belong to its burst.
	burstDuration = TargetDelay / 4
)

// saturationState is guarded by the mutex of its queue.
type saturationState struct {
	averageDelay time.Duration
	arrivalTime  time.Time
	// markedCount requests were open at markTime.
	markTime    time.Time
	markedCount int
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

// isDiverging reports whether the queue still grows after burstDuration, and would take over maxServerWait to drain. A burst, the
// backlog of a stall and a closed loop stop growing. An overload must be refused before its clients time out.
func (q *slotQueue) isDiverging(socketDelay time.Duration, now time.Time) bool {
	s, delay, openCount := &q.saturation, q.getDelay(now), q.usedCount+q.waiting.Len()
	if delay <= TargetDelay || delay-socketDelay <= burstDuration {
		return false
	}
	if now.Sub(s.markTime) >= TargetDelay {
		s.markTime, s.markedCount = now, openCount
	}
	grantCount := q.grantCount - q.waiting.Front().Value.(*Slot).precedingGrantCount
	drainTime := delay * time.Duration(q.waiting.Len()) / time.Duration(grantCount+1)
	return drainTime > maxServerWait && openCount > s.markedCount+max(s.markedCount/4, minSlotCount)
}

// refuseWaiting empties the queue. HTTP clients open a connection for each request that has no response, which costs more than a refusal.
func (q *slotQueue) refuseWaiting() {
	for q.waiting.Len() > 0 {
		refused := q.waiting.Remove(q.waiting.Front()).(*Slot)
		refused.state = slotReleased
		close(refused.granted)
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

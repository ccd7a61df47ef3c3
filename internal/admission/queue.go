package admission

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// A queue sheds from an overflow until it has refused nothing for sheddingDuration.
	sheddingDuration = time.Second
	// A shedding queue accepts a delay of the time since its overflow divided by recoveryDivisor, and at least TargetDelay.
	// A fixed delay would forever refuse a closed loop that is wider than the slots, once a stall had started the shedding.
	recoveryDivisor = 32
	// The callers' own timeouts are an overflow once minTimeoutCount have expired within sheddingDuration.
	minTimeoutCount = 16
)

// slotQueue holds the slots of one class and serves its queue in arrival order. The queue absorbs any burst that
// drains within maxWait. After an overflow it is short, and refuses the excess on arrival.
type slotQueue struct {
	classPolicy
	errOverloaded error
	// ordersBySize serves the smallest request first, the newest of equal ones, and never sheds: each one may wait for maxWait.
	ordersBySize bool

	mutex                sync.Mutex
	slotCount, usedCount int
	// waiting holds *Slot, the oldest first. It is empty while a slot is free.
	waiting list.List
	// overflowTime is when a request last exceeded maxWait, maxQueueLength or many the timeouts of their callers.
	overflowTime, refusalTime time.Time
	// timeoutCount callers have given up at the head of the queue since timeoutWindowStart.
	timeoutCount       int
	timeoutWindowStart time.Time
	// releaseCount is the number of slots that have been released.
	releaseCount int
	// followsSocketDelay selects the rules of saturation.go.
	followsSocketDelay bool
	saturation         saturationState
	// getQueueingDelay, if set, selects the limit of congestion.go.
	getQueueingDelay func() time.Duration
}

type slotState int

const (
	slotWaiting slotState = iota
	slotHeld
	slotReleased
)

// Slot is the admission of one request. It is safe for concurrent use. That of a class without a limit is nil.
type Slot struct {
	queue *slotQueue
	// The other fields are guarded by the mutex of queue.
	state slotState
	// startTime is that of the wait, and then that of the admission.
	startTime time.Time
	// arrivalTime is zero unless the request has waited. socketDelay precedes it.
	arrivalTime time.Time
	socketDelay time.Duration
	element     *list.Element
	// granted is closed when the request leaves the queue, with a slot or refused.
	granted chan struct{}
	// size is zero unless the queue ordersBySize.
	size int
}

func (q *slotQueue) configure(policy classPolicy) {
	q.classPolicy, q.slotCount = policy, policy.minSlots
	q.errOverloaded = errcode.Overloaded.Errorf("the process is overloaded: the %s queue exceeds its delay limit", policy.name)
}

func (q *slotQueue) isFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.maxSlots > 0 && q.usedCount >= q.slotCount
}

func (q *slotQueue) acquireSlot(ctx context.Context, queueDelay time.Duration, size int) (*Slot, error) {
	if q.maxWait > 0 && queueDelay > q.maxWait {
		return nil, q.errOverloaded
	}
	if q.maxSlots == 0 {
		return nil, nil
	}
	slot, err := q.addRequest(queueDelay, size)
	if err != nil || slot.granted == nil {
		return slot, err
	}
	timeout, isExpiring := q.maxWait-queueDelay, false
	if q.followsSocketDelay {
		return q.waitForCPU(ctx, slot)
	}
	if deadline := wait.GetStartDeadline(ctx); !deadline.IsZero() && time.Until(deadline) < timeout {
		timeout, isExpiring = time.Until(deadline), true
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-slot.granted:
	case <-timer.C:
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if slot.state == slotHeld {
		return slot, nil
	}
	// Callers whose timeout is below maxWait give up at the head of the queue. Other cancellations are rarely there.
	if now := time.Now(); ctx.Err() == nil && !isExpiring || slot.element == q.waiting.Front() && q.getDelay(now) > TargetDelay && q.countTimeout(now) >= minTimeoutCount {
		q.startShedding(now)
	}
	q.waiting.Remove(slot.element)
	return nil, cmp.Or(ctx.Err(), q.errOverloaded)
}

// countTimeout records the timeout of a caller, and returns the number of recent ones.
func (q *slotQueue) countTimeout(now time.Time) int {
	if now.Sub(q.timeoutWindowStart) > sheddingDuration {
		q.timeoutWindowStart, q.timeoutCount = now, 0
	}
	q.timeoutCount++
	return q.timeoutCount
}

// addRequest returns a held slot, or a waiting one whose channel granted is set.
func (q *slotQueue) addRequest(socketDelay time.Duration, size int) (*Slot, error) {
	now := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.followsSocketDelay {
		q.recordArrival(socketDelay, now)
	}
	if q.waiting.Len() >= maxQueueLength && !q.followsSocketDelay {
		q.startShedding(now)
	}
	if q.mustRefuse(now) {
		q.prolongShedding(now)
		return nil, q.errOverloaded
	}
	if q.usedCount < q.slotCount {
		q.usedCount++
		return &Slot{queue: q, state: slotHeld, startTime: now}, nil
	}
	slot := &Slot{queue: q, startTime: now, arrivalTime: now, socketDelay: socketDelay, granted: make(chan struct{}), size: size}
	slot.element = q.waiting.PushBack(slot)
	return slot, nil
}

func (q *slotQueue) startShedding(now time.Time) {
	if q.overflowTime, q.refusalTime = now, now; q.followsSocketDelay {
		q.refuseWaiting()
	}
}

func (q *slotQueue) prolongShedding(now time.Time) {
	if q.isShedding(now) {
		q.refusalTime = now
	}
}

func (q *slotQueue) isShedding(now time.Time) bool {
	return !q.ordersBySize && now.Sub(q.refusalTime) < sheddingDuration
}

// mustRefuse reports whether the queue is too long for another request.
func (q *slotQueue) mustRefuse(now time.Time) bool {
	switch {
	case q.waiting.Len() >= maxQueueLength:
		return true
	case !q.isShedding(now):
		return false
	case q.followsSocketDelay:
		return q.mustShedRead(now)
	}
	return q.getDelay(now) > max(now.Sub(q.overflowTime)/recoveryDivisor, TargetDelay)
}

// getDelay returns the time for which the oldest waiting request has waited.
func (q *slotQueue) getDelay(now time.Time) time.Duration {
	if q.waiting.Len() == 0 {
		return 0
	}
	return now.Sub(q.waiting.Front().Value.(*Slot).startTime)
}

// freeSlot removes a slot from the class after a slow request, and adds one after a fast one if others wait. The number
// thus settles where the median time in a slot is TargetDelay, which a slow minority cannot move.
func (q *slotQueue) freeSlot(held *Slot) {
	if q.followsSocketDelay {
		q.adaptToSaturation(time.Now())
	} else if time.Since(held.startTime) >= TargetDelay {
		q.slotCount = max(q.slotCount-1, q.minSlots)
	} else if q.waiting.Len() > 0 {
		q.slotCount = min(q.slotCount+1, q.maxSlots)
	}
	if q.getQueueingDelay != nil {
		q.adaptToCongestion()
	}
	q.usedCount--
	q.releaseCount++
	q.grantSlots()
}

func (q *slotQueue) grantSlots() {
	for ; q.usedCount < q.slotCount && q.waiting.Len() > 0; q.usedCount++ {
		element := q.waiting.Front()
		if q.ordersBySize {
			element = q.findSmallest()
		}
		next := q.waiting.Remove(element).(*Slot)
		next.state, next.startTime = slotHeld, time.Now()
		close(next.granted)
	}
}

// Release ends the request. Further calls do nothing.
func (s *Slot) Release() {
	if s == nil {
		return
	}
	q := s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if s.state == slotHeld {
		q.freeSlot(s)
	}
	s.state = slotReleased
}

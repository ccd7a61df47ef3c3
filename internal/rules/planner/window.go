package planner

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// SampleDivisor is the inverse weight of one sample in an average.
	SampleDivisor = 8
	// HalfLife is that of an average without samples, and the time for which a Window remembers an error reply.
	// It lets a peer that callers avoid get calls again.
	HalfLife = 2 * time.Second
	// The delay limit of a Window is between these bounds. The upper one leaves a read half of its time for the reply.
	minDelayLimit = 100 * time.Millisecond
	maxDelayLimit = ReadTimeout / 2
	// The limit settles where 1 call in successesPerAbandonment is abandoned.
	successesPerAbandonment = 16
	// maxQueueLength admits the highest --concurrency of the commands.
	maxQueueLength = 1024
)

// Class separates the calls to one peer whose delays differ by nature, or which wait for each other.
type Class uint8

const (
	// UnlimitedCall has no Window. Polls, probes and lookups must not wait behind reads.
	UnlimitedCall Class = iota
	// DirectCall reads a record or a range from the peer's disk.
	DirectCall
	// CoordinatorCall makes the peer send DirectCalls.
	CoordinatorCall
	// LongCall is expected to take long on an idle peer: its photo is very large or must come from another
	// server's log, or its volume seems to lack a quorum.
	LongCall
	// ClassCount is the number of classes.
	ClassCount
)

// DecayValue moves value toward limit, halfway for each period of its age.
func DecayValue(value, limit float64, age, period time.Duration) float64 {
	if value == limit {
		return value
	}
	return limit + (value-limit)*math.Exp2(-float64(age)/float64(period))
}

// Delay estimates the time from a request to the start of its reply. Its times are positive, and on any one clock.
type Delay struct {
	average, sampleTime time.Duration
	// waitTime is the time since which requests have had no reply, or zero.
	waitTime time.Duration
}

// RecordRequest starts a wait, unless one has started.
func (d *Delay) RecordRequest(now time.Duration) { d.waitTime = cmp.Or(d.waitTime, now) }

// RecordSample ends the wait.
func (d *Delay) RecordSample(sample, now time.Duration) {
	average := d.GetAverage(now)
	d.average, d.sampleTime, d.waitTime = average+(sample-average)/SampleDivisor, now, 0
}

// EndWait is called when no request is left. A wait becomes a sample.
func (d *Delay) EndWait(now time.Duration) {
	if d.waitTime != 0 {
		d.RecordSample(now-d.waitTime, now)
	}
}

// LimitWait shortens the current wait to at most limit.
func (d *Delay) LimitWait(limit, now time.Duration) {
	if d.waitTime != 0 {
		d.waitTime = max(d.waitTime, now-limit)
	}
}

// GetAverage returns the decayed average of the samples.
func (d *Delay) GetAverage(now time.Duration) time.Duration {
	return time.Duration(DecayValue(float64(d.average), 0, now-d.sampleTime, HalfLife))
}

// GetCurrent returns the average, or the current wait if that is longer.
func (d *Delay) GetCurrent(now time.Duration) time.Duration {
	return max(d.GetAverage(now), now-cmp.Or(d.waitTime, now))
}

// Window is the concurrency limit of one destination, which is a peer and a Class, and the queue in front of it.
// Excess calls wait here, where they delay no poll, and where they cost the peer nothing if they expire.
//
// The calls in flight times their queueing delay stay below the delay limit. With n callers and a service time s, the
// peer's queue thus settles at sqrt(n * s * limit).
//
// The oldest call starts next, unless the queue cannot drain within the limit. Some calls must then fail, and the newest one starts,
// so that a backlog delays no later call. Calls are shed at twice the limit, which falls while callers abandon calls.
// They thus get a reply or a refusal before their own timeout.
//
// The zero value is an idle window. It is not safe for concurrent use. Its times are those of Delay.
type Window[Waiter comparable] struct {
	Delay
	// leastDelay is the shortest of all replies, which is distance and not queueing. It is valid if hasReply is set.
	leastDelay time.Duration
	hasReply   bool
	// The queueing delay counts as at least returnDelay at returnTime, and then as half of that after each StallTimeout.
	returnDelay, returnTime time.Duration
	// isAverageAssumed is set from a return until the first reply, whose delay then replaces the average.
	isAverageAssumed bool
	// Calls from before outageEndTime are the backlog of the last unresponsive period that was longer than the delay limit.
	outageEndTime time.Duration
	// limitReduction is maxDelayLimit minus the delay limit.
	limitReduction time.Duration
	// Of the slotCount calls in flight, unansweredCount have no reply yet.
	slotCount, unansweredCount int
	// queue is in order of arrival.
	queue []queuedCall[Waiter]
	// refusalTime and failureTime are those of the last such outcome, and lossTime that of the last cancellation since a reply, or zero.
	refusalTime, failureTime, lossTime time.Duration
}

type queuedCall[Waiter comparable] struct {
	waiter      Waiter
	arrivalTime time.Duration
}

// Slot is a call that a Window has admitted.
type Slot struct {
	arrivalTime, startTime time.Duration
	isAnswered             bool
}

// WindowState is what a Window knows of its destination.
type WindowState struct {
	// Wait is the expected time from the arrival of a call to its reply.
	Wait time.Duration
	// IsBusy is set while calls wait for a reply. Without them, only a new call can show that Wait still holds.
	IsBusy bool
	// IsFull is set while calls wait for a slot, unless the reads of an outage may still be open.
	IsFull bool
	// HasRefused is set for StallTimeout after an overload, and HasFailed for HalfLife after that outcome.
	HasRefused, HasFailed bool
	// HasLost is set for HalfLife after a call has lost against another attempt, or until a reply.
	HasLost bool
	// IsCongested is set if calls are refused, or queue for half of the delay limit. IsQueueing is also set if they queue for
	// longer than the distance and the least limit take.
	IsCongested, IsQueueing bool
}

// GetState returns the state as of now.
func (w *Window[Waiter]) GetState(now time.Duration) WindowState {
	wait := w.GetCurrent(now) + w.getQueueTime(now)
	state := WindowState{Wait: wait, IsBusy: w.unansweredCount > 0, IsFull: len(w.queue) > 0 && !w.isAfterOutage(now)}
	isRecent := func(eventTime, period time.Duration) bool { return eventTime != 0 && now-eventTime < period }
	state.HasRefused, state.HasFailed, state.HasLost = isRecent(w.refusalTime, StallTimeout), isRecent(w.failureTime, HalfLife), isRecent(w.lossTime, HalfLife)
	state.IsCongested = state.HasRefused || wait-w.leastDelay > w.getDelayLimit()/2
	state.IsQueueing = state.IsCongested || wait-w.leastDelay > w.leastDelay+minDelayLimit
	return state
}

// isAfterOutage reports whether the reads of an outage may still be open.
func (w *Window[Waiter]) isAfterOutage(now time.Duration) bool {
	return w.outageEndTime != 0 && now-w.outageEndTime < ReadTimeout
}

// countBacklog returns the number of waiting calls from an outage. They precede the others in the queue.
func (w *Window[Waiter]) countBacklog() int {
	return sort.Search(len(w.queue), func(index int) bool { return w.queue[index].arrivalTime >= w.outageEndTime })
}

// getQueueTime returns the time in which the queue would drain. A slot that has just become free counts as used.
func (w *Window[Waiter]) getQueueTime(now time.Duration) time.Duration {
	if len(w.queue) == 0 {
		return 0
	}
	return w.GetCurrent(now) * time.Duration(len(w.queue)) / time.Duration(w.slotCount+1)
}

func (w *Window[Waiter]) getDelayLimit() time.Duration { return maxDelayLimit - w.limitReduction }

func (w *Window[Waiter]) hasFreeSlot(limit, now time.Duration) bool {
	if w.slotCount == 0 {
		return true
	}
	returnDelay := time.Duration(DecayValue(float64(w.returnDelay), 0, now-w.returnTime, StallTimeout))
	return time.Duration(w.slotCount)*max(w.GetCurrent(now)-w.leastDelay, returnDelay) < limit
}

func (w *Window[Waiter]) startCall(arrivalTime, now time.Duration) Slot {
	w.slotCount++
	w.unansweredCount++
	w.RecordRequest(now)
	return Slot{arrivalTime: arrivalTime, startTime: now}
}

// TryAcquire admits a call that need not wait.
func (w *Window[Waiter]) TryAcquire(now time.Duration) (slot Slot, isAdmitted bool) {
	if len(w.queue) > 0 || !w.hasFreeSlot(w.getDelayLimit(), now) {
		return slot, false
	}
	return w.startCall(now, now), true
}

// Enqueue adds a call whose reply is needed within remainingTime. It counts as old as a read with that time left.
func (w *Window[Waiter]) Enqueue(waiter Waiter, remainingTime, now time.Duration) {
	added := queuedCall[Waiter]{waiter, now - max(ReadTimeout-remainingTime, 0)}
	index := sort.Search(len(w.queue), func(index int) bool { return w.queue[index].arrivalTime > added.arrivalTime })
	w.queue = slices.Insert(w.queue, index, added)
}

func (w *Window[Waiter]) removeCall(index int) queuedCall[Waiter] {
	removed := w.queue[index]
	if index == 0 {
		w.queue[0], w.queue = queuedCall[Waiter]{}, w.queue[1:]
	} else {
		w.queue = slices.Delete(w.queue, index, index+1)
	}
	return removed
}

// Dequeue removes a waiting call that has ended without a slot. It returns false if the call has left the queue before.
func (w *Window[Waiter]) Dequeue(waiter Waiter, outcome Outcome, now time.Duration) (wasQueued bool) {
	index := slices.IndexFunc(w.queue, func(queued queuedCall[Waiter]) bool { return queued.waiter == waiter })
	if index >= 0 {
		w.recordOutcome(Slot{arrivalTime: w.removeCall(index).arrivalTime, startTime: now}, outcome, now)
	}
	return index >= 0
}

// TakeNext removes a waiting call that is admitted or shed now. The caller repeats it after every other event.
func (w *Window[Waiter]) TakeNext(now time.Duration) (waiter Waiter, slot Slot, isAdmitted, found bool) {
	limit, backlogCount, index := w.getDelayLimit(), w.countBacklog(), len(w.queue)-1
	switch {
	case len(w.queue) == 0:
		return waiter, slot, false, false
	case len(w.queue) > maxQueueLength || now-w.queue[0].arrivalTime > 2*limit:
		w.refusalTime = now
		return w.removeCall(0).waiter, slot, false, true
	case backlogCount == len(w.queue):
		// The backlog of an outage must build no queue at the peer, which other callers share. Its newest call is the most promising.
		limit = minDelayLimit
	case w.isAfterOutage(now):
		// The window is still opening, so the queue drains sooner than it seems to. Of several callers, the one that has waited longest gets the most slots.
		index, limit = backlogCount, limit+2*(now-w.queue[backlogCount].arrivalTime)
	case w.getQueueTime(now) <= limit:
		index = backlogCount
	}
	if !w.hasFreeSlot(limit, now) {
		return waiter, slot, false, false
	}
	next := w.removeCall(index)
	return next.waiter, w.startCall(next.arrivalTime, now), true, true
}

// RecordReply is called when the successful reply to slot starts. It returns the delay.
func (w *Window[Waiter]) RecordReply(slot *Slot, now time.Duration) time.Duration {
	delay := now - slot.startTime
	if slot.isAnswered {
		return delay // The transport has repeated the call on another connection.
	}
	if !w.hasReply || delay < w.leastDelay {
		w.leastDelay, w.hasReply = delay, true
	}
	if w.isAverageAssumed && slot.startTime >= w.returnTime {
		w.average, w.sampleTime, w.isAverageAssumed = delay, now, false
	}
	w.lossTime = 0
	w.endWait(slot, delay, now)
	return delay
}

func (w *Window[Waiter]) endWait(slot *Slot, sample, now time.Duration) {
	slot.isAnswered = true
	w.RecordSample(sample, now)
	if w.unansweredCount--; w.unansweredCount > 0 {
		w.RecordRequest(now)
	}
}

// Release ends the call of slot.
func (w *Window[Waiter]) Release(slot Slot, outcome Outcome, now time.Duration) {
	w.slotCount--
	switch {
	case slot.isAnswered:
	case outcome == Succeeded:
		w.RecordReply(&slot, now)
	case outcome == Canceled || outcome == Abandoned:
		// The wait of the other calls continues. Callers avoid a peer that has lost, so its average takes the whole sample.
		w.average, w.sampleTime = max(w.GetAverage(now), now-slot.startTime), now
		if w.unansweredCount--; w.unansweredCount == 0 {
			w.waitTime = 0
		}
		if outcome == Canceled {
			w.lossTime = now
		}
	case outcome == Refused:
		w.endWait(&slot, max(now-slot.startTime, w.GetAverage(now)), now)
	default:
		// The time of another error says nothing of the load.
		w.endWait(&slot, w.GetAverage(now), now)
	}
	w.recordOutcome(slot, outcome, now)
}

func (w *Window[Waiter]) recordOutcome(slot Slot, outcome Outcome, now time.Duration) {
	limit := w.getDelayLimit()
	switch {
	case outcome == Succeeded:
		limit += limit / (SampleDivisor * successesPerAbandonment)
	case outcome.IsOverload():
		w.refusalTime = now
	case outcome == Failed:
		w.failureTime = now
	case outcome == Abandoned && now-slot.arrivalTime > minDelayLimit:
		// The caller's timeout is unknown, but the limit is too long for it.
		limit -= limit / SampleDivisor
	}
	w.limitReduction = maxDelayLimit - min(max(limit, minDelayLimit), maxDelayLimit)
}

// RecordReturn is called when an unresponsive peer replies again. Calls from before may be in TCP's retransmission backoff, and no
// longer describe it. Its first replies are fast, and would admit the whole backlog, so the window opens as from returnDelay.
func (w *Window[Waiter]) RecordReturn(outageDuration, returnDelay, now time.Duration) {
	if outageDuration > maxDelayLimit {
		// The first reply has waited behind the peer's own backlog, so the latest calls have arrived after the outage.
		w.outageEndTime = now - returnDelay
	}
	w.LimitWait(returnDelay, now)
	w.average, w.sampleTime, w.returnDelay, w.returnTime = returnDelay, now, returnDelay, now
	w.isAverageAssumed = true
	w.limitReduction, w.refusalTime, w.failureTime, w.lossTime = 0, 0, 0, 0
}

// GetQueueTimeout returns the time for which a call may wait in the queue, if its caller needs the reply within remainingTime.
func GetQueueTimeout(remainingTime time.Duration) time.Duration {
	return remainingTime - min(remainingTime, maxDelayLimit)/2
}

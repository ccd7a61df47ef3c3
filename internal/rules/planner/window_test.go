package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// windowScript drives a window on a clock of its own.
type windowScript struct {
	Window[int]
	now time.Duration
}

// newWindowScript returns a window whose peer has once replied after leastDelay, and lately after delay.
func newWindowScript(leastDelay, delay time.Duration) *windowScript {
	s := &windowScript{now: time.Hour}
	s.runCall(leastDelay, Succeeded)
	for range 200 {
		s.RecordSample(delay, s.now)
	}
	return s
}

func (s *windowScript) runCall(duration time.Duration, outcome Outcome) {
	slot := s.startCall(s.now, s.now)
	s.now += duration
	s.Release(slot, outcome, s.now)
}

func (s *windowScript) fillWindow() (slots []Slot) {
	for slot, isAdmitted := s.TryAcquire(s.now); isAdmitted; slot, isAdmitted = s.TryAcquire(s.now) {
		slots = append(slots, slot)
	}
	return slots
}

func TestWindowFollowsTheQueueingDelayAndNotTheDistance(t *testing.T) {
	require.Len(t, newWindowScript(0, 400*time.Millisecond).fillWindow(), 3)
	require.InDelta(t, 100, len(newWindowScript(0, 10*time.Millisecond).fillWindow()), 1)
	require.InDelta(t, 100, len(newWindowScript(390*time.Millisecond, 400*time.Millisecond).fillWindow()), 1)
	require.Len(t, newWindowScript(0, time.Minute).fillWindow(), 1)
}

func TestPausedPeerGetsFewCallsAndRecoversItsWindow(t *testing.T) {
	s := newWindowScript(0, 0)
	var slots []Slot
	for range 3000 {
		if slot, isAdmitted := s.TryAcquire(s.now); isAdmitted {
			slots = append(slots, slot)
		}
		s.now += time.Millisecond
	}
	require.Len(t, slots, 32, "the square root of the calls per maxDelayLimit")
	require.Equal(t, 3*time.Second, s.GetState(s.now).Wait)
	for _, slot := range slots {
		s.Release(slot, Succeeded, s.now)
	}
	for range 50 {
		s.runCall(time.Millisecond, Succeeded)
	}
	require.Greater(t, len(s.fillWindow()), 100)
}

func TestFastErrorsAndCancellationsDoNotLowerTheDelay(t *testing.T) {
	s := newWindowScript(0, time.Second)
	for _, outcome := range []Outcome{Refused, Failed, Canceled} {
		s.runCall(0, outcome)
	}
	require.InEpsilon(t, time.Second, s.GetState(s.now).Wait, 0.001)
}

func TestQueueServesTheOldestCallUnlessItCannotDrainInTime(t *testing.T) {
	s := newWindowScript(0, 300*time.Millisecond)
	for _, ageMilliseconds := range []int{100, 1200, 900, 2100, 1400, 0} {
		s.Enqueue(ageMilliseconds, ReadTimeout-time.Duration(ageMilliseconds)*time.Millisecond, s.now)
	}
	var admitted, shed []int
	for waiter, slot, isAdmitted, found := s.TakeNext(s.now); found; waiter, slot, isAdmitted, found = s.TakeNext(s.now) {
		if !isAdmitted {
			shed = append(shed, waiter)
			continue
		}
		admitted = append(admitted, waiter)
		s.Release(slot, Failed, s.now)
	}
	require.Equal(t, []int{0, 100, 1400, 1200, 900}, admitted)
	require.Equal(t, []int{2100}, shed)
	require.True(t, s.GetState(s.now).HasRefused)
}

func TestFullQueueShedsItsOldestCall(t *testing.T) {
	s := newWindowScript(0, time.Minute)
	s.fillWindow()
	for index := range maxQueueLength + 1 {
		_, _, _, found := s.TakeNext(s.now)
		require.False(t, found)
		s.Enqueue(index, ReadTimeout, s.now)
	}
	waiter, _, isAdmitted, found := s.TakeNext(s.now)
	require.True(t, found && !isAdmitted)
	require.Zero(t, waiter)
	require.False(t, s.Dequeue(0, Shed, s.now))
	require.True(t, s.Dequeue(1, Shed, s.now))
}

func TestOnlyFrequentSlowAbandonmentsLowerTheDelayLimit(t *testing.T) {
	getLimit := func(successCount int, duration time.Duration, outcome Outcome) time.Duration {
		s := newWindowScript(0, 0)
		for range 100 {
			s.runCall(duration, outcome)
			for range successCount {
				s.runCall(0, Succeeded)
			}
		}
		return s.getDelayLimit()
	}
	require.Equal(t, minDelayLimit, getLimit(0, StallTimeout, Abandoned))
	require.Equal(t, maxDelayLimit, getLimit(2*successesPerAbandonment, StallTimeout, Abandoned))
	require.Equal(t, maxDelayLimit, getLimit(0, minDelayLimit, Abandoned))
	require.Equal(t, maxDelayLimit, getLimit(0, StallTimeout, Canceled))
}

func TestFirstReplyAfterAReturnReplacesTheAssumedDelay(t *testing.T) {
	s := newWindowScript(0, time.Second)
	s.RecordReturn(time.Second, 200*time.Millisecond, s.now)
	s.runCall(time.Millisecond, Succeeded)
	require.Equal(t, time.Millisecond, s.GetState(s.now).Wait)
	require.Len(t, s.fillWindow(), 6, "the window still opens as from returnDelay")
}

func TestBacklogOfAnOutageFollowsLaterCallsAndBuildsNoQueueAtThePeer(t *testing.T) {
	const returnDelay, backlogWaiter, recentWaiter, laterWaiter = 200 * time.Millisecond, 0, 1, 2
	s := newWindowScript(0, time.Millisecond)
	s.RecordReturn(ReadTimeout, returnDelay, s.now)
	for range 100 {
		s.Enqueue(backlogWaiter, ReadTimeout/2, s.now)
	}
	s.Enqueue(recentWaiter, ReadTimeout-returnDelay/2, s.now)
	s.Enqueue(laterWaiter, ReadTimeout, s.now)
	var admitted []int
	for waiter, _, _, found := s.TakeNext(s.now); found; waiter, _, _, found = s.TakeNext(s.now) {
		admitted = append(admitted, waiter)
	}
	require.Equal(t, []int{recentWaiter, laterWaiter}, admitted)
	require.False(t, s.GetState(s.now).IsFull, "the backlog must not make CheckBacklog refuse later reads")
}

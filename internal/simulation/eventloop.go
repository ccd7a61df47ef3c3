package simulation

import (
	"math/rand/v2"
	"time"
)

const (
	// maxResumeJitter reorders the events that wait for the end of a pause.
	maxResumeJitter = 200 * time.Microsecond
	// maxEventCount ends a run whose messages multiply while its clock hardly advances.
	maxEventCount = 3_000_000
	horizonStep   = 50 * time.Millisecond
)

type event struct {
	time     time.Duration
	sequence uint64
	// process delays the event while it is paused, and discards it once it has stopped.
	process *process
	// isCanceled may be nil.
	isCanceled *bool
	run        func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

func (e *event) isObsolete() bool { return e.isCanceled != nil && *e.isCanceled }

// eventHeap is a binary heap. container/heap would allocate each event.
type eventHeap []event

func (h *eventHeap) pushEvent(added event) {
	*h = append(*h, added)
	events, index := *h, len(*h)-1
	for ; index > 0 && added.isBefore(&events[(index-1)/2]); index = (index - 1) / 2 {
		events[index] = events[(index-1)/2]
	}
	events[index] = added
}

func (h *eventHeap) popEvent() event {
	events, lastIndex := *h, len(*h)-1
	first, index := events[0], 0
	for child := 1; child < lastIndex; index, child = child, 2*child+1 {
		if child+1 < lastIndex && events[child+1].isBefore(&events[child]) {
			child++
		}
		if events[lastIndex].isBefore(&events[child]) {
			break
		}
		events[index] = events[child]
	}
	events[index], *h = events[lastIndex], events[:lastIndex]
	return first
}

type eventLoop struct {
	random *rand.Rand
	// now is the true time, which no simulated process can read.
	now time.Duration
	// Only the events before horizon are ordered, because most later ones are timeouts that get canceled.
	horizon     time.Duration
	nearEvents  eventHeap
	laterEvents []event
	eventCount  uint64
	isFinished  bool

	tasks       []*task
	currentTask *task
}

// schedule calls run in p after a delay of true time.
func (p *process) schedule(delay time.Duration, run func()) { p.scheduleUnless(nil, delay, run) }

func (p *process) scheduleUnless(isCanceled *bool, delay time.Duration, run func()) {
	p.eventCount++
	p.enqueueEvent(event{p.now + delay, p.eventCount, p, isCanceled, run})
}

func (l *eventLoop) enqueueEvent(added event) {
	if added.time < l.horizon {
		l.nearEvents.pushEvent(added)
	} else {
		l.laterEvents = append(l.laterEvents, added)
	}
}

func (l *eventLoop) takeNextEvent() event {
	for len(l.nearEvents) == 0 {
		pending := l.laterEvents
		l.horizon, l.laterEvents = l.horizon+horizonStep, pending[:0]
		for index := range pending {
			if !pending[index].isObsolete() {
				l.enqueueEvent(pending[index])
			}
		}
	}
	return l.nearEvents.popEvent()
}

// dispatch calls run in p as soon as p can run, and then checks the promises.
func (p *process) dispatch(run func()) {
	switch {
	case p.isStopped:
	case p.isPaused():
		p.schedule(p.resumeTime-p.now+time.Duration(p.random.Int64N(int64(maxResumeJitter))), run)
	default:
		run()
		p.checkPromises(p)
	}
}

func (s *simulation) runEvents() {
	for !s.isFinished {
		if next := s.takeNextEvent(); !next.isObsolete() {
			s.now = next.time
			next.process.dispatch(next.run)
		}
		if s.eventCount > maxEventCount {
			s.reportViolation(NoRecovery, "the run has not ended after %d events", maxEventCount)
		}
	}
	for _, unfinished := range s.tasks {
		unfinished.cancel()
	}
}

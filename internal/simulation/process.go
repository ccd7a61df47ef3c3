package simulation

import (
	"iter"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	// maxClockDrift bounds the error in the rate of a monotonic clock.
	maxClockDrift = 0.05
	// maxClockSkew bounds the error of a wall clock that counts as correct.
	maxClockSkew = 50 * time.Millisecond
)

var startWallTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// machine has a network address and two clocks.
type machine struct {
	address         int
	clockRate       float64
	wallClockOffset time.Duration
	// wallClockError is the part of the offset that a fault has caused.
	wallClockError time.Duration
}

func (s *simulation) newMachine(address int) *machine {
	return &machine{
		address:         address,
		clockRate:       1 + drawElement(s, -maxClockDrift, 0, maxClockDrift),
		wallClockOffset: drawElement(s, -maxClockSkew, 0, maxClockSkew),
	}
}

// process is one run of a program on a machine.
type process struct {
	*simulation
	machine    *machine
	startTime  time.Duration
	resumeTime time.Duration
	// frozenDuration is the true time that the monotonic clock has missed, up to resumeTime.
	frozenDuration time.Duration
	isStopped      bool
	// addressBook is nil unless the process is a server.
	addressBook *clustermap.Map
	// checkState, if set, checks the process after each of its events.
	checkState func()
}

func (s *simulation) newProcess(m *machine) *process {
	return &process{simulation: s, machine: m, startTime: s.now}
}

func (p *process) isPaused() bool { return p.now < p.resumeTime }

func (p *process) readClock() time.Duration {
	return time.Duration(float64(p.now-p.startTime-p.frozenDuration) * p.machine.clockRate)
}

func (p *process) readWallClock() int64 {
	return startWallTime.UnixNano() + int64(p.now+p.machine.wallClockOffset+p.machine.wallClockError)
}

// task is a coroutine. It stands for a goroutine of the runtime, and runs only when an event resumes it.
type task struct {
	next   func() (struct{}, bool)
	yield  func(struct{}) bool
	cancel func()
}

// taskCanceled is the panic value that unwinds a suspended task at the end of a run.
type taskCanceled struct{}

func (p *process) startTask(body func()) {
	p.schedule(0, func() {
		started := &task{}
		started.next, started.cancel = iter.Pull(func(yield func(struct{}) bool) {
			defer func() {
				if value := recover(); value != nil && value != (taskCanceled{}) {
					panic(value)
				}
			}()
			started.yield = yield
			body()
		})
		p.tasks = append(p.tasks, started)
		p.resumeTask(started)
	})
}

func (l *eventLoop) resumeTask(resumed *task) {
	l.currentTask = resumed
	resumed.next()
}

func (l *eventLoop) suspendTask() {
	if !l.currentTask.yield(struct{}{}) {
		panic(taskCanceled{})
	}
}

// signal wakes the tasks that wait for it. It does not remember a notification.
type signal struct{ waiters []*waiter }

type waiter struct {
	process  *process
	task     *task
	hasEnded bool
}

func (w *waiter) endWait() {
	if !w.hasEnded {
		w.hasEnded = true
		w.process.resumeTask(w.task)
	}
}

func (s *signal) notifyAll() {
	for _, w := range s.waiters {
		if !w.hasEnded {
			w.process.schedule(0, w.endWait)
		}
	}
	s.waiters = s.waiters[:0]
}

// convertDuration returns the true time after which p's clock has advanced by duration.
func (p *process) convertDuration(duration time.Duration) time.Duration {
	return time.Duration(float64(duration)/p.machine.clockRate) + time.Microsecond
}

// waitForSignal suspends the current task until wakeup is notified, or for timeout on p's clock.
func (p *process) waitForSignal(wakeup *signal, timeout time.Duration) {
	w := &waiter{process: p, task: p.currentTask}
	wakeup.waiters = append(wakeup.waiters, w)
	p.scheduleUnless(&w.hasEnded, p.convertDuration(timeout), w.endWait)
	p.suspendTask()
}

func (p *process) sleep(duration time.Duration) { p.waitForSignal(&signal{}, duration) }

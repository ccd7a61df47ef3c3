package ioscheduler

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// The number of operations in the device adapts between minDepth and maxDepth, so that their mean duration
	// is targetDuration. The others wait in the scheduler, where they can be reordered and cancelled.
	minDepth, maxDepth = 4, 64
	targetDuration     = 25 * time.Millisecond
	// maxIdleWaitReadCount bounds the wait of a job for an idle device, in durations of a read.
	maxIdleWaitReadCount = 10
	// queueTimeout is the longest wait. A client's read is then refused, and any other operation starts.
	queueTimeout = 500 * time.Millisecond
	// LateReadDuration is a time within which a disk that is only busy completes or refuses a client's small read.
	LateReadDuration = queueTimeout + 4*targetDuration
)

var (
	errOverloaded = errcode.Overloaded.Errorf("the server is overloaded: a read has waited %s for its disk", queueTimeout)
	// ErrStalled is the refusal of a client's read by a disk that makes no progress.
	ErrStalled = errcode.Unavailable.Errorf("the disk has completed no operation for %s", queueTimeout)
)

// Scheduler admits the operations of one disk to the device. It delays nothing on a disk from which no client has
// read lately. Page cache hits do not pass it. It is safe for concurrent use.
type Scheduler struct {
	pacer *Pacer

	mutex sync.Mutex
	depth float64
	// runningCount includes runningOtherCount, the operations that are not clients' reads.
	runningCount, runningOtherCount int
	completionCount                 uint64
	sizer                           operationSizer
	// waiters is sorted by dueTime.
	waiters []*waiter
}

type waiter struct {
	ctx         context.Context
	class       Class
	arrivalTime time.Time
	dueTime     time.Time
	// started is closed when the waiter leaves the queue and counts as running.
	started chan struct{}
}

// New returns the scheduler of an idle disk.
func New() *Scheduler { return &Scheduler{pacer: newPacer(getDiskInterval), depth: minDepth} }

// SetSharePercent is that of Pacer.
func (s *Scheduler) SetSharePercent(percent int) { s.pacer.SetSharePercent(percent) }

// IsServingClients reports whether a client's read has used the device lately.
func (s *Scheduler) IsServingClients() bool { return s.pacer.hasForegroundWork() }

// Run calls operation, which blocks until the device has completed it and must not call Run. It returns an error
// instead if ctx has ended, or if a client's read has waited for queueTimeout: errcode.Overloaded from a busy
// disk, and errcode.Unavailable from a stalled one.
func (s *Scheduler) Run(ctx context.Context, class Class, operation func() error) error {
	switch {
	case class.isClientRead():
		arrivalTime := time.Now()
		s.pacer.extendForegroundWindow()
		defer func() { s.pacer.RecordForeground(max(time.Since(arrivalTime)-s.sizer.readDuration.getEstimate(), 0)) }()
	case class.IsJob() && s.IsServingClients():
		if err := s.pacer.waitForTurn(ctx, class); err != nil {
			return err
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if !s.IsServingClients() {
		return operation()
	}
	if err := s.waitForDevice(ctx, class); err != nil {
		return err
	}
	defer s.finishOperation(class, time.Now())
	return operation()
}

// waitForDevice counts the caller as running, unless it returns an error.
func (s *Scheduler) waitForDevice(ctx context.Context, class Class) error {
	queued := &waiter{ctx: ctx, class: class, arrivalTime: time.Now(), started: make(chan struct{})}
	// A rank postpones an operation by a bounded time, so no class can starve another.
	queued.dueTime = queued.arrivalTime.Add(time.Duration(class.getRank()) * targetDuration)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := sort.Search(len(s.waiters), func(index int) bool { return s.waiters[index].dueTime.After(queued.dueTime) })
	s.waiters = slices.Insert(s.waiters, index, queued)
	s.startWaiters()
	completionCount := s.completionCount

	s.mutex.Unlock()
	select {
	case <-queued.started:
	case <-ctx.Done():
	case <-time.After(queueTimeout):
	}
	s.mutex.Lock()

	if wait.IsClosed(queued.started) {
		return nil
	}
	s.waiters = slices.DeleteFunc(s.waiters, func(other *waiter) bool { return other == queued })
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case !class.isClientRead():
		s.addRunning(class, 1)
		return nil
	case s.completionCount == completionCount:
		return ErrStalled
	}
	return errOverloaded
}

// startWaiters keeps half of the depth for clients' reads, because a write can take much longer than a read.
func (s *Scheduler) startWaiters() {
	for index := 0; index < len(s.waiters) && s.runningCount < int(s.depth); {
		next := s.waiters[index]
		if next.ctx.Err() != nil || !next.class.isClientRead() && s.runningOtherCount >= int(s.depth)/2 || s.awaitsIdleDevice(next) {
			index++
			continue
		}
		s.waiters = slices.Delete(s.waiters, index, index+1)
		s.addRunning(next.class, 1)
		close(next.started)
	}
}

// awaitsIdleDevice reports whether queued is a job that still waits for a gap between the reads. A long operation then
// delays only the reads that arrive during it, and its duration is that of the device alone.
func (s *Scheduler) awaitsIdleDevice(queued *waiter) bool {
	return queued.class.IsJob() && s.runningCount > s.runningOtherCount && time.Since(queued.arrivalTime) < maxIdleWaitReadCount*s.sizer.readDuration.getEstimate()
}

func (s *Scheduler) addRunning(class Class, count int) {
	s.runningCount += count
	if !class.isClientRead() {
		s.runningOtherCount += count
	}
}

func (s *Scheduler) finishOperation(class Class, startTime time.Time) {
	duration := time.Since(startTime)
	if class.IsJob() {
		s.pacer.recordStep(class, min(duration, maxDiskStepCost))
	}
	headroom := 1 - float64(duration)/float64(targetDuration)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.completionCount++
	s.sizer.recordOperation(class, duration)
	s.addRunning(class, -1)
	// A short operation is evidence for a greater depth only if the depth is in use.
	if headroom < 0 || len(s.waiters) > 0 {
		s.depth = min(max(s.depth+headroom/s.depth, minDepth), maxDepth)
	}
	s.startWaiters()
}

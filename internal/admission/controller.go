// Package admission bounds the work and the memory of a server, and divides them between classes of work.
package admission

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// Class is a kind of work with its own share of the capacity and its own queue.
type Class int

// The classes before Seal are foreground work.
const (
	DirectRead Class = iota
	Reconstruction
	Upload
	// HTTPRead and HTTPWrite are requests that wait for other servers, or for another class on this one.
	HTTPRead
	HTTPWrite
	Seal
	// UrgentRepair restores data that has little redundancy left.
	UrgentRepair
	Repair
	Move
	Scrub
	classCount
)

const (
	defaultCapacityBytes = 2 << 30
	// minCost is charged for smaller requests, so that a share also bounds concurrency.
	minCost = 512 << 10
	// maxQueueLength is the number of requests of one class that may wait.
	maxQueueLength = 1024
	// burstQueueTimeout is the longest wait in a queue. A queue that has not been empty for that long
	// is absorbing sustained overload, not a burst, and new requests wait only overloadQueueTimeout.
	burstQueueTimeout    = 500 * time.Millisecond
	overloadQueueTimeout = 25 * time.Millisecond
)

var classPolicies = [classCount]struct {
	name         string
	sharePercent int64
}{
	DirectRead:     {"direct read", 20},
	Reconstruction: {"reconstruction", 6},
	Upload:         {"upload", 15},
	HTTPRead:       {"HTTP read", 12},
	HTTPWrite:      {"HTTP write", 8},
	Seal:           {"seal", 6},
	UrgentRepair:   {"urgent repair", 8},
	Repair:         {"repair", 8},
	Move:           {"move", 4},
	Scrub:          {"scrub", 2},
}

func (c Class) String() string { return classPolicies[c].name }

// Config configures a Controller. The zero value selects the defaults.
type Config struct {
	// CapacityBytes is the total cost of the requests that may run at once.
	CapacityBytes int64
}

// Controller admits requests. Classes never borrow from each other, so none can starve another.
type Controller struct {
	classes   [classCount]classState
	startTime time.Time
	// pacingEnd is the time after startTime until which background work is paced.
	pacingEnd atomic.Int64
	// repairEnd is the time after startTime until which moves yield to repairs.
	repairEnd atomic.Int64
}

type classState struct {
	share *semaphore.Weighted
	// maxCost is half of the share, so that a request of any size can run beside others.
	maxCost     int64
	queueLength atomic.Int64
	// queueStart is the time after Controller.startTime at which the queue was last empty.
	queueStart atomic.Int64
	// nextStep is held from the start of a paced step until the next may start.
	nextStep      *semaphore.Weighted
	errOverloaded error
}

// New returns an idle controller.
func New(config Config) *Controller {
	controller := &Controller{startTime: time.Now()}
	for class, policy := range classPolicies {
		shareBytes := max(cmp.Or(config.CapacityBytes, defaultCapacityBytes)*policy.sharePercent/100, 2*minCost)
		controller.classes[class] = classState{
			share:         semaphore.NewWeighted(shareBytes),
			maxCost:       shareBytes / 2,
			nextStep:      semaphore.NewWeighted(1),
			errOverloaded: errcode.Overloaded.Errorf("the server is overloaded: the %s queue is full", Class(class)),
		}
	}
	return controller
}

// Admit waits briefly until class has capacity for a request that holds the given number of bytes, and
// otherwise returns errcode.Overloaded. The caller must call release exactly once.
func (c *Controller) Admit(ctx context.Context, class Class, bytes int64) (release func(), err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if class < Seal {
		c.recordForegroundWork()
	}
	state := &c.classes[class]
	cost := min(max(bytes, minCost), state.maxCost)
	if !state.share.TryAcquire(cost) {
		if err := state.waitInQueue(ctx, cost, time.Since(c.startTime)); err != nil {
			return nil, err
		}
	}
	return func() { state.share.Release(cost) }, nil
}

func (s *classState) waitInQueue(ctx context.Context, cost int64, now time.Duration) error {
	queueLength := s.queueLength.Add(1)
	defer s.queueLength.Add(-1)
	timeout := burstQueueTimeout
	switch {
	case queueLength > maxQueueLength:
		return s.errOverloaded
	case queueLength == 1:
		s.queueStart.Store(int64(now))
	case now-time.Duration(s.queueStart.Load()) > burstQueueTimeout:
		timeout = overloadQueueTimeout
	}
	queueCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if s.share.Acquire(queueCtx, cost) != nil {
		return cmp.Or(ctx.Err(), s.errOverloaded)
	}
	return nil
}

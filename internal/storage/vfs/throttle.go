package vfs

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// A disk is congested for congestionDuration after a client's read of it has taken slowReadDuration.
	slowReadDuration   = 250 * time.Millisecond
	congestionDuration = 2 * time.Second
	// maxStepInterval gives jobs a minimum rate on a disk that stays congested.
	maxStepInterval = time.Second
	// stepQueueTimeout is half of the timeout of a job's request: a step that has waited for it starts anyway.
	// Nothing limits the jobs that read one disk, and a request that times out restarts its job.
	stepQueueTimeout = 10 * time.Second
	// maxWritebackCount is the number of syncs that write file contents to a congested disk at once.
	maxWritebackCount = 2
	// writebackQueueTimeout keeps deletes and uploads from starving: a sync that has waited for it starts anyway.
	writebackQueueTimeout = 3 * time.Second
)

// Throttle keeps jobs and syncs out of the queue of a congested disk, which serves requests in arrival
// order (journal/disk-faults.md). It delays nothing on any other disk.
type Throttle struct {
	// lastSlowRead is nil until a read has taken slowReadDuration.
	lastSlowRead atomic.Pointer[slowRead]
	writebacks   *semaphore.Weighted
	// nextStep is held by the step that starts next, and guards nextStepTime.
	nextStep     *semaphore.Weighted
	nextStepTime time.Time
}

type slowRead struct {
	duration time.Duration
	endTime  time.Time
}

// NewThrottle returns the throttle of a disk that is not congested.
func NewThrottle() *Throttle {
	return &Throttle{writebacks: semaphore.NewWeighted(maxWritebackCount), nextStep: semaphore.NewWeighted(1)}
}

// RecordRead is called at the end of a disk read for which a client waits. t may be nil.
func (t *Throttle) RecordRead(startTime time.Time) {
	if duration := time.Since(startTime); t != nil && duration >= slowReadDuration {
		t.lastSlowRead.Store(&slowRead{duration: duration, endTime: startTime.Add(duration)})
	}
}

// getRemainingCongestion returns a positive duration while the disk is congested.
func (t *Throttle) getRemainingCongestion() time.Duration {
	if read := t.lastSlowRead.Load(); read != nil {
		return congestionDuration - time.Since(read.endTime)
	}
	return 0
}

// WaitForStep returns when a job may read or write one range, and fails only if ctx ends while it waits. On a
// congested disk the steps are one slow read's duration apart, so that its queue holds about one of them.
func (t *Throttle) WaitForStep(ctx context.Context) error {
	if t.getRemainingCongestion() <= 0 {
		return nil
	}
	queueCtx, cancel := context.WithTimeout(ctx, stepQueueTimeout)
	defer cancel()
	if t.nextStep.Acquire(queueCtx, 1) != nil {
		return ctx.Err()
	}
	defer t.nextStep.Release(1)
	if !wait.Sleep(ctx, min(time.Until(t.nextStepTime), t.getRemainingCongestion())) {
		return ctx.Err()
	}
	t.nextStepTime = time.Now().Add(min(t.lastSlowRead.Load().duration, maxStepInterval))
	return nil
}

// runWriteback calls writeBack only on a congested disk, at most maxWritebackCount times at once. The
// sync that follows is not limited, because concurrent syncs share one commit of the file system's journal.
func (t *Throttle) runWriteback(writeBack func() error) error {
	if t.getRemainingCongestion() <= 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), writebackQueueTimeout)
	defer cancel()
	if t.writebacks.Acquire(ctx, 1) == nil {
		defer t.writebacks.Release(1)
	}
	return writeBack()
}

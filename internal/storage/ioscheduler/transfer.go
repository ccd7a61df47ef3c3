package ioscheduler

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// minTransferSlotCount hides half of the round trips of a step.
	minTransferSlotCount = 2
	// maxSlotDuration exceeds the time of two steps' bytes on a link of 300 Mbit/s. A longer transfer waits for a disk or
	// for an unresponsive server, and so uses no link.
	maxSlotDuration = 20 * time.Millisecond
)

// StartTransfer waits until the job of ctx may read or write one shard's part of a step, and fails only if ctx ends. The
// caller then calls finish. Beside foreground work, a job runs one transfer for each disk of the server at a time, and
// at least two. All 10 to 14 at once would be a burst on the link and the processors, behind which every read waits.
func (p *Pacer) StartTransfer(ctx context.Context) (finish func(), err error) {
	job, isJob := ctx.Value(jobKey{}).(*jobState)
	if !isJob || !p.hasForegroundWork() {
		return func() {}, nil
	}
	job.transferSlotsOnce.Do(func() { job.transferSlots = semaphore.NewWeighted(max(p.diskCount.Load(), minTransferSlotCount)) })
	if err := job.transferSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	releaseSlot := sync.OnceFunc(func() { job.transferSlots.Release(1) })
	timer := time.AfterFunc(maxSlotDuration, releaseSlot)
	return func() {
		timer.Stop()
		releaseSlot()
	}, nil
}

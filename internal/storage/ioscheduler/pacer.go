package ioscheduler

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// foregroundWindow is how long jobs are paced after a foreground request.
	foregroundWindow = time.Second
	// pacedStepSize counts the bytes of one shard. A seal or a repair transfers 10 to 14 times as many, which
	// is still less than the reconstruction of an average photo.
	pacedStepSize = 128 << 10
	// The limits of the cost of a step give each class its minimum rate. A step of a disk has up to 1 MiB.
	maxServerStepCost = 50 * time.Millisecond
	maxDiskStepCost   = 100 * time.Millisecond
)

// intervalFactors holds the time from the start of a step to the start of the next, in multiples of its cost.
var intervalFactors = [classCount]time.Duration{UrgentRepair: 4, Repair: 8, Seal: 10, Move: 16, Overdue: 2, Scrub: 16}

// Pacer gives each class of jobs a share of a resource while foreground work uses it too. The cost of a step is its
// duration plus the current delay of the foreground, so the share falls as that delay rises.
type Pacer struct {
	maxStepCost time.Duration
	startTime   time.Time
	// foregroundEnd is the time after startTime until which jobs are paced.
	foregroundEnd atomic.Int64
	// foregroundDelay is a moving average. Concurrent updates may lose a sample.
	foregroundDelay atomic.Int64
	// nextSteps is held, for each class, from the start of a step until the next may start.
	nextSteps [classCount]*semaphore.Weighted
}

// NewServerPacer returns the pacer of the CPU and the links of a server, for the jobs that it executes.
func NewServerPacer() *Pacer { return newPacer(maxServerStepCost) }

func newPacer(maxStepCost time.Duration) *Pacer {
	pacer := &Pacer{maxStepCost: maxStepCost, startTime: time.Now()}
	for class := range pacer.nextSteps {
		pacer.nextSteps[class] = semaphore.NewWeighted(1)
	}
	return pacer
}

// RecordForeground is called for each foreground request, with the time that it has waited for the resource.
func (p *Pacer) RecordForeground(delay time.Duration) {
	p.extendForegroundWindow()
	average := p.foregroundDelay.Load()
	if change := (int64(delay) - average) / 16; change != 0 {
		p.foregroundDelay.Store(average + change)
	}
}

func (p *Pacer) extendForegroundWindow() {
	// Most calls only read foregroundEnd, so its cache line stays shared between cores.
	if end := time.Since(p.startTime) + foregroundWindow; end-time.Duration(p.foregroundEnd.Load()) > foregroundWindow/10 {
		p.foregroundEnd.Store(int64(end))
	}
}

func (p *Pacer) hasForegroundWork() bool {
	return time.Since(p.startTime) < time.Duration(p.foregroundEnd.Load())
}

// GetStepSize returns the bytes of one shard that the next step of a job covers. That is maxSize without recent
// foreground work, and otherwise at most a smaller power of two.
func (p *Pacer) GetStepSize(maxSize int64) int64 {
	if p.hasForegroundWork() {
		return min(pacedStepSize, maxSize)
	}
	return maxSize
}

// StartStep waits until the next step of a class of jobs may start, and fails only if ctx ends. The steps of a class
// start in arrival order. The caller calls finish when the step has ended; until then it has the maximum cost.
//
// A step that has waited for half of the time to its deadline starts anyway, because a timeout restarts its whole job.
func (p *Pacer) StartStep(ctx context.Context, class Class) (finish func(), err error) {
	if !p.hasForegroundWork() {
		return func() {}, ctx.Err()
	}
	queueCtx := ctx
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		queueCtx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	class = min(class, Scrub)
	nextStep, factor := p.nextSteps[class], intervalFactors[class]
	if nextStep.Acquire(queueCtx, 1) != nil {
		return func() {}, ctx.Err()
	}
	startTime := time.Now()
	timer := time.AfterFunc(factor*p.maxStepCost, func() { nextStep.Release(1) })
	return func() {
		duration := time.Since(startTime)
		if cost := duration + time.Duration(p.foregroundDelay.Load()); cost < p.maxStepCost && timer.Stop() {
			timer.Reset(factor*cost - duration)
		}
	}, nil
}

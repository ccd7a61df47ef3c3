package ioscheduler

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// foregroundWindow is how long jobs are paced after a foreground request.
	foregroundWindow    = time.Second
	defaultSharePercent = 100
	// The averages cover about this many samples. Slow steps are far apart, so a long average would outlast their cause.
	delaySampleCount, stepSampleCount = 16, 4
	// pacedStepSize counts the bytes of one shard, so each transfer of a step is smaller than an average photo.
	pacedStepSize = 256 << 10
	// A step of a server that costs shortStepCost gets the share of serverFactors. A cheaper one gets up to that share for
	// each disk, or minUrgentGain times as much if it is urgent. A dearer one gets up to maxLongStepLoss times less.
	shortStepCost                  = 6 * time.Millisecond
	minUrgentGain, maxLongStepLoss = 2, 2
)

// The interval from the start of a step to the start of the next is its cost times the factor of its class. The
// limits of the cost give each class its minimum rate.
var (
	serverFactors = [classCount]time.Duration{UrgentRepair: 4, Repair: 8, Seal: 10, Move: 24, Overdue: 2, Scrub: 16}
	diskFactors   = [classCount]time.Duration{UrgentRepair: 3, Repair: 6, Seal: 10, Move: 8, Overdue: 2, Scrub: 16}
)

const (
	maxServerStepCost = 100 * time.Millisecond
	// maxRepairStepCost gives a rebuild 2.2 MB/s on any network, which repairs the loss of 20 of 300 servers in two days.
	// A step's duration includes its round trips, in which it uses no resource. See journal/bursts-of-jobs.md.
	maxRepairStepCost = 15 * time.Millisecond
	maxDiskStepCost   = 100 * time.Millisecond
	// maxCongestedInterval bounds the pause that a brief congestion causes.
	maxCongestedInterval = 3 * time.Second
)

func getDiskInterval(class Class, cost time.Duration, _ int64) time.Duration {
	return diskFactors[class] * min(cost, maxDiskStepCost)
}

// getServerInterval grows with the square of cost, as does the delay that a step adds to the reads behind it. So the jobs of
// a dense server use its idle cores and fast links, and every job yields early on busy ones.
func getServerInterval(class Class, cost time.Duration, diskCount int64) time.Duration {
	maxCost, maxGain := maxServerStepCost, time.Duration(diskCount)
	if class <= Repair {
		maxCost = maxRepairStepCost
	}
	cost = min(cost, maxCost)
	if class == UrgentRepair {
		maxGain = max(maxGain, minUrgentGain)
	}
	return serverFactors[class] * min(max(cost*cost/shortStepCost, cost/maxGain), cost*maxLongStepLoss, maxCost)
}

// getCongestedInterval takes the delay in the queues of links and CPUs, which, unlike the cost of a step, includes no
// distance. It passes the minimum rate of a rebuild at 27 ms, well before reads fail. See journal/congestion-collapse.md.
func getCongestedInterval(class Class, queueingDelay time.Duration) time.Duration {
	interval := queueingDelay / time.Microsecond * queueingDelay / (shortStepCost / time.Microsecond)
	return min(interval*serverFactors[class]/serverFactors[Repair], maxCongestedInterval)
}

// Pacer gives each class of jobs a share of a resource while foreground work uses it too. The cost of a step is the
// recent duration of its class's steps plus the delay of the foreground, so the share falls as that delay rises.
type Pacer struct {
	getInterval func(class Class, cost time.Duration, diskCount int64) time.Duration
	// getQueueingDelay is nil for a disk.
	getQueueingDelay func() time.Duration
	startTime        time.Time
	// foregroundEnd is the time after startTime until which jobs are paced.
	foregroundEnd   atomic.Int64
	foregroundDelay movingAverage
	sharePercent    atomic.Int64
	diskCount       atomic.Int64
	// nextSteps is held, for each class, from the start of a step until the next may start.
	nextSteps     [classCount]*semaphore.Weighted
	stepDurations [classCount]movingAverage
}

// NewServerPacer returns the pacer of the CPU and the links of a server, for the jobs that it executes.
func NewServerPacer() *Pacer { return newPacer(getServerInterval) }

// FollowQueueingDelay makes all jobs yield to congestion, whatever their share and their minimum rate. It precedes the first step.
func (p *Pacer) FollowQueueingDelay(getDelay func() time.Duration) { p.getQueueingDelay = getDelay }

func newPacer(getInterval func(Class, time.Duration, int64) time.Duration) *Pacer {
	pacer := &Pacer{getInterval: getInterval, startTime: time.Now()}
	pacer.sharePercent.Store(defaultSharePercent)
	pacer.diskCount.Store(1)
	for class := range pacer.nextSteps {
		pacer.nextSteps[class] = semaphore.NewWeighted(1)
		pacer.stepDurations[class].average.Store(int64(shortStepCost))
	}
	return pacer
}

// SetSharePercent scales the share of every class. Zero restores the default.
func (p *Pacer) SetSharePercent(percent int) {
	p.sharePercent.Store(int64(cmp.Or(max(percent, 0), defaultSharePercent)))
}

// SetDiskCount tells the pacer of a server its size, because its cores and links are provided in proportion to its disks.
func (p *Pacer) SetDiskCount(diskCount int) { p.diskCount.Store(int64(max(diskCount, 1))) }

// ExtendTimeout returns timeout, scaled with the longer waits of a lowered share.
func (p *Pacer) ExtendTimeout(timeout time.Duration) time.Duration {
	return max(timeout, p.divideByShare(timeout))
}

func (p *Pacer) divideByShare(duration time.Duration) time.Duration {
	return duration * defaultSharePercent / time.Duration(p.sharePercent.Load())
}

// RecordForeground is called for each foreground request, with the time that it has waited for the resource.
func (p *Pacer) RecordForeground(delay time.Duration) {
	p.extendForegroundWindow()
	p.foregroundDelay.addSample(delay, delaySampleCount)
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

// StartStep waits until the next step of a class of jobs may start, and fails only if ctx ends. The caller calls finish
// when the step has ended. Its duration excludes what AddDiskWait adds to ctx meanwhile, because each disk paces itself.
func (p *Pacer) StartStep(ctx context.Context, class Class) (finish func(), err error) {
	if !p.hasForegroundWork() {
		return func() {}, ctx.Err()
	}
	if err := p.waitForTurn(ctx, class); err != nil {
		return func() {}, err
	}
	startTime, initialDiskWait := time.Now(), GetDiskWait(ctx)
	return func() {
		// Concurrent waits can add up to more than the step, which then tells nothing.
		if duration := time.Since(startTime) - (GetDiskWait(ctx) - initialDiskWait); duration >= 0 {
			p.recordStep(class, min(duration, maxServerStepCost))
		}
	}, nil
}

func (p *Pacer) recordStep(class Class, duration time.Duration) {
	p.stepDurations[min(class, Scrub)].addSample(duration, stepSampleCount)
}

// waitForTurn starts the steps of a class in arrival order. A step that has waited for half of the time to its deadline
// starts anyway, because a timeout restarts its whole job.
func (p *Pacer) waitForTurn(ctx context.Context, class Class) error {
	queueCtx := ctx
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		queueCtx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	class = min(class, Scrub)
	nextStep := p.nextSteps[class]
	if nextStep.Acquire(queueCtx, 1) != nil {
		return ctx.Err()
	}
	interval := p.getInterval(class, p.stepDurations[class].getAverage()+p.foregroundDelay.getAverage(), p.diskCount.Load())
	if interval = p.divideByShare(interval); p.getQueueingDelay != nil {
		interval = max(interval, getCongestedInterval(class, p.getQueueingDelay()))
	}
	time.AfterFunc(interval, func() { nextStep.Release(1) })
	return nil
}

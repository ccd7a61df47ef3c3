package admission

import (
	"context"
	"time"
)

// foregroundWindow is how long background work is paced after a foreground request.
const foregroundWindow = time.Second

// pacing limits a background class beside foreground work. A step takes longer when the CPU, the disk or
// the network of any server in it is busy, so a duty cycle follows whichever resource is scarce.
type pacing struct {
	// stepSize counts the bytes of one shard. A seal or a repair transfers 10 to 14 times as many, which
	// is still less than the reconstruction of an average photo.
	stepSize int64
	// dutyPercent is the share of the time in which the server runs a step of the class.
	dutyPercent int
	// maxStepInterval overrides dutyPercent, and so gives the class a minimum rate on a saturated server.
	maxStepInterval time.Duration
}

// The minimum rates of Seal and Scrub suffice for the sizing in docs/scaling.md.
var pacings = [classCount]pacing{
	Seal:         {128 << 10, 10, 100 * time.Millisecond},
	UrgentRepair: {128 << 10, 25, 100 * time.Millisecond},
	Repair:       {128 << 10, 5, 400 * time.Millisecond},
	Move:         {256 << 10, 5, 200 * time.Millisecond},
	Scrub:        {256 << 10, 2, 25 * time.Millisecond},
}

// yieldingMovePacing applies to moves while the server repairs, because a move restores no redundancy.
var yieldingMovePacing = pacing{128 << 10, 2, 800 * time.Millisecond}

func (c *Controller) getPacing(class Class) pacing {
	if class == Move && time.Since(c.startTime) < time.Duration(c.repairEnd.Load()) {
		return yieldingMovePacing
	}
	return pacings[class]
}

func (c *Controller) recordForegroundWork() {
	// Most requests only read pacingEnd, so its cache line stays shared between cores.
	end := time.Since(c.startTime) + foregroundWindow
	if end-time.Duration(c.pacingEnd.Load()) > foregroundWindow/10 {
		c.pacingEnd.Store(int64(end))
	}
}

func (c *Controller) hasForegroundWork() bool {
	return time.Since(c.startTime) < time.Duration(c.pacingEnd.Load())
}

// GetStepSize returns the bytes of one shard that the next step of a background class covers. That is
// maxSize on a server without recent foreground work, and otherwise a power of two.
func (c *Controller) GetStepSize(class Class, maxSize int64) int64 {
	if !c.hasForegroundWork() {
		return maxSize
	}
	return min(c.getPacing(class).stepSize, maxSize)
}

// PaceStep waits until the next step of a background class may start, and fails only when ctx ends. The
// steps of all jobs start in arrival order, and none waits on a server without recent foreground work. The
// caller calls finish when the step has ended; otherwise the next step starts after the maximum interval.
func (c *Controller) PaceStep(ctx context.Context, class Class) (finish func(), err error) {
	if !c.hasForegroundWork() {
		return func() {}, ctx.Err()
	}
	policy, nextStep := c.getPacing(class), c.nextSteps[class]
	if err := nextStep.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if class == Repair || class == UrgentRepair {
		c.repairEnd.Store(int64(time.Since(c.startTime) + foregroundWindow))
	}
	startTime := time.Now()
	timer := time.AfterFunc(policy.maxStepInterval, func() { nextStep.Release(1) })
	return func() {
		duration := time.Since(startTime)
		if interval := duration * 100 / time.Duration(policy.dutyPercent); interval < policy.maxStepInterval && timer.Stop() {
			timer.Reset(interval - duration)
		}
	}, nil
}

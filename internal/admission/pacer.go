package admission

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// stepIntervalFactor is the ratio of the time between two paced steps to the duration of one.
	stepIntervalFactor  = 20
	initialStepInterval = 200 * time.Millisecond
	// maxStepInterval gives background work a minimum rate on a saturated server.
	maxStepInterval = 500 * time.Millisecond
)

// pacer spaces the steps of one class. A step takes longer when the CPU, the disk or the network of any
// server in it is busy, so the interval follows whichever resource is scarce.
type pacer struct {
	mutex     sync.Mutex
	interval  time.Duration
	lastStart time.Time
}

// PaceStep waits until the next step of a background class may start, or until ctx ends. It does not wait
// on a server without recent foreground work. The caller calls finish when the step has ended.
func (c *Controller) PaceStep(ctx context.Context, class Class) (finish func()) {
	if !c.hasForegroundWork() {
		return func() {}
	}
	steps := &c.classes[class].steps
	wait.Sleep(ctx, time.Until(steps.reserveStart()))
	startTime := time.Now()
	return func() { steps.recordDuration(time.Since(startTime)) }
}

func (p *pacer) reserveStart() time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastStart = p.lastStart.Add(p.interval); time.Until(p.lastStart) < 0 {
		// One failure starts jobs on all servers at once, and their first steps must not coincide.
		p.lastStart = time.Now().Add(rand.N(p.interval + 1))
	}
	return p.lastStart
}

func (p *pacer) recordDuration(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.interval = (p.interval + min(stepIntervalFactor*duration, maxStepInterval)) / 2
}

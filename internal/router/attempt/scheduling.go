package attempt

import (
	"sync/atomic"
	"time"
)

// wakeupDivisor is the inverse weight of one wakeup in the average of a SchedulingDelay.
const wakeupDivisor = 64

// SchedulingDelay is the average time from the expiry of a timer until its goroutine runs, which is long while the process
// lacks CPU time. The zero value has no delay. It is safe for concurrent use, but concurrent samples may overwrite each other.
type SchedulingDelay struct{ average atomic.Int64 }

// RecordWakeup is called by a goroutine that was due at dueTime. A pause of the process counts as at most maxWatchDelay.
func (d *SchedulingDelay) RecordWakeup(dueTime time.Time) {
	average := d.GetAverage()
	d.average.Store(int64(average + (min(time.Since(dueTime), maxWatchDelay)-average)/wakeupDivisor))
}

// GetAverage returns the delay as of the last wakeup.
func (d *SchedulingDelay) GetAverage() time.Duration { return time.Duration(d.average.Load()) }

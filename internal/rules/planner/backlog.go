package planner

import (
	"sync/atomic"
	"time"
)

// A pause of 200 ms leaves 1,200 reads open at 6,000 reads/s, and those all succeed in time if the cluster has spare capacity.
// So a backlog counts only after maxBurstDuration, or above maxBurstLength. See journal/bugs/K974-short-pause-fails-reads.md.
const (
	maxBurstDuration = maxDelayLimit
	maxBurstLength   = 8 * maxQueueLength
)

// Backlog tells the burst after a pause from an overload. The zero value has no backlog. It is safe for concurrent use.
type Backlog struct {
	// startTime is nil unless the open reads have exceeded maxQueueLength, and have not halved since.
	startTime atomic.Pointer[time.Time]
}

// RecordRead takes the number of other open reads at the arrival of a read, and reports whether CheckBacklog applies to it.
func (b *Backlog) RecordRead(openCount int, now time.Time) (isOverload bool) {
	startTime := b.startTime.Load()
	switch {
	case startTime == nil && openCount > maxQueueLength:
		b.startTime.Store(new(now))
	case startTime != nil && openCount <= maxQueueLength/2:
		b.startTime.Store(nil)
	}
	return openCount > maxBurstLength || openCount > maxQueueLength && startTime != nil && now.Sub(*startTime) >= maxBurstDuration
}

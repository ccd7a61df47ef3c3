package peerhealth

import (
	"sync"
	"time"
)

// FailureBudget limits the rate of costly attempts that fail, and not of those that succeed. A limit on
// concurrency alone would let every process keep an overloaded cluster busy for ever.
type FailureBudget struct {
	capacity, refillPerSecond float64

	mutex      sync.Mutex
	spent      float64
	refillTime time.Time
}

// NewFailureBudget returns a full budget. capacity also bounds the attempts in flight.
func NewFailureBudget(capacity, refillPerSecond float64) *FailureBudget {
	return &FailureBudget{capacity: capacity, refillPerSecond: refillPerSecond}
}

// StartAttempt charges one attempt, and returns false if the budget is empty.
func (b *FailureBudget) StartAttempt() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.spent, b.refillTime = max(b.spent-now.Sub(b.refillTime).Seconds()*b.refillPerSecond, 0), now
	if b.spent+1 > b.capacity {
		return false
	}
	b.spent++
	return true
}

// RefundAttempt returns the charge of an attempt that succeeded.
func (b *FailureBudget) RefundAttempt() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spent = max(b.spent-1, 0)
}

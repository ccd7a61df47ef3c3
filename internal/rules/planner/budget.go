package planner

import (
	"cmp"
	"sync"
	"time"
)

const (
	// RequestBytes is the number of body bytes that cost as much as one request.
	RequestBytes = 64 << 10
	// budgetBytes is the largest burst of hedges and retries.
	budgetBytes = 64 << 20
	// Each useful byte refills the budget by 1/usefulBytesDivisor, and each second by refillBytesPerSecond.
	usefulBytesDivisor   = 10
	refillBytesPerSecond = 1 << 20
)

// Budget bounds the bytes that the hedges and retries of one process may waste. The zero value is full, and is
// safe for concurrent use.
type Budget struct {
	mutex      sync.Mutex
	spentBytes float64
	refillTime time.Time
}

// GetCost returns the charge for requestCount requests of size bytes each.
func GetCost(requestCount, size int) int { return requestCount * (size + RequestBytes) }

// MaxCost is the most that one attempt may take from the budget, so that large ones cannot lock out the others.
const MaxCost = budgetBytes / 2

// CanSpend reports whether the budget has cost bytes.
func (b *Budget) CanSpend(now time.Time, cost int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.After(b.refillTime) {
		elapsed := now.Sub(cmp.Or(b.refillTime, now))
		b.spentBytes, b.refillTime = max(b.spentBytes-elapsed.Seconds()*refillBytesPerSecond, 0), now
	}
	return cost <= MaxCost && b.spentBytes+float64(cost) <= budgetBytes
}

// Spend charges cost bytes, or returns them if cost is negative.
func (b *Budget) Spend(cost int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spentBytes = max(b.spentBytes+float64(cost), 0)
}

// RecordUseful refills the budget for a request that has delivered size bytes.
func (b *Budget) RecordUseful(size int) { b.Spend(-GetCost(1, size) / usefulBytesDivisor) }

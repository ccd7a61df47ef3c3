// Package peerhealth decides when a slow request is duplicated, and tells slow servers from silent ones.
package peerhealth

import (
	"sync/atomic"
	"time"
)

const (
	minDelay = 10 * time.Millisecond
	// maxDelay is far above the latency of a busy cluster. Any lower limit would hedge its ordinary requests.
	maxDelay = time.Second
	// maxProbeDelay bounds the time to detect a silent server, whatever the latency of the others.
	maxProbeDelay = 100 * time.Millisecond
	// delayFactor is the ratio of the delay to the tracked latency quantile.
	delayFactor = 4
	// The delay rises by 1/riseDivisor for a sample above the quantile and falls by 1/fallDivisor for
	// any other, so it is stable when about 3% of the samples are above.
	riseDivisor = 8
	fallDivisor = 256

	// A request is an outlier after outlierFactor times the median latency, and has stalled after
	// stallFactor times. On a saturated link, a 2 MB photo takes about 10 times the median.
	outlierFactor = 4
	stallFactor   = 16

	// maxSpentBytes is the largest burst of hedges.
	maxSpentBytes = 64 << 20
	// refundDivisor limits sustained hedge bytes to this fraction of the useful bytes.
	refundDivisor = 10
	// requestOverheadBytes is the fixed cost of a request, as the number of bytes that cost as much CPU.
	requestOverheadBytes = 64 << 10
	// meanSizeDivisor is the inverse weight of one sample in the moving average of sizes.
	meanSizeDivisor = 64
)

// Policy holds the hedge delay and the hedge budget of one kind of request. It is safe for concurrent
// use. Concurrent samples may overwrite each other, which only slows the adaptation.
type Policy struct {
	delay      atomic.Int64
	meanSize   atomic.Int64
	spentBytes atomic.Int64
	latencies  medianTracker
}

// NewPolicy returns a policy with the longest probe delay and a full budget.
func NewPolicy() *Policy {
	policy := &Policy{latencies: medianTracker{startTime: time.Now()}}
	policy.delay.Store(int64(maxProbeDelay))
	return policy
}

// GetProbeDelay returns the time after which the server of an unanswered request is probed.
func (p *Policy) GetProbeDelay() time.Duration { return min(p.getDelay(), maxProbeDelay) }

func (p *Policy) getDelay() time.Duration { return time.Duration(p.delay.Load()) }

// GetOutlierDelay returns the time after which a request is slow and also much slower than the others.
func (p *Policy) GetOutlierDelay() time.Duration {
	return max(p.GetProbeDelay(), outlierFactor*p.latencies.getMedian())
}

// GetHedgeDelay returns the time after which a hedge can help. While many requests are slow, it adds to the cause.
func (p *Policy) GetHedgeDelay() time.Duration { return max(p.getDelay(), p.GetOutlierDelay()) }

// GetStallTimeout returns the least time after which a request may be hedged outside the budget.
func (p *Policy) GetStallTimeout() time.Duration {
	return stallFactor * p.latencies.getMedian()
}

// GetMeanSize returns the moving average of the recorded reply sizes.
func (p *Policy) GetMeanSize() int { return int(p.meanSize.Load()) }

// RecordSuccess adapts the delay to a request that returned size bytes, and refills the budget.
func (p *Policy) RecordSuccess(latency time.Duration, size int) {
	p.latencies.recordLatency(latency)
	delay := p.getDelay()
	if latency*delayFactor > delay {
		p.delay.Store(int64(min(delay+delay/riseDivisor, maxDelay)))
	} else if delay > minDelay {
		p.delay.Store(int64(max(delay-delay/fallDivisor, minDelay)))
	}
	meanSize := p.meanSize.Load()
	p.meanSize.Store(meanSize + (int64(size)-meanSize)/meanSizeDivisor)
	if spentBytes := p.spentBytes.Load(); spentBytes > 0 {
		p.spentBytes.Add(-min(spentBytes, int64(size+requestOverheadBytes)/refundDivisor))
	}
}

// SpendBudget charges requestCount requests of size bytes each. It returns false if the budget is empty.
func (p *Policy) SpendBudget(requestCount, size int) bool {
	if p.spentBytes.Load() >= maxSpentBytes {
		return false
	}
	p.spentBytes.Add(int64(requestCount * (size + requestOverheadBytes)))
	return true
}

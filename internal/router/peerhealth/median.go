package peerhealth

import (
	"sync/atomic"
	"time"
)

const (
	// medianStepDivisor is the inverse of the fraction by which one sample moves the estimate.
	medianStepDivisor = 16
	// minMedian is the estimate of an idle tracker. Lower medians change no timeout.
	minMedian = time.Millisecond
	// sampleLifetime is the time for which a latency is evidence of the current load.
	sampleLifetime = 2 * time.Second
)

// medianTracker estimates the median of recent latencies. Up to 4 slow members of 14 do not raise it;
// a saturated CPU or link, which slows every request, does.
type medianTracker struct {
	startTime time.Time
	estimate  atomic.Int64
	// expiry is the time after startTime at which estimate becomes invalid.
	expiry atomic.Int64
}

func (m *medianTracker) getMedian() time.Duration { return m.getMedianAt(time.Since(m.startTime)) }

func (m *medianTracker) getMedianAt(now time.Duration) time.Duration {
	if now >= time.Duration(m.expiry.Load()) {
		return minMedian
	}
	return time.Duration(m.estimate.Load())
}

func (m *medianTracker) recordLatency(latency time.Duration) {
	now := time.Since(m.startTime)
	median := m.getMedianAt(now)
	switch {
	case latency > median:
		median += median / medianStepDivisor
	case median > minMedian:
		median -= median / medianStepDivisor
	default:
		return
	}
	m.estimate.Store(int64(median))
	m.expiry.Store(int64(now + sampleLifetime))
}

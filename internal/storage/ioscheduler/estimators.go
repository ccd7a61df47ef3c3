package ioscheduler

import (
	"sync/atomic"
	"time"
)

// movingAverage follows the mean of recent durations. Concurrent updates may lose a sample.
type movingAverage struct{ average atomic.Int64 }

// addSample gives sample the weight of one in sampleCount.
func (a *movingAverage) addSample(sample, sampleCount time.Duration) {
	if average := a.getAverage(); (sample-average)/sampleCount != 0 {
		a.average.Store(int64(average + (sample-average)/sampleCount))
	}
}

func (a *movingAverage) getAverage() time.Duration { return time.Duration(a.average.Load()) }

// lowerQuartile follows the 25th percentile of recent durations, which a slow majority cannot move. Concurrent
// updates may lose a sample.
type lowerQuartile struct{ estimate atomic.Int64 }

// quartileStepDivisor lets the estimate double within 12 samples, and halve within 4.
const quartileStepDivisor = 16

func (q *lowerQuartile) addSample(sample time.Duration) {
	estimate := q.getEstimate()
	switch step := estimate/quartileStepDivisor + 1; {
	case estimate == 0:
		estimate = sample
	case sample > estimate:
		estimate = min(estimate+step, sample)
	default:
		estimate = max(estimate-3*step, sample)
	}
	q.estimate.Store(int64(estimate))
}

// getEstimate returns zero before the first sample.
func (q *lowerQuartile) getEstimate() time.Duration { return time.Duration(q.estimate.Load()) }

package registry

import (
	"math"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// SampleInterval spans several heartbeats, which hides their phase.
const SampleInterval = 5 * time.Second

// Traffic sums the traffic reports of all servers since startTime.
type Traffic struct {
	startTime                                                                   time.Time
	readCount, degradedReadCount, uploadCount, deleteCount, reconstructionCount uint64
	failedHTTPReads, failedAttempts                                             protocol.FailureReport
	readLatencyCounts                                                           [64]uint64
}

func (t *Traffic) addReport(report *protocol.TrafficReport) {
	t.readCount += report.ReadCount
	t.degradedReadCount += report.DegradedReadCount
	t.uploadCount += report.UploadCount
	t.deleteCount += report.DeleteCount
	for _, count := range report.ReconstructionCounts {
		t.reconstructionCount += count
	}
	for bitLength, count := range report.ReadLatencyCounts {
		t.readLatencyCounts[min(bitLength, len(t.readLatencyCounts)-1)] += count
	}
	t.failedHTTPReads.AddReport(report.FailedHTTPReads)
	t.failedAttempts.AddReport(report.FailedAttempts)
}

// RecordSample adds the current interval to history if it is long enough, and starts the next.
func (t *Traffic) RecordSample(history *SampleHistory, now time.Time) {
	seconds := now.Sub(t.startTime).Seconds()
	if seconds < SampleInterval.Seconds() {
		return
	}
	history.MergeSamples(protocol.TrafficSample{
		// The time identifies the sample on every master, so it must survive any encoding.
		Time:                          now.Truncate(time.Second),
		ReadsPerSecond:                float64(t.readCount) / seconds,
		DegradedReadsPerSecond:        float64(t.degradedReadCount) / seconds,
		FailedHTTPReadsPerSecond:      float64(t.failedHTTPReads.Count) / seconds,
		FailedAttemptsPerSecond:       float64(t.failedAttempts.Count) / seconds,
		UploadsPerSecond:              float64(t.uploadCount) / seconds,
		DeletesPerSecond:              float64(t.deleteCount) / seconds,
		ReconstructionsPerSecond:      float64(t.reconstructionCount) / seconds,
		ReadP50Milliseconds:           t.estimateReadMilliseconds(0.5),
		ReadP99Milliseconds:           t.estimateReadMilliseconds(0.99),
		FailedHTTPMeanMilliseconds:    t.failedHTTPReads.GetMeanMilliseconds(),
		FailedAttemptMeanMilliseconds: t.failedAttempts.GetMeanMilliseconds(),
	})
	*t = Traffic{startTime: now}
}

// estimateReadMilliseconds interpolates a quantile within its power-of-two bucket.
func (t *Traffic) estimateReadMilliseconds(quantile float64) float64 {
	var rank float64
	for _, count := range t.readLatencyCounts {
		rank += float64(count) * quantile
	}
	for bitLength, count := range t.readLatencyCounts {
		if count > 0 && rank <= float64(count) {
			return math.Ldexp(1+rank/float64(count), bitLength-1) / 1000
		}
		rank -= float64(count)
	}
	return 0
}

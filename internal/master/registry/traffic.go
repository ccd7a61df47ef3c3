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
	servedReads, failedHTTPReads, failedAttempts                                latencyCounts
}

func (t *Traffic) addReport(report *protocol.TrafficReport) {
	t.readCount += report.ReadCount
	t.degradedReadCount += report.DegradedReadCount
	t.uploadCount += report.UploadCount
	t.deleteCount += report.DeleteCount
	for _, count := range report.ReconstructionCounts {
		t.reconstructionCount += count
	}
	t.servedReads.addCounts(report.ReadLatencyCounts)
	t.failedHTTPReads.addCounts(report.FailedHTTPLatencyCounts)
	t.failedAttempts.addCounts(report.FailedAttemptLatencyCounts)
}

// RecordSample adds the current interval to history if it is long enough, and starts the next.
func (t *Traffic) RecordSample(history *SampleHistory, now time.Time) {
	seconds := now.Sub(t.startTime).Seconds()
	if seconds < SampleInterval.Seconds() {
		return
	}
	history.MergeSamples(protocol.TrafficSample{
		// The time identifies the sample on every master, so it must survive any encoding.
		Time:                         now.Truncate(time.Second),
		ReadsPerSecond:               float64(t.readCount) / seconds,
		DegradedReadsPerSecond:       float64(t.degradedReadCount) / seconds,
		FailedHTTPReadsPerSecond:     t.failedHTTPReads.sumCounts() / seconds,
		FailedAttemptsPerSecond:      t.failedAttempts.sumCounts() / seconds,
		UploadsPerSecond:             float64(t.uploadCount) / seconds,
		DeletesPerSecond:             float64(t.deleteCount) / seconds,
		ReconstructionsPerSecond:     float64(t.reconstructionCount) / seconds,
		ReadP50Milliseconds:          t.servedReads.estimateMilliseconds(0.5),
		ReadP99Milliseconds:          t.servedReads.estimateMilliseconds(0.99),
		FailedHTTPP99Milliseconds:    t.failedHTTPReads.estimateMilliseconds(0.99),
		FailedAttemptP99Milliseconds: t.failedAttempts.estimateMilliseconds(0.99),
	})
	*t = Traffic{startTime: now}
}

// latencyCounts is indexed by the bit length of a duration in microseconds.
type latencyCounts [64]uint64

func (c *latencyCounts) addCounts(counts []uint64) {
	for bitLength, count := range counts {
		c[min(bitLength, len(c)-1)] += count
	}
}

func (c *latencyCounts) sumCounts() (sum float64) {
	for _, count := range c {
		sum += float64(count)
	}
	return sum
}

// estimateMilliseconds interpolates a quantile within its power-of-two bucket.
func (c *latencyCounts) estimateMilliseconds(quantile float64) float64 {
	rank := c.sumCounts() * quantile
	for bitLength, count := range c {
		if count > 0 && rank <= float64(count) {
			return math.Ldexp(1+rank/float64(count), bitLength-1) / 1000
		}
		rank -= float64(count)
	}
	return 0
}

package registry

import (
	"math"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// sampleInterval spans several heartbeats, which hides their phase.
	sampleInterval = 5 * time.Second
	// maxSampleCount keeps one hour of samples.
	maxSampleCount = int(time.Hour / sampleInterval)
)

// Traffic sums the traffic reports of all servers into samples.
type Traffic struct {
	samples []protocol.TrafficSample
	// The other fields describe the interval since startTime.
	startTime                                                time.Time
	readCount, uploadCount, deleteCount, reconstructionCount uint64
	readLatencyCounts                                        [64]uint64
}

func (t *Traffic) addReport(report *protocol.TrafficReport) {
	t.readCount += report.ReadCount
	t.uploadCount += report.UploadCount
	t.deleteCount += report.DeleteCount
	for _, count := range report.ReconstructionCounts {
		t.reconstructionCount += count
	}
	for bitLength, count := range report.ReadLatencyCounts {
		t.readLatencyCounts[min(bitLength, len(t.readLatencyCounts)-1)] += count
	}
}

// RecordSample ends the current interval if it is long enough.
func (t *Traffic) RecordSample(now time.Time) {
	seconds := now.Sub(t.startTime).Seconds()
	if seconds < sampleInterval.Seconds() {
		return
	}
	samples := append(t.samples, protocol.TrafficSample{
		Time:                     now,
		ReadsPerSecond:           float64(t.readCount) / seconds,
		UploadsPerSecond:         float64(t.uploadCount) / seconds,
		DeletesPerSecond:         float64(t.deleteCount) / seconds,
		ReconstructionsPerSecond: float64(t.reconstructionCount) / seconds,
		ReadP50Milliseconds:      t.estimateReadMilliseconds(0.5),
		ReadP99Milliseconds:      t.estimateReadMilliseconds(0.99),
	})
	*t = Traffic{samples: samples[max(len(samples)-maxSampleCount, 0):], startTime: now}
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

// ListSamples returns the latest maxCount samples, oldest first.
func (t *Traffic) ListSamples(maxCount int) []protocol.TrafficSample {
	return slices.Clone(t.samples[len(t.samples)-min(max(maxCount, 0), len(t.samples)):])
}

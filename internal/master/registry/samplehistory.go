package registry

import (
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// maxSampleCount keeps one hour of samples.
const maxSampleCount = int(time.Hour / SampleInterval)

// SampleHistory holds the latest traffic samples of all leaders. It is safe for concurrent use.
type SampleHistory struct {
	mutex sync.Mutex
	// samples is sorted by time, without duplicates.
	samples []protocol.TrafficSample
}

// MergeSamples adds the samples whose time is new.
func (h *SampleHistory) MergeSamples(samples ...protocol.TrafficSample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, sample := range samples {
		if index, found := h.findSample(sample.Time); !found {
			h.samples = slices.Insert(h.samples, index, sample)
		}
	}
	h.samples = h.samples[max(len(h.samples)-maxSampleCount, 0):]
}

func (h *SampleHistory) findSample(sampleTime time.Time) (index int, found bool) {
	return slices.BinarySearchFunc(h.samples, sampleTime, func(sample protocol.TrafficSample, target time.Time) int { return sample.Time.Compare(target) })
}

// ListSamples returns the latest maxCount samples, oldest first.
func (h *SampleHistory) ListSamples(maxCount int) []protocol.TrafficSample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.samples[len(h.samples)-min(max(maxCount, 0), len(h.samples)):])
}

// ListSamplesAfter returns the samples that are later than startTime, oldest first.
func (h *SampleHistory) ListSamplesAfter(startTime time.Time) []protocol.TrafficSample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index, _ := h.findSample(startTime.Add(time.Nanosecond))
	return slices.Clone(h.samples[index:])
}

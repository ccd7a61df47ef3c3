package hedge

import (
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// roundTripTable holds the last probe round trip of each address. Slow servers get the most probes, so a
// median over probes, unlike one over addresses, would describe them and not the cluster.
type roundTripTable struct {
	mutex   sync.Mutex
	samples map[string]roundTrip
	// median is recomputed at most once per PollInterval.
	median     time.Duration
	medianTime time.Time
}

type roundTrip struct {
	duration time.Duration
	endTime  time.Time
}

func (t *roundTripTable) recordRoundTrip(address string, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.samples == nil {
		t.samples = map[string]roundTrip{}
	}
	t.samples[address] = roundTrip{duration, time.Now()}
}

// getMedian returns zero unless more addresses have answered lately than a volume may lose.
func (t *roundTripTable) getMedian() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if now.Sub(t.medianTime) < PollInterval {
		return t.median
	}
	durations := make([]time.Duration, 0, len(t.samples))
	for address, sample := range t.samples {
		if now.Sub(sample.endTime) < sampleLifetime {
			durations = append(durations, sample.duration)
		} else {
			delete(t.samples, address)
		}
	}
	t.median, t.medianTime = 0, now
	if len(durations) > clustermap.ParityShardCount {
		slices.Sort(durations)
		t.median = durations[len(durations)/2]
	}
	return t.median
}

package peerhealth

import (
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// roundTripTable holds the last probe round trip of each address. Slow servers get the most probes, so a
// statistic over probes, unlike one over addresses, would describe them and not the cluster.
type roundTripTable struct {
	mutex   sync.Mutex
	samples map[string]roundTrip
	// sharedDelay is recomputed at most once per PollInterval.
	sharedDelay time.Duration
	computeTime time.Time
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

// getSharedDelay returns the longest recent round trip that more addresses reach than a volume may lose,
// or zero. A median would miss the first servers of a large cluster that saturate.
func (t *roundTripTable) getSharedDelay() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if now.Sub(t.computeTime) < PollInterval {
		return t.sharedDelay
	}
	durations := make([]time.Duration, 0, len(t.samples))
	for address, sample := range t.samples {
		if now.Sub(sample.endTime) < sampleLifetime {
			durations = append(durations, sample.duration)
		} else {
			delete(t.samples, address)
		}
	}
	t.sharedDelay, t.computeTime = 0, now
	if len(durations) > clustermap.ParityShardCount {
		slices.Sort(durations)
		t.sharedDelay = durations[len(durations)-1-clustermap.ParityShardCount]
	}
	return t.sharedDelay
}

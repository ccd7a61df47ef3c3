package peertable

import (
	"sync/atomic"
	"time"
)

// recentMinimum is the least sample of the current period and of the one before. Concurrent samples may overwrite each other.
type recentMinimum struct {
	periodDuration time.Duration
	periods        [2]struct{ number, value atomic.Int64 }
}

func (m *recentMinimum) addSample(sample, now time.Duration) {
	number := int64(now / m.periodDuration)
	if period := &m.periods[number%2]; period.number.Load() != number || int64(sample) < period.value.Load() {
		period.value.Store(int64(sample))
		period.number.Store(number)
	}
}

// getValue returns zero without a recent sample.
func (m *recentMinimum) getValue(now time.Duration) (least time.Duration) {
	isFound := false
	for index := range m.periods {
		period := &m.periods[index]
		if value := time.Duration(period.value.Load()); period.number.Load() >= int64(now/m.periodDuration)-1 && (!isFound || value < least) {
			least, isFound = value, true
		}
	}
	return least
}

// EstimateBytesInFlight returns the bytes that a link carries during the shortest recent delay of any peer. That delay is
// distance and not queueing, so requests for that many bytes wait in no queue.
func (t *Table) EstimateBytesInFlight() int {
	return int(t.GetLeastDelay() / defaultByteTime)
}

// GetLeastDelay returns the shortest recent delay of any peer, or zero.
func (t *Table) GetLeastDelay() time.Duration { return t.leastDelay.getValue(t.getTime()) }

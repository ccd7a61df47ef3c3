package peertable

import "time"

const (
	// basePeriod outlasts a congestion, in which even the shortest of the latest round trips includes a standing queue.
	basePeriod, latestPeriod = time.Minute, 250 * time.Millisecond
	// Queues vary among peers and over time, and a distance does not. So a round trip has queued for at most maxSpreadFactor times
	// the difference between its excess and the least of the latest ones, and routes that have all become longer soon count as distance.
	maxSpreadFactor = 4
	// The median rises from minQueueingDelay, so that the few samples of a paused peer or an idle process show no congestion.
	minQueueingDelay = time.Millisecond
)

// queueingEstimate follows the round trips of datagrams, because any call may wait for a disk.
type queueingEstimate struct {
	latestExcess recentMinimum
	typical      median
}

// addExcess takes a round trip's excess over the base of its own peer, because distances differ among peers.
func (e *queueingEstimate) addExcess(excess, now time.Duration) {
	e.latestExcess.addSample(excess, now)
	sample := min(excess, maxSpreadFactor*(excess-e.latestExcess.getValue(now)))
	e.typical.setValue(stepToward(max(e.typical.getValue(now), float64(minQueueingDelay)), float64(sample)), now)
}

// GetQueueingDelay returns the median time that datagrams have lately waited for links and CPUs, of this process and
// of its peers. Distance, disks and a minority of slow peers do not raise it. See journal/congestion-collapse.md.
func (t *Table) GetQueueingDelay() time.Duration {
	return time.Duration(t.queueing.typical.getValue(t.getTime()))
}

package scale

import (
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// The arrival of changes is timed for one volume in timedVolumeDivisor.
const timedVolumeDivisor = 128

type mapChange struct {
	volume clustermap.VolumeID
	epoch  clustermap.Epoch
}

// mapStream receives the map of a light server. It keeps no placements, because 1,000 maps take 25 GB.
type mapStream struct {
	mutex  sync.Mutex
	cursor clustermap.Cursor
	// arrivalTimes is nil until the first call of takeArrivalTimes.
	arrivalTimes map[mapChange]time.Time
}

func (s *mapStream) Cursor() clustermap.Cursor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cursor
}

// ListServers returns no peers, so the masters send every snapshot.
func (*mapStream) ListServers() []clustermap.Server { return nil }

func (s *mapStream) ApplyDelta(delta *clustermap.Delta) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delta.Cursor.IsAfter(s.cursor) {
		s.cursor = delta.Cursor
	}
	for _, placement := range delta.Placements {
		change := mapChange{placement.Volume, placement.Epoch}
		if s.arrivalTimes != nil && change.volume%timedVolumeDivisor == 0 && s.arrivalTimes[change].IsZero() {
			s.arrivalTimes[change] = time.Now()
		}
	}
}

func (s *mapStream) takeArrivalTimes() (taken map[mapChange]time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken, s.arrivalTimes = s.arrivalTimes, map[mapChange]time.Time{}
	return taken
}

// takePropagationDelays returns, since its last call, the times from the first order that carried a
// placement to its arrival in each map stream. The leader sends that order right after the commit.
func (c *lightCluster) takePropagationDelays() (delays []time.Duration) {
	for _, server := range c.servers {
		for change, arrivalTime := range server.stream.takeArrivalTimes() {
			if orderTime, found := c.orderTimes.Load(change); found {
				delays = append(delays, arrivalTime.Sub(orderTime.(time.Time)))
			}
		}
	}
	c.orderTimes.Clear()
	return delays
}

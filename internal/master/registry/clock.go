package registry

import (
	"slices"
	"time"
)

// minClockOffset exceeds the ordinary delay of a heartbeat.
const minClockOffset = time.Second

// GetClockOffset returns the median wall clock of the live servers less the leader's, or zero if that is below minClockOffset.
func (r *Registry) GetClockOffset() time.Duration {
	var offsets []time.Duration
	for _, server := range r.servers {
		if server.IsLive {
			offsets = append(offsets, server.clockOffset)
		}
	}
	if slices.Sort(offsets); len(offsets) == 0 || offsets[len(offsets)/2].Abs() < minClockOffset {
		return 0
	}
	return offsets[len(offsets)/2]
}

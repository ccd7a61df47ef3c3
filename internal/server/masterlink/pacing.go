package masterlink

import (
	"math/rand/v2"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// One epoch makes 14 servers report and every server fetch the map. A read waits for 6 peers, so it is delayed if all of
// them do that at the same instant. A server with reads therefore adds a random delay to both. See journal/control-bursts.md.
const (
	// readActivityWindow spans two regular heartbeats.
	readActivityWindow = 2 * protocol.HeartbeatInterval
	maxReportDelay     = 100 * time.Millisecond
	// meanWatchDelay is about the period at which a master answers the watches of 1,000 servers.
	meanWatchDelay = 500 * time.Millisecond
)

// recordTraffic takes the traffic of each heartbeat.
func (r *Reporter) recordTraffic(traffic *protocol.TrafficReport) {
	if traffic.ReadCount > 0 {
		r.readTime.Store(new(time.Now()))
	}
}

func (r *Reporter) hasRecentReads() bool {
	readTime := r.readTime.Load()
	return readTime != nil && time.Since(*readTime) < readActivityWindow
}

// drawReportDelay returns the time from a change until its heartbeat.
func (r *Reporter) drawReportDelay() time.Duration {
	if !r.hasRecentReads() {
		return 0
	}
	return rand.N(maxReportDelay)
}

// drawWatchDelay returns the time from the reply to a watch of the map until the next watch.
func (r *Reporter) drawWatchDelay() time.Duration {
	if !r.hasRecentReads() {
		return 0
	}
	return meanWatchDelay/2 + rand.N(meanWatchDelay)
}

package readbarrier

import "time"

const (
	// minHedgeDelay is twice the resolution of the runtime's timers on an idle server.
	minHedgeDelay = 2 * time.Millisecond
	// maxHedgeDelay leaves a read time for one hedge. A shorter one adds polls to an overload.
	maxHedgeDelay = 400 * time.Millisecond
	// minSilenceTimeout exceeds the time for which the answer to a Poll waits for journal writes.
	minSilenceTimeout = 30 * time.Millisecond
	silenceFactor     = 4
	// The gains are reciprocals. Those of all peers together are small, because one round gives many samples.
	peerLatencyGain = 4
	roundTripGain   = 32
	deviationFactor = 4
	medianGain      = 16
	// A round lasts for at most roundFactor medians, and a sync polls the other peers after firstHedgeFactor.
	roundFactor      = 2
	firstHedgeFactor = 4
)

// roundTripEstimate follows the round trips of the digest polls to all peers, in the way of RFC 6298.
type roundTripEstimate struct {
	mean, deviation time.Duration
	// median is zero before the first sample. A few slow peers or one stall multiply the deviation, but not the median.
	median time.Duration
}

// recordSample limits sample, so that the replies of a peer that was paused raise the estimate only gradually.
func (e *roundTripEstimate) recordSample(sample time.Duration) {
	difference := min(sample, 2*e.getHedgeDelay()) - e.mean
	e.mean += difference / roundTripGain
	e.deviation += (difference.Abs() - e.deviation) / roundTripGain
	if e.median == 0 {
		e.median = min(sample, maxHedgeDelay)
	}
	maxStep := e.median/medianGain + 1
	e.median += min(max(sample-e.median, -maxStep), maxStep)
}

// getRoundDuration returns the longest time for which reads wait to share the next round.
func (e *roundTripEstimate) getRoundDuration() time.Duration {
	if e.median == 0 {
		return e.getHedgeDelay()
	}
	return min(roundFactor*e.median, e.getHedgeDelay())
}

// getFirstHedgeDelay returns the time after which a sync polls the peers that its round has left out.
func (e *roundTripEstimate) getFirstHedgeDelay() time.Duration {
	return min(max(firstHedgeFactor*e.median, minHedgeDelay), e.getHedgeDelay())
}

// getHedgeDelay returns the time after which a reply is late, and its poll may be repeated.
func (e *roundTripEstimate) getHedgeDelay() time.Duration {
	return min(max(e.mean+deviationFactor*e.deviation, minHedgeDelay), maxHedgeDelay)
}

// getSilenceTimeout returns the time without a reply after which a peer gets a Poll, whose failure is reported.
func (e *roundTripEstimate) getSilenceTimeout() time.Duration {
	return max(silenceFactor*e.getHedgeDelay(), minSilenceTimeout)
}

func (p *peer) recordReply(sendTime, now Instant) {
	p.isReplyPending, p.replyTime = false, now
	p.latency += (min(now-sendTime, maxHedgeDelay) - p.latency) / peerLatencyGain
}

// isUnresponsive reports whether the peer has answered no poll for duration since it was sent one.
func (p *peer) isUnresponsive(duration time.Duration, now Instant) bool {
	return p.isReplyPending && now >= p.requestTime+duration
}

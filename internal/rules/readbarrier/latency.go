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
)

// roundTripEstimate follows the round trips of the digest polls to all peers, in the way of RFC 6298.
type roundTripEstimate struct {
	mean, deviation time.Duration
}

// recordSample limits sample, so that the replies of a peer that was paused raise the estimate only gradually.
func (e *roundTripEstimate) recordSample(sample time.Duration) {
	difference := min(sample, 2*e.getHedgeDelay()) - e.mean
	e.mean += difference / roundTripGain
	e.deviation += (difference.Abs() - e.deviation) / roundTripGain
}

// getHedgeDelay returns the time after which a reply is late.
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

// isSilent reports whether the peer has answered no poll for duration since it was sent one.
func (p *peer) isSilent(duration time.Duration, now Instant) bool {
	return p.isReplyPending && now >= p.requestTime+duration
}

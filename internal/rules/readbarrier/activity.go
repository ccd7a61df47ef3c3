package readbarrier

import "time"

const (
	// activityDuration is the longest time after a read for which the volume's lease is kept warm.
	activityDuration = 20 * time.Second
	// A server with more than smallClusterPeerCount peers renews leases only while renewing with all of them
	// costs at most maxRenewalsPerRead polls per request. Otherwise an upload whose lease has expired waits for a
	// sync. See journal/scaling.md.
	smallClusterPeerCount = 64
	maxRenewalsPerRead    = 4
)

// readRate counts reads and uploads in windows of one renewal interval.
type readRate struct {
	windowEnd Instant
	readCount int
	// busyExpiry is the time until which reads start renewals. No volume has a later activityRenewal, so
	// after it HasWarmLease fails and every upload is counted.
	busyExpiry Instant
}

// recordActivity counts a read of v, and keeps the lease of v warm if the read rate justifies it.
func (m *Member) recordActivity(v *volume, now Instant) {
	m.countRead(now)
	if now < v.activityRenewal || now >= m.readRate.busyExpiry {
		return
	}
	v.activityRenewal = m.readRate.busyExpiry
	for _, l := range v.links {
		m.extendActivity(l.peer, activityDuration, now)
	}
}

// retryFailingPeers keeps failing peers from waiting for an idle poll while a read of v may need their grants.
func (m *Member) retryFailingPeers(v *volume, now Instant) {
	if v.hasSpareMembers() {
		return
	}
	for _, l := range v.links {
		if l.peer.isFailing {
			m.extendActivity(l.peer, PollTimeout, now)
		}
	}
}

func (m *Member) extendActivity(p *peer, duration time.Duration, now Instant) {
	if now >= p.activityExpiry {
		m.actions.PollPeers = append(m.actions.PollPeers, p.id)
	}
	p.activityExpiry = max(p.activityExpiry, now+duration)
}

func (m *Member) countRead(now Instant) {
	rate := &m.readRate
	if now >= rate.windowEnd {
		rate.windowEnd, rate.readCount = now+m.getRenewalInterval(), 0
	}
	rate.readCount++
	if len(m.peers) <= max(smallClusterPeerCount, rate.readCount*maxRenewalsPerRead) {
		rate.busyExpiry = now + activityDuration/2
	}
}

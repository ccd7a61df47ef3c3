package readbarrier

import "time"

// A new volume costs several hundred Polls, and any other epoch 182 digest polls. If all members send theirs at once, the
// reads of every volume wait for them. So a member with recent reads spreads the polls of a new epoch, unless a
// read waits for that volume. A full sync does not count, because each new log starts one.
// Pacing changes only the time of a poll. See journal/control-bursts.md.
const (
	readActivityWindow = time.Second
	// maxPacingDuration is below the timeout of a sync.
	maxPacingDuration = 500 * time.Millisecond
	pacedPollInterval = 10 * time.Millisecond
	// The digest polls of new epochs wait for minEpochPollDelay and a part of epochPollSpread that differs by process.
	minEpochPollDelay = 40 * time.Millisecond
	epochPollSpread   = 80 * time.Millisecond
)

// pollPacing is the state that the paced polls of all volumes share.
type pollPacing struct {
	// activityEndTime is readActivityWindow after the latest read.
	activityEndTime Instant
	// pollTime is the latest peer.pacedPollTime.
	pollTime Instant
}

func (m *Member) hasRecentReads(now Instant) bool { return now < m.pacing.activityEndTime }

// startPacing precedes the entry of v into a new epoch, and reports whether its polls are paced.
func (m *Member) startPacing(v *volume, now Instant) (isPaced bool) {
	if isPaced = m.hasRecentReads(now) && !v.barriers[ReadQuorum].hasWaitingReads(); isPaced {
		v.pacingEndTime = now + maxPacingDuration
	}
	return isPaced
}

// stopPacing makes the Polls of v due, because a read waits for it.
func (m *Member) stopPacing(v *volume) {
	if v.pacingEndTime == 0 {
		return
	}
	v.pacingEndTime = 0
	for _, l := range v.links {
		if l.priority != noQuery {
			m.actions.PollPeers = append(m.actions.PollPeers, l.peer.id)
		}
	}
}

// reservePollTime returns the time of a Poll of p that is due. The peers whose queries are all paced take turns.
func (m *Member) reservePollTime(p *peer, now Instant) Instant {
	pacingEndTime := Never
	for _, l := range p.unsettledLinks {
		if l.priority != noQuery {
			pacingEndTime = min(pacingEndTime, l.volume.pacingEndTime)
		}
	}
	// The Poll of an unresponsive peer detects its failure.
	if pacingEndTime <= now || pacingEndTime == Never || p.isFailing || p.isUnresponsive(m.syncs.roundTrip.getSilenceTimeout(), now) {
		return now
	}
	if p.pacedPollTime == 0 {
		m.pacing.pollTime = min(max(m.pacing.pollTime, now)+pacedPollInterval, now+maxPacingDuration)
		p.pacedPollTime = m.pacing.pollTime
	}
	return min(p.pacedPollTime, pacingEndTime)
}

// getEpochPollDelay returns the time by which the digest polls of new epochs are later than on an idle server.
func (m *Member) getEpochPollDelay(now Instant) time.Duration {
	if !m.hasRecentReads(now) {
		return 0
	}
	return minEpochPollDelay + time.Duration(uint64(m.bootID)%uint64(epochPollSpread))
}

package readbarrier

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// The leader sends a new epoch to all members at once. So a member that stays caught up gets its grants
// from digest polls, and sends a Poll only to a peer that still has given none after epochPollCount of them.
const (
	// minEpochPollInterval is about the spread of the members' writes of one epoch.
	minEpochPollInterval = 10 * time.Millisecond
	epochPollCount       = 4
)

// epochSyncs holds the volumes with a positive remainingEpochPollCount, which share their polls at pollTime.
type epochSyncs struct {
	volumes  []*volume
	pollTime Instant
}

func (m *Member) startEpochSync(v *volume, now Instant) {
	if len(m.epochSyncs.volumes) == 0 {
		m.scheduleEpochPolls(now)
	}
	if v.remainingEpochPollCount == 0 {
		m.epochSyncs.volumes = append(m.epochSyncs.volumes, v)
	}
	v.remainingEpochPollCount = epochPollCount + 1
	m.resumeSyncs(v, now)
}

func (m *Member) scheduleEpochPolls(now Instant) {
	m.epochSyncs.pollTime = now + max(minEpochPollInterval, m.syncs.roundTrip.getHedgeDelay()) + m.getEpochPollDelay(now)
	m.syncs.wakeTime = min(m.syncs.wakeTime, m.epochSyncs.pollTime)
}

// addEpochSyncsToRound adds the volumes with a new epoch to the polls that a round of reads sends anyway.
func (m *Member) addEpochSyncsToRound(batch protocol.DigestPoll) {
	for _, v := range m.epochSyncs.volumes {
		for _, l := range v.links {
			hasRoom := l.peer.digestPollSequence == batch.Sequence && len(m.actions.DigestPolls[l.peer.digestPollIndex].Volumes) < protocol.MaxDigestPollVolumeCount
			if hasRoom && l.getLatestGrant() == 0 && !l.hasOtherDigest {
				m.addToDigestBatch(l, batch)
			}
		}
	}
}

// advanceEpochSyncs returns the time of its next polls, or Never.
func (m *Member) advanceEpochSyncs(now Instant) Instant {
	syncs := &m.epochSyncs
	if len(syncs.volumes) > 0 && now >= syncs.pollTime {
		batch := m.startDigestBatch(now)
		syncs.volumes = slices.DeleteFunc(syncs.volumes, func(v *volume) bool {
			isAwaited := func(l *link) bool { return l.getLatestGrant() == 0 && !l.peer.isFailing }
			if v.remainingEpochPollCount--; v.remainingEpochPollCount == 0 || !slices.ContainsFunc(v.links, isAwaited) {
				m.endEpochSync(v, now)
				return true
			}
			for _, l := range v.links {
				if isAwaited(l) {
					m.addToDigestBatch(l, batch)
				}
			}
			return false
		})
		m.scheduleEpochPolls(now)
	}
	if len(syncs.volumes) == 0 {
		return Never
	}
	return syncs.pollTime
}

func (m *Member) endEpochSync(v *volume, now Instant) {
	v.remainingEpochPollCount = 0
	m.updateBarriers(v, now)
	for _, l := range v.links {
		if l.getLatestGrant() != 0 {
			l.isPeerCaughtUp = true
			continue
		}
		// The leader has usually delivered the route by the time of a later poll.
		m.deferQuery(l, now)
		l.needsRoute = l.needsRoute || l.peer.deferredPollTime <= now
	}
}

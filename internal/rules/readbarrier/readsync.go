package readbarrier

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// spareSlotCount is the number of slots that a sync polls beyond its quorum, so that one late peer delays no read.
const spareSlotCount = 1

const (
	// arrivalGain is a reciprocal. A sample of the time between two reads is at most maxArrivalFactor round durations.
	arrivalGain      = 8
	maxArrivalFactor = 4
)

// barrier orders the reads of one volume and quorum, and the polls, by sequence numbers.
type barrier struct {
	// A quorum has granted polls numbered syncedSequence or higher. The latest read needs awaitedSequence.
	syncedSequence, awaitedSequence uint64
	isQueued                        bool
}

func (b *barrier) hasWaitingReads() bool { return b.awaitedSequence > b.syncedSequence }

// readSyncs runs the syncs of waiting reads in rounds. The reads that arrive during one round share the polls
// of the next, so the polls per read fall as the load rises.
type readSyncs struct {
	// queued has one element for each barrier with isQueued.
	queued  []Read
	running []runningSync
	// The round with roundSequence ends at roundEndTime, or after pendingReplyCount more replies.
	roundSequence     uint64
	roundEndTime      Instant
	pendingReplyCount int
	wakeTime          Instant
	roundTrip         roundTripEstimate
	// arrivalInterval is the mean time between two reads, and arrivalTime that of the latest.
	arrivalInterval time.Duration
	arrivalTime     Instant
}

// recordArrival limits its sample, so that the first reads of a flood after an idle period end the mean of that period.
func (s *readSyncs) recordArrival(now Instant) {
	sample := min(now-s.arrivalTime, maxArrivalFactor*s.roundTrip.getRoundDuration())
	s.arrivalInterval, s.arrivalTime = s.arrivalInterval+(sample-s.arrivalInterval)/arrivalGain, now
}

// getRoundEndTime returns now if a read that waited for the round would probably share its polls with no other.
func (s *readSyncs) getRoundEndTime(now Instant) Instant {
	if duration := s.roundTrip.getRoundDuration(); s.arrivalInterval <= duration {
		return now + duration
	}
	return now
}

// runningSync repeats its polls, to all peers, at doubling intervals.
type runningSync struct {
	Read
	hedgeTime Instant
}

func (s runningSync) hasEnded(now Instant) bool {
	return s.isSynced() || now >= s.arrivalTime+PollTimeout
}

func (m *Member) queueSync(v *volume, quorum Quorum, now Instant) {
	if b := &v.barriers[quorum]; b.hasWaitingReads() && !b.isQueued {
		b.isQueued = true
		m.syncs.queued = append(m.syncs.queued, Read{Volume: v.id, Quorum: quorum, volume: v, arrivalTime: now})
		m.syncs.wakeTime = min(m.syncs.wakeTime, max(now, m.syncs.roundEndTime))
	}
}

// GetWakeTime returns the time at which the caller must call AdvanceSyncs, or Never. Any event may change it.
func (m *Member) GetWakeTime() Instant { return m.syncs.wakeTime }

// AdvanceSyncs hedges the syncs that are late, and starts the next round if the running one has ended. The caller
// first applies the replies that have arrived. No other event hedges, because further replies may follow it at once.
func (m *Member) AdvanceSyncs(now Instant) {
	syncs := &m.syncs
	syncs.running = slices.DeleteFunc(syncs.running, func(running runningSync) bool {
		return running.hasEnded(now) || now >= running.hedgeTime && !m.canPollDigests(running.Read, now)
	})
	if slices.ContainsFunc(syncs.running, func(running runningSync) bool { return now >= running.hedgeTime }) {
		m.hedgeSyncs(now)
	}
	m.advanceRounds(now)
}

// advanceRounds is AdvanceSyncs without the hedges.
func (m *Member) advanceRounds(now Instant) {
	syncs := &m.syncs
	syncs.running = slices.DeleteFunc(syncs.running, func(running runningSync) bool { return running.hasEnded(now) })
	if len(syncs.queued) > 0 && (syncs.pendingReplyCount <= 0 || now >= syncs.roundEndTime) {
		m.startRound(now)
	}
	syncs.wakeTime = min(m.advanceEpochSyncs(now), m.advanceRefusalWait(now), m.advanceTakeovers(now))
	if len(syncs.queued) > 0 {
		syncs.wakeTime = min(syncs.wakeTime, syncs.roundEndTime)
	}
	for _, running := range syncs.running {
		syncs.wakeTime = min(syncs.wakeTime, running.hedgeTime)
	}
}

func (m *Member) startRound(now Instant) {
	syncs, batch := &m.syncs, m.startDigestBatch(now)
	m.checkPendingPeers(now)
	firstIndex, hedgeDelay := len(syncs.running), syncs.roundTrip.getHedgeDelay()
	for _, read := range syncs.queued {
		b := read.getBarrier()
		b.isQueued, read.sequence, read.arrivalTime = false, b.awaitedSequence, now
		if b.hasWaitingReads() && m.canPollDigests(read, now) {
			syncs.running = append(syncs.running, runningSync{read, now + syncs.roundTrip.getFirstHedgeDelay()})
		}
	}
	syncs.queued = syncs.queued[:0]
	round := syncs.running[firstIndex:]
	countSharedSyncs(round)
	for _, running := range round {
		m.selectPeers(running.Read, batch.Sequence, hedgeDelay, now)
	}
	// A further volume in a poll costs almost nothing, and gives its sync a spare slot.
	pollCount := len(m.actions.DigestPolls)
	for _, running := range round {
		for _, l := range running.volume.links {
			if l.peer.selectedSequence == batch.Sequence {
				m.addToDigestBatch(l, batch)
			}
		}
	}
	m.addEpochSyncsToRound(batch)
	pollCount = len(m.actions.DigestPolls) - pollCount
	// The next round does not wait for the slowest quarter of the peers.
	syncs.roundSequence, syncs.roundEndTime, syncs.pendingReplyCount = batch.Sequence, syncs.getRoundEndTime(now), pollCount-pollCount/4
}

// canPollDigests reports whether digest polls can complete the sync of read. Otherwise it requests the polls that can.
func (m *Member) canPollDigests(read Read, now Instant) bool {
	v := read.volume
	spareCount := v.countAnsweringSlots() - v.countRequiredSlots(read.Quorum, now)
	for _, l := range v.links {
		switch {
		case l.peer.isFailing && spareCount <= spareSlotCount:
			m.retryFailingPeer(l, now)
		case l.peer.isFailing:
		case spareCount < 0:
			// No quorum is possible until markAnswering resumes the sync, or this poll finds a newer epoch.
			m.deferQuery(l, now)
		case !v.isCaughtUp, l.peer.isUnresponsive(m.syncs.roundTrip.getSilenceTimeout(), now):
			m.requestQuery(l)
		}
	}
	return v.isCaughtUp && spareCount >= 0
}

// countSharedSyncs sets syncCount of each peer of round.
func countSharedSyncs(round []runningSync) {
	for _, running := range round {
		for _, l := range running.volume.links {
			l.peer.syncCount = 0
		}
	}
	for _, running := range round {
		for _, l := range running.volume.links {
			l.peer.syncCount++
		}
	}
}

// isPreferredTo ranks the timely peers by the syncs that their poll can serve, and then all peers by their latency.
func (p *peer) isPreferredTo(other *peer, hedgeDelay time.Duration) bool {
	if p.syncCount != other.syncCount && max(p.latency, other.latency) < hedgeDelay {
		return p.syncCount > other.syncCount
	}
	return p.latency < other.latency
}

// selectPeers adds peers to the round with sequence until it has a quorum of read's volume and the spare slots,
// and until their replies can renew a contact that is about to expire.
func (m *Member) selectPeers(read Read, sequence uint64, hedgeDelay time.Duration, now Instant) {
	v := read.volume
	isReliable := func(l *link) bool {
		return !l.hasOtherDigest && !l.peer.isFailing && !l.peer.isUnresponsive(hedgeDelay, now)
	}
	slots := v.selectSlots(true, func(l *link) bool {
		return l.peer.selectedSequence == sequence && isReliable(l) && l.peer.latency < hedgeDelay
	})
	// addPeers adds the best peers outside excluded, until both sets together have quorum and the spare slots.
	addPeers := func(excluded clustermap.SlotSet, quorum Quorum) {
		for (slots | excluded).CountSlots() < quorum.CountSlots()+spareSlotCount {
			var best *link
			for _, l := range v.links {
				if !(slots | excluded).HasSlot(l.slot) && isReliable(l) && (best == nil || l.peer.isPreferredTo(best.peer, hedgeDelay)) {
					best = l
				}
			}
			if best == nil {
				v.selectAnsweringPeers(sequence)
				return
			}
			best.peer.selectedSequence = sequence
			slots.AddSlot(best.slot)
		}
	}
	addPeers(0, read.Quorum)
	if lasting := v.selectContactSlots(now + contactRenewalMargin); !lasting.IsQuorum() {
		addPeers(lasting, FullQuorum)
	}
}

func (v *volume) selectAnsweringPeers(sequence uint64) {
	for _, l := range v.links {
		if !l.peer.isFailing {
			l.peer.selectedSequence = sequence
		}
	}
}

// hedgeSyncs polls the peers that the rounds of the late syncs have left out, and again those whose poll or reply may be lost.
// The syncs share those polls, because all of them are late on an overloaded server.
func (m *Member) hedgeSyncs(now Instant) {
	batch, hedgeDelay := m.startDigestBatch(now), m.syncs.roundTrip.getHedgeDelay()
	for index := range m.syncs.running {
		running := &m.syncs.running[index]
		if now < running.hedgeTime {
			continue
		}
		running.hedgeTime = now + max(now-running.arrivalTime, hedgeDelay)
		for _, l := range running.volume.links {
			isInFlight := l.digestPollSequence >= running.sequence && now < l.digestPollTime+hedgeDelay
			if !l.peer.isFailing && !isInFlight && l.getClaimedGrant() < running.sequence {
				m.addToDigestBatch(l, batch)
			}
		}
	}
}

// retryFailingPeer keeps a peer from waiting for its backoff while a read may need its grant.
func (m *Member) retryFailingPeer(l *link, now Instant) {
	if now >= l.peer.retryExpiry {
		m.actions.PollPeers = append(m.actions.PollPeers, l.peer.id)
	}
	l.peer.retryExpiry = now + PollTimeout
	m.requestQuery(l)
}

// markAnswering records a reply or a poll of p, and resumes the syncs that have waited for it.
func (m *Member) markAnswering(p *peer, now Instant) {
	if !p.isFailing {
		return
	}
	p.isFailing, p.isReplyPending = false, false
	m.actions.PollPeers = append(m.actions.PollPeers, p.id)
	for _, l := range p.links {
		m.resumeSyncs(l.volume, now)
	}
}

func (m *Member) resumeSyncs(v *volume, now Instant) {
	for quorum := range quorumCount {
		m.queueSync(v, quorum, now)
	}
}

// updateBarriers counts the grants of v.
func (m *Member) updateBarriers(v *volume, now Instant) {
	if !v.isCaughtUp {
		return
	}
	oldest := v.sortSlotGrants((*link).getReadGrant).getOldest(FullQuorum)
	for _, quorum := range [...]Quorum{FullQuorum, ReadQuorum} {
		if quorum == ReadQuorum && v.isClaimed && v.hasContact(now) {
			oldest = max(oldest, v.sortSlotGrants((*link).getClaimedGrant).getOldest(ReadQuorum))
		}
		if b := &v.barriers[quorum]; oldest > b.syncedSequence {
			m.wakeReads(v)
			b.syncedSequence = oldest
		}
	}
	// Each further epoch could replace a member that still has contact with an earlier process of this server.
	isWithheld := v.awaitsTakeover && v.syncedEpoch != clustermap.Epoch{}
	if !v.hasSyncedEpoch() && !isWithheld && v.sortSlotGrants((*link).getLatestGrant).getOldest(FullQuorum) != 0 {
		v.syncedEpoch, v.syncedEpochStart, v.isAwaitedByPeer = v.Placement.Epoch, now, false
		m.actions.ReportVolumes = append(m.actions.ReportVolumes, v.id)
	}
}

// slotGrants holds the latest grant of each other slot, in ascending order.
type slotGrants [clustermap.ShardCount]uint64

func (v *volume) sortSlotGrants(getGrant func(*link) uint64) (grants slotGrants) {
	for _, l := range v.links {
		if l.slot != v.slot {
			grants[l.slot] = max(grants[l.slot], getGrant(l))
		}
	}
	slices.Sort(grants[:])
	return grants
}

// getOldest returns the oldest grant that quorum needs beside the server's own slot.
func (g slotGrants) getOldest(quorum Quorum) uint64 {
	peerGrantCount := quorum.CountSlots() - 1
	return g[len(g)-peerGrantCount]
}

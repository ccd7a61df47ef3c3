package readbarrier

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// readSyncs runs the syncs of waiting reads in rounds. The reads that arrive during one round share the polls
// of the next, so the polls per read fall as the load rises.
type readSyncs struct {
	queued []*volume
	// running is the last read of the latest round. Its arrivalTime is the start of that round.
	running Read
}

func (s *readSyncs) isRunning(now Instant) bool {
	read := s.running
	return read.volume != nil && read.volume.syncedSequence < read.sequence && now < read.arrivalTime+WidenDelay
}

func (m *Member) queueSync(v *volume, now Instant) {
	if !slices.Contains(m.readSyncs.queued, v) {
		m.readSyncs.queued = append(m.readSyncs.queued, v)
	}
	m.continueSyncs(now)
}

// continueSyncs starts the next round once the running one has ended or is late.
func (m *Member) continueSyncs(now Instant) {
	syncs := &m.readSyncs
	if syncs.isRunning(now) {
		return
	}
	for _, v := range syncs.queued {
		switch {
		case !v.hasWaitingReads():
		case v.countAnsweringSlots() < clustermap.QuorumSize:
			m.deferSync(v, now)
		default:
			m.queryQuorum(v, now)
			syncs.running = Read{volume: v, sequence: v.awaitedSequence, arrivalTime: now}
		}
	}
	syncs.queued = syncs.queued[:0]
}

// deferSync leaves the sync of v to markAnswering, because no quorum is possible until a failing peer replies.
// The other peers are only asked for a newer epoch.
func (m *Member) deferSync(v *volume, now Instant) {
	for _, l := range v.links {
		l.isSpare = true
		m.deferEpochQuery(l, now)
	}
	m.querySpares(v)
}

// markAnswering records a reply or a poll of p.
func (m *Member) markAnswering(p *peer) {
	if p.isFailing {
		p.isFailing = false
		for _, l := range p.links {
			m.querySpares(l.volume)
		}
	}
}

// quorumPreferences selects the peers of a sync, the cheapest first: a poll that is due anyway costs nothing,
// and one that follows a poll in flight costs time.
var quorumPreferences = [...]func(*peer) bool{
	func(p *peer) bool { return p.hasReadQuery },
	func(p *peer) bool { return !p.isPolling },
	func(*peer) bool { return true },
}

// queryQuorum queries just enough responsive peers for a quorum, or all peers if there are too few.
func (m *Member) queryQuorum(v *volume, now Instant) {
	var slots clustermap.SlotSet
	slots.AddSlot(v.slot)
	for _, l := range v.links {
		l.isSpare = true
	}
	for _, isPreferred := range quorumPreferences {
		for _, l := range v.links {
			if l.isSpare && !slots.IsQuorum() && l.isPeerCaughtUp && l.peer.isResponsive(now) && isPreferred(l.peer) {
				l.isSpare, l.peer.hasReadQuery = false, true
				slots.AddSlot(l.slot)
				m.requestQuery(l)
			}
		}
	}
	if !slots.IsQuorum() {
		m.querySpares(v)
	}
}

func (p *peer) isResponsive(now Instant) bool {
	return !p.isFailing && (!p.isPolling || now < p.pollTime+WidenDelay)
}

// WidenSync queries the peers that StartRead left out or queued. The caller calls it once read has waited for WidenDelay.
func (m *Member) WidenSync(read Read) {
	m.continueSyncs(read.arrivalTime + WidenDelay)
	m.querySpares(read.volume)
}

func (m *Member) querySpares(v *volume) {
	if !v.hasWaitingReads() {
		return
	}
	canReachQuorum := v.countAnsweringSlots() >= clustermap.QuorumSize
	for _, l := range v.links {
		if l.isSpare && (canReachQuorum || l.peer.isFailing) {
			l.isSpare = false
			m.requestQuery(l)
		}
	}
}

package readbarrier

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// refusalTimeout is how long a boot's first catch-up waits for the peers beyond its quorum. The quorum may be rolled back
// too, so that only another peer knows of a missed boot. Every start beside an unresponsive peer takes that much longer.
const refusalTimeout = 100 * time.Millisecond

// refusalWait precedes the establishment of the boot, after which no peer can refuse it for a missed one.
type refusalWait struct {
	// isStarted is set by the first quorum. deadline is zero until the next AdvanceSyncs.
	isStarted, isFinished bool
	deadline              Instant
}

// awaitsRefusals reports whether a catch-up that has its quorum must wait, and starts that wait.
func (m *Member) awaitsRefusals() bool {
	wait := &m.refusalWait
	if wait.isFinished || m.boot.previousVersion == 0 || m.boot.IsEstablished() {
		return false
	}
	if !wait.isStarted {
		wait.isStarted, m.syncs.wakeTime = true, 0
	}
	return true
}

// advanceRefusalWait ends the wait once each peer has replied or failed. It returns its deadline, or Never.
func (m *Member) advanceRefusalWait(now Instant) Instant {
	wait := &m.refusalWait
	if !wait.isStarted || wait.isFinished {
		return Never
	}
	if wait.deadline == 0 {
		wait.deadline = now + refusalTimeout
	}
	for _, p := range m.peers {
		if now < wait.deadline && len(p.links) > 0 && !p.isFailing && !slices.ContainsFunc(p.links, func(l *link) bool { return l.isMerged }) {
			return wait.deadline
		}
	}
	wait.isFinished = true
	m.updateCatchUps()
	return Never
}

// hasEnoughJournals reports whether the merged journals of v include one with each acknowledged tombstone.
func (m *Member) hasEnoughJournals(v *volume, merged clustermap.SlotSet) bool {
	if v.isRollbackAccepted && v.Placement.NeedsTombstones {
		// The epoch allows no read, and ends only once a quorum has the tombstones.
		return true
	}
	isIntact := v.Condition == tombstone.Intact
	if v.selectSlots(isIntact, func(l *link) bool { return l.isIntact }).CountSlots() < clustermap.MinIntactJournalCount {
		return false
	}
	current := v.selectSlots(isIntact, func(l *link) bool { return l.mayBeCurrent })
	if m.boot.mayHaveRolledBack(v.id) {
		// An old address book cannot tell whether a peer has missed a boot too.
		current = v.selectSlots(false, func(l *link) bool { return l.isMergedAfterCatchUp })
	}
	return v.isRollbackAccepted || current.CountSlots() >= v.Placement.CountRequiredCurrentJournals(merged.CountSlots())
}

// AcceptRollback lets a rolled-back journal catch up with a quorum of other such journals, so deletes may be lost.
// Under a forced epoch, it does so for a damaged journal too.
func (m *Member) AcceptRollback(id clustermap.VolumeID) {
	if v := m.volumes[id]; v != nil && (m.isRolledBack(v) || v.isMember && !v.isCaughtUp && v.Placement.NeedsTombstones) {
		v.isRollbackAccepted = true
		m.updateCatchUp(v)
	}
}

func (m *Member) isRolledBack(v *volume) bool {
	return v.isMember && !v.isCaughtUp && m.boot.mayHaveRolledBack(v.id)
}

// reportRollback reports every volume once the boot has detected a rollback.
func (m *Member) reportRollback() {
	if !m.hasReportedRollback && m.boot.isRolledBack.Load() {
		m.hasReportedRollback = true
		for id := range m.volumes {
			m.actions.ReportVolumes = append(m.actions.ReportVolumes, id)
		}
	}
}

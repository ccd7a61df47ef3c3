package lease

import "github.com/bellhaven-photos/bellstore/internal/clustermap"

// GetPollSequence returns the number of the next poll, for NeedsSync.
func (m *Member) GetPollSequence() uint64 { return m.nextSequence }

// NeedsSync reports whether a read of a member's volume would still wait, had it arrived before the poll numbered
// sequence. It requests no poll, so one grant for all shared volumes from each peer can answer any number of calls.
func (m *Member) NeedsSync(id clustermap.VolumeID, sequence uint64, now Instant) bool {
	v := m.volumes[id]
	if v == nil || !v.isMember {
		return false
	}
	m.updateLease(v, now)
	return m.CheckRead(Read{volume: v, sequence: sequence}) != Allowed
}

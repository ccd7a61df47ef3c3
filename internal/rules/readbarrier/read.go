package readbarrier

import "github.com/bellhaven-photos/bellstore/internal/clustermap"

// Verdict is the result of the lease check of a read.
type Verdict uint8

const (
	// Waiting means that the read needs more replies.
	Waiting Verdict = iota
	// Allowed means that the journal holds every delete that was acknowledged before the read started.
	Allowed
	// NotMember means that the server holds no slot of the volume.
	NotMember
	// NoQuorum means that polls of too many slots have failed since the read arrived, or that the quorum may lack tombstones.
	NoQuorum
)

// Read is a read that waits for a sync that starts after its arrival.
type Read struct {
	volume      *volume
	sequence    uint64
	arrivalTime Instant
}

// HasWarmLease is the fast path of ReuseLease. It does not modify m, and false only means that
// ReuseLease must decide.
func (m *Member) HasWarmLease(id clustermap.VolumeID, now Instant) bool {
	v := m.volumes[id]
	return v != nil && now < v.activityRenewal && now < v.leaseExpiry
}

// ReuseLease reports whether earlier grants give a lease, and then keeps it warm. That suffices for an upload,
// but never for a read: the clock of now may have been stopped while a delete bypassed this member.
func (m *Member) ReuseLease(id clustermap.VolumeID, now Instant) bool {
	v := m.volumes[id]
	if v == nil || !v.isMember || v.isCreationPending {
		return false
	}
	if m.updateLease(v, now); now >= v.leaseExpiry {
		return false
	}
	m.recordActivity(v, now)
	return true
}

// StartRead starts the sync of a read that has arrived. The verdict is NotMember or Waiting, after which the
// caller passes the Read to CheckRead.
func (m *Member) StartRead(id clustermap.VolumeID, now Instant) (Read, Verdict) {
	v := m.volumes[id]
	if v == nil || !v.isMember || v.isCreationPending {
		return Read{}, NotMember
	}
	m.recordActivity(v, now)
	m.retryFailingPeers(v, now)
	m.updateLease(v, now)
	v.awaitedSequence = m.nextSequence
	m.queueSync(v, now)
	return Read{volume: v, sequence: m.nextSequence, arrivalTime: now}, Waiting
}

// CheckRead returns the verdict on a waiting read. It does not modify m, and Allowed depends on no clock.
func (m *Member) CheckRead(read Read) Verdict {
	v := read.volume
	canReply := func(l *link) bool {
		return !l.peer.isFailing || l.peer.failureTime < read.arrivalTime || max(l.grant.sequence, l.olderEpochGrant.sequence) >= read.sequence
	}
	switch {
	case !v.isMember:
		return NotMember
	case v.Placement.NeedsTombstones:
		return NoQuorum
	case v.isCaughtUp && v.syncedSequence >= read.sequence:
		return Allowed
	case !v.selectSlots(true, canReply).IsQuorum():
		return NoQuorum
	}
	return Waiting
}

// IsQuorumFailing reports whether read has waited for one retry of the failing peers, and a quorum still needs one of them.
// A poll that a partition swallows fails only after PollTimeout, so CheckRead reports NoQuorum much later.
func (m *Member) IsQuorumFailing(read Read, now Instant) bool {
	return now >= read.arrivalTime+activeRetryInterval && read.volume.countAnsweringSlots() < clustermap.QuorumSize
}

// HasQuorumReplied reports whether the server and the peers that have answered a poll after startTime hold a quorum
// of the volume's slots. That shows that they are reachable, and nothing about any journal.
func (m *Member) HasQuorumReplied(id clustermap.VolumeID, startTime Instant) bool {
	v := m.volumes[id]
	return v != nil && v.isMember && v.selectSlots(true, func(l *link) bool { return l.peer.replyTime > max(startTime, 0) }).IsQuorum()
}

// HasPeerReplied reports whether server has answered a poll after startTime.
func (m *Member) HasPeerReplied(server clustermap.ServerID, startTime Instant) bool {
	p := m.peers[server]
	return p != nil && p.replyTime > max(startTime, 0)
}

func (m *Member) wakeReads(v *volume) {
	if v.hasWaitingReads() {
		m.actions.WakeReads = append(m.actions.WakeReads, v.id)
	}
}

package readbarrier

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/attachment"
)

// maxUploadReplyAge is the time for which the replies of a quorum spare the uploads of a volume a sync.
const maxUploadReplyAge = time.Second

// Quorum selects the number of slots that a sync needs.
type Quorum uint8

const (
	// ReadQuorum finds every acknowledged delete. Without contact, a sync with it needs the slots of FullQuorum.
	ReadQuorum Quorum = iota
	// FullQuorum overlaps every other quorum, so it also finds later boots and the newest epoch that a quorum has persisted.
	FullQuorum
	quorumCount
)

// CountSlots returns the size of q.
func (q Quorum) CountSlots() int {
	if q == ReadQuorum {
		return clustermap.ReadQuorumSize
	}
	return clustermap.QuorumSize
}

// Verdict is the state of a Read.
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

// Read is a request that waits for a sync that starts after its arrival. It may be abandoned.
type Read struct {
	Volume clustermap.VolumeID
	Quorum Quorum

	// volume is nil if the server was no member at the arrival.
	volume      *volume
	sequence    uint64
	arrivalTime Instant
	// The other fields are set by RequireAttachment.
	peerAttachment                  clustermap.Attachment
	requiresAttachment, wasWithheld bool
}

// RequireAttachment follows StartRead at once if a client gets the answer. peer is that of attachment.AllowsReads.
func (r *Read) RequireAttachment(peer clustermap.Attachment) {
	r.requiresAttachment, r.peerAttachment = true, peer
	r.wasWithheld = r.IsWithheld()
}

// IsWithheld reports whether the volume may lack deletes of the peer site, now or at the arrival.
func (r Read) IsWithheld() bool {
	return r.wasWithheld || r.requiresAttachment && r.volume != nil && !attachment.AllowsReads(r.volume.Placement, r.peerAttachment)
}

func (r Read) getBarrier() *barrier { return &r.volume.barriers[r.Quorum] }

func (r Read) isSynced() bool { return r.getBarrier().syncedSequence >= r.sequence }

// StartRead starts the sync of a request that has arrived.
func (m *Member) StartRead(id clustermap.VolumeID, quorum Quorum, now Instant) Read {
	read := Read{Volume: id, Quorum: quorum, sequence: m.nextSequence, arrivalTime: now}
	if quorum == ReadQuorum {
		m.pacing.activityEndTime = now + readActivityWindow
	}
	if v := m.volumes[id]; v != nil && v.isMember && !v.isCreationPending {
		read.volume = v
		if quorum == ReadQuorum {
			m.stopPacing(v)
		}
		read.getBarrier().awaitedSequence = read.sequence
		m.syncs.recordArrival(now)
		m.queueSync(v, quorum, now)
		m.advanceRounds(now)
	}
	return read
}

// CheckRead returns the verdict on read. It does not modify m.
func (m *Member) CheckRead(read Read) Verdict {
	v := read.volume
	canReply := func(l *link) bool {
		return !l.peer.isFailing || l.peer.failureTime < read.arrivalTime || l.getReadGrant() >= read.sequence
	}
	switch {
	case v == nil || !v.isMember:
		return NotMember
	case v.Placement.NeedsTombstones, read.IsWithheld():
		return NoQuorum
	case v.isCaughtUp && read.isSynced():
		return Allowed
	case v.selectSlots(true, canReply).CountSlots() < v.countRequiredSlots(read.Quorum, read.arrivalTime):
		return NoQuorum
	}
	return Waiting
}

// IsQuorumFailing reports whether read has waited for one retry of the failing peers, and its quorum still needs one of them.
// A poll that a partition drops fails only after PollTimeout, so CheckRead reports NoQuorum much later.
func (m *Member) IsQuorumFailing(read Read, now Instant) bool {
	return now >= read.arrivalTime+activeRetryInterval && read.volume.countAnsweringSlots() < read.volume.countRequiredSlots(read.Quorum, now)
}

// ListAwaitedPeers returns the peers that have given read no grant, and are failing or owe the reply to a poll.
func (m *Member) ListAwaitedPeers(read Read) (peers []clustermap.ServerID) {
	if read.volume == nil {
		return nil
	}
	for _, l := range read.volume.links {
		if l.getReadGrant() < read.sequence && (l.peer.isFailing || l.peer.isReplyPending) {
			peers = append(peers, l.peer.id)
		}
	}
	return peers
}

// HasQuorumReplied reports whether the server and the peers that have answered a poll after startTime hold a quorum
// of the volume's slots. That shows that they are reachable, and nothing about any journal.
func (m *Member) HasQuorumReplied(id clustermap.VolumeID, startTime Instant) bool {
	v := m.volumes[id]
	return v != nil && v.isMember && v.selectSlots(true, func(l *link) bool { return l.peer.replyTime > max(startTime, 0) }).IsQuorum()
}

// NeedsSyncForUpload reports whether a primary must complete a full sync before it takes an upload. No promise depends on
// that sync. It only keeps replicas that are cut off from their members from taking photos that nobody could read yet.
func (m *Member) NeedsSyncForUpload(id clustermap.VolumeID, now Instant) bool {
	if !m.HasQuorumReplied(id, now-maxUploadReplyAge) {
		return true
	}
	v := m.volumes[id]
	return v.isCreationPending || !v.hasSyncedEpoch()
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

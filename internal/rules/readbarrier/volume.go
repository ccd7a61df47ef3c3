package readbarrier

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

type volume struct {
	tombstone.State
	id       clustermap.VolumeID
	digest   uint64
	isMember bool
	slot     int
	// isCreationPending is set while State is not durable. The server then only sends and answers polls.
	isCreationPending bool
	// links has an entry for each other member of the current epoch, and none unless isMember.
	links []*link
	// joinSequence is that of the first poll since the server got its slot. An earlier poll may
	// describe tombstones that were dropped since.
	joinSequence uint64
	// isCaughtUp implies isMember.
	isCaughtUp bool

	// The lease covers an upload that arrives before leaseExpiry.
	leaseExpiry Instant
	// syncedEpochStart is the time of the first lease whose grants were all of syncedEpoch.
	syncedEpoch      clustermap.Epoch
	syncedEpochStart Instant

	// A quorum has granted polls numbered syncedSequence or higher.
	syncedSequence uint64
	// awaitedSequence is the syncedSequence that the latest waiting read needs.
	awaitedSequence uint64
	// isAwaitedByPeer is set if a peer with a waiting read has got no grant since the last new lease epoch.
	isAwaitedByPeer bool
	// activityRenewal is the time after which a read must extend the activity of the peers.
	activityRenewal Instant
}

type queryPriority uint8

const (
	noQuery queryPriority = iota
	// epochQuery waits for peer.epochPollTime or any earlier poll, so that many new epochs share one poll.
	epochQuery
	backgroundQuery
	// firstGrantQuery follows a peer's announcement that it gives grants. The poll in flight may have
	// crossed that announcement, and its grant then cancels the query.
	firstGrantQuery
	urgentQuery
	// awaitedQuery is never stored in a link: getPriority derives it.
	awaitedQuery
)

// link is what a member knows of one peer's journal of one volume, under one epoch.
type link struct {
	volume *volume
	peer   *peer
	slot   int
	// firstSequence is that of the first poll whose digest covers the link.
	firstSequence uint64
	priority      queryPriority
	// isUnsettled is set while the link is in peer.unsettledLinks, and for good once an epoch has replaced it.
	isUnsettled    bool
	needsRoute     bool
	cursor         protocol.JournalCursor
	isPeerCaughtUp bool
	// hasFailedWrite is that of the latest delta.
	hasFailedWrite bool
	// isSpare is set if the latest waiting read has not queried the peer.
	isSpare bool
	// isMerged is set once all of the peer's journal is persisted here, and isIntact if it was undamaged.
	isMerged, isIntact bool
	// mayBeCurrent is set if that journal was neither damaged nor rolled back, and isMergedAfterCatchUp if it had caught up.
	mayBeCurrent, isMergedAfterCatchUp bool
	grant                              grant
	// olderEpochGrant lets reads continue while the peer's disk is slow to persist the current epoch.
	// It does not count toward syncedEpoch, on which the master and the deletes rely.
	olderEpochGrant grant
}

// grant is a complete reply of a caught-up peer. The zero value is no grant.
type grant struct {
	sequence uint64
	expiry   Instant
}

func computeDigest(state tombstone.State) uint64 {
	placement := state.Placement
	encoded := make([]byte, 0, 32)
	for _, field := range [...]uint64{uint64(placement.Volume), placement.Epoch.Incarnation, placement.Epoch.Counter, state.Log.Digest} {
		encoded = binary.BigEndian.AppendUint64(encoded, field)
	}
	return xxhash.Sum64(encoded)
}

// findLink returns nil unless both this server and id are members. v may be nil.
func (v *volume) findLink(id clustermap.ServerID) *link {
	if v == nil {
		return nil
	}
	for _, l := range v.links {
		if l.peer.id == id {
			return l
		}
	}
	return nil
}

func (v *volume) isDamaged() bool { return v.Condition != tombstone.Intact && !v.isCaughtUp }

func (v *volume) hasSyncedEpoch() bool { return v.syncedEpoch == v.Placement.Epoch }

func (v *volume) hasWaitingReads() bool { return v.awaitedSequence > v.syncedSequence }

func (v *volume) isAwaited() bool { return v.hasWaitingReads() || v.isAwaitedByPeer }

func (v *volume) awaitsGrants() bool { return v.hasWaitingReads() || !v.hasSyncedEpoch() }

// getPriority raises a queued query if a read waits for it, here or on a peer that needs this member's grant.
func (l *link) getPriority() queryPriority {
	if l.priority != noQuery && l.volume.isAwaited() {
		return awaitedQuery
	}
	return l.priority
}

func (l *link) getLatestGrant() grant {
	if shared := l.peer.sharedGrant; shared.sequence >= max(l.firstSequence, l.grant.sequence) {
		return shared
	}
	return l.grant
}

func (l *link) getReadGrant() grant {
	if latest := l.getLatestGrant(); latest.sequence >= l.olderEpochGrant.sequence {
		return latest
	}
	return l.olderEpochGrant
}

// recordOlderEpochGrant reports whether delta is a new grant under an older epoch. Its poll must follow the
// current epoch, because only then had a quorum merged the deletes of the older ones.
func (l *link) recordOlderEpochGrant(delta *protocol.JournalDelta, received grant) bool {
	isGrant := l.volume.Placement.Epoch.IsAfter(delta.Epoch) && delta.IsCaughtUp && !delta.IsTruncated &&
		received.sequence >= l.firstSequence && received.sequence > l.olderEpochGrant.sequence
	if isGrant {
		l.olderEpochGrant = received
	}
	return isGrant
}

// selectSlots returns the slots of the links that match, and the server's own if includesSelf.
func (v *volume) selectSlots(includesSelf bool, matches func(*link) bool) (slots clustermap.SlotSet) {
	if includesSelf {
		slots.AddSlot(v.slot)
	}
	for _, l := range v.links {
		if matches(l) {
			slots.AddSlot(l.slot)
		}
	}
	return slots
}

// countAnsweringSlots counts the server's own slot, and those whose last poll has not failed.
func (v *volume) countAnsweringSlots() int {
	return v.selectSlots(true, func(l *link) bool { return !l.peer.isFailing }).CountSlots()
}

// hasSpareMembers reports whether a quorum of the members that answer polls remains without two slow ones.
func (v *volume) hasSpareMembers() bool { return v.countAnsweringSlots() >= clustermap.QuorumSize+2 }

func (m *Member) updateCatchUp(v *volume) {
	// A fence excludes earlier leaders, and those have no order for a volume that was created since.
	isNewerThanFence := v.Placement.IsInitial() && v.Placement.Epoch.Incarnation >= m.pendingFence
	if v.isCaughtUp || m.pendingFence != 0 && !isNewerThanFence {
		return
	}
	merged := v.selectSlots(true, func(l *link) bool { return l.isMerged })
	intact := m.selectIntactSlots(v, merged)
	if !merged.IsQuorum() || intact.CountSlots() < clustermap.MinIntactJournalCount {
		return
	}
	m.boot.establish()
	v.isCaughtUp = true
	if m.boot.HasRolledBackJournals() && m.IsCaughtUp() {
		m.boot.hasRolledBackJournals.Store(false)
	}
	if v.Condition == tombstone.Damaged {
		m.actions.MarkIntact = append(m.actions.MarkIntact, v.id)
	}
	// The queries tell the peers that this member gives grants now.
	for _, l := range v.links {
		m.requestQuery(l)
	}
}

// selectIntactSlots returns the merged slots that show no loss. A rollback counts as one while another slot could add a tombstone.
func (m *Member) selectIntactSlots(v *volume, merged clustermap.SlotSet) clustermap.SlotSet {
	switch isIntact := v.Condition == tombstone.Intact; {
	case merged.CountSlots() == clustermap.ShardCount:
		return v.selectSlots(isIntact, func(l *link) bool { return l.isIntact })
	case m.boot.mayHaveRolledBack(v.id):
		// An old address book cannot tell whether a peer has missed a boot too.
		return v.selectSlots(false, func(l *link) bool { return l.isMergedAfterCatchUp })
	default:
		return v.selectSlots(isIntact, func(l *link) bool { return l.mayBeCurrent })
	}
}

// findQuorumGrant returns the oldest grant that a quorum needs, among the latest of each other slot.
func (v *volume) findQuorumGrant(getGrant func(*link) grant) grant {
	var grants [clustermap.ShardCount]grant
	for _, l := range v.links {
		if latest := getGrant(l); l.slot != v.slot && latest.sequence > grants[l.slot].sequence {
			grants[l.slot] = latest
		}
	}
	// A later poll expires no earlier, so this order is by expiry too.
	slices.SortFunc(grants[:], func(a, b grant) int { return cmp.Compare(b.sequence, a.sequence) })
	const peerGrantCount = clustermap.QuorumSize - 1
	return grants[peerGrantCount-1]
}

func (m *Member) updateLease(v *volume, now Instant) {
	if !v.isCaughtUp {
		return
	}
	oldest := v.findQuorumGrant((*link).getReadGrant)
	if oldest.sequence > v.syncedSequence {
		m.wakeReads(v)
		v.syncedSequence = oldest.sequence
	}
	if oldest.expiry <= now {
		return
	}
	v.leaseExpiry = oldest.expiry
	if v.hasSyncedEpoch() {
		return
	}
	if oldest = v.findQuorumGrant((*link).getLatestGrant); oldest.expiry > now {
		v.syncedEpoch, v.syncedEpochStart, v.isAwaitedByPeer = v.Placement.Epoch, now, false
		m.actions.ReportVolumes = append(m.actions.ReportVolumes, v.id)
	}
}

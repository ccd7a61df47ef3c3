package readbarrier

import (
	"encoding/binary"
	"maps"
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
	earlier  earlierDigests
	isMember bool
	slot     int
	// isCreationPending is set while State is not durable. The server then only sends and answers polls.
	isCreationPending bool
	// links has an entry for each other member of the current epoch, and none unless isMember.
	links []*link
	// joinSequence is that of the first poll since the server got its slot. An earlier poll may
	// describe tombstones that were dropped since.
	joinSequence uint64
	// isCaughtUp implies isMember, and isClaimed implies isCaughtUp.
	isCaughtUp, isClaimed bool
	// While awaitsTakeover is set, the server confirms no delete and syncs at most one epoch. takeoverEndTime is valid if isClaimed.
	awaitsTakeover  bool
	takeoverEndTime Instant
	// isRollbackAccepted is set from AcceptRollback until the catch-up.
	isRollbackAccepted bool

	// syncedEpochStart is the time of the first full sync whose grants were all of syncedEpoch.
	syncedEpoch             clustermap.Epoch
	syncedEpochStart        Instant
	remainingEpochPollCount int
	// pacingEndTime is the time until which the queries of the volume may wait for peer.pacedPollTime.
	pacingEndTime Instant

	barriers [quorumCount]barrier
	// isAwaitedByPeer is set if a peer with a waiting read has got no grant since the last change of syncedEpoch.
	isAwaitedByPeer bool
}

type queryPriority uint8

const (
	noQuery queryPriority = iota
	// deferredQuery waits for peer.deferredPollTime or any earlier poll, so that many queries share one poll.
	deferredQuery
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
	// querySequence is that of the latest poll with a query for the link.
	querySequence uint64
	// isUnsettled is set while the link is in peer.unsettledLinks, and for good once an epoch has replaced it.
	isUnsettled    bool
	needsRoute     bool
	cursor         protocol.JournalCursor
	isPeerCaughtUp bool
	// isPeerBlocked is IsCatchUpBlocked of the latest delta.
	isPeerBlocked bool
	// digestPollSequence and digestPollTime are those of the latest digest poll that had the volume.
	digestPollSequence uint64
	digestPollTime     Instant
	// hasOtherDigest is set if the latest reply to a digest poll was no grant.
	hasOtherDigest bool
	// isMerged is set once all of the peer's journal is persisted here, and isIntact if it was undamaged.
	isMerged, isIntact bool
	// mayBeCurrent is set if that journal was neither damaged nor rolled back, and isMergedAfterCatchUp if it had caught up.
	mayBeCurrent, isMergedAfterCatchUp bool
	// grant is the sequence number of the latest poll that the peer has answered completely and caught up, or zero.
	grant uint64
	// olderEpochGrant lets reads continue while the peer's disk is slow to persist the current epoch.
	// It does not count toward syncedEpoch, on which the master relies.
	olderEpochGrant uint64
	// unclaimedGrant is the sequence number of the latest poll that the peer has answered before its claim.
	unclaimedGrant uint64
	witness        witnessInterval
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

func (v *volume) hasWaitingReads() bool {
	return v.barriers[ReadQuorum].hasWaitingReads() || v.barriers[FullQuorum].hasWaitingReads()
}

func (v *volume) isAwaited() bool { return v.hasWaitingReads() || v.isAwaitedByPeer }

func (v *volume) awaitsGrants() bool { return v.hasWaitingReads() || !v.hasSyncedEpoch() }

// isPeerJoining reports whether the peer has not caught up, although it answers polls, and can poll and write.
func (l *link) isPeerJoining() bool {
	return !l.isPeerCaughtUp && !l.peer.isFailing && !l.isPeerBlocked
}

// isSettling reports whether either end has yet to finish its entry into the epoch.
func (l *link) isSettling() bool {
	return !l.volume.hasSyncedEpoch() || !l.volume.isClaimed || l.volume.isCreationPending || l.isPeerJoining()
}

// getPriority raises a queued query if a read waits for it, here or on a peer that needs this member's grant.
func (l *link) getPriority() queryPriority {
	if l.priority != noQuery && l.volume.isAwaited() {
		return awaitedQuery
	}
	return l.priority
}

func (l *link) getLatestGrant() uint64 {
	if shared := l.peer.sharedGrant; shared >= l.firstSequence {
		return max(shared, l.grant)
	}
	return l.grant
}

func (l *link) getReadGrant() uint64 { return max(l.getLatestGrant(), l.olderEpochGrant) }

// recordOlderEpochGrant reports whether delta is a new grant under an older epoch. Its poll must follow the
// current epoch, because only then had a quorum merged the deletes of the older ones.
func (l *link) recordOlderEpochGrant(delta *protocol.JournalDelta, sequence uint64) bool {
	isGrant := l.volume.Placement.Epoch.IsAfter(delta.Epoch) && delta.IsCaughtUp && !delta.IsTruncated &&
		sequence >= l.firstSequence && sequence > l.olderEpochGrant
	if isGrant {
		l.olderEpochGrant = sequence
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

// countSpareSlots returns by how many slots the answering members exceed the largest quorum that a read waits for.
func (v *volume) countSpareSlots(now Instant) int {
	if v.barriers[FullQuorum].hasWaitingReads() {
		return v.countAnsweringSlots() - FullQuorum.CountSlots()
	}
	return v.countAnsweringSlots() - v.countRequiredSlots(ReadQuorum, now)
}

// updateCatchUps visits the volumes in the order of their IDs, so that the actions are deterministic.
func (m *Member) updateCatchUps() {
	for _, id := range slices.Sorted(maps.Keys(m.volumes)) {
		if v := m.volumes[id]; v.isMember {
			m.updateCatchUp(v)
		}
	}
}

func (m *Member) updateCatchUp(v *volume) {
	// A fence excludes earlier leaders, and those have no order for a volume that was created since.
	isNewerThanFence := v.Placement.IsInitial() && v.Placement.Epoch.Incarnation >= m.pendingFence
	if v.isCaughtUp || m.pendingFence != 0 && !isNewerThanFence {
		return
	}
	// The establishment would pass a missed boot, and so hide the rollback or the running duplicate that it may show.
	if _, hasMissedBoot := m.boot.FindMissedBoot(); hasMissedBoot {
		return
	}
	merged := v.selectSlots(true, func(l *link) bool { return l.isMerged })
	if !merged.IsQuorum() || !m.hasEnoughJournals(v, merged) || m.awaitsRefusals() {
		return
	}
	if m.isRolledBack(v) {
		m.actions.ReportVolumes = append(m.actions.ReportVolumes, v.id)
	}
	m.boot.establish()
	v.isCaughtUp, v.isRollbackAccepted = true, false
	if m.boot.HasRolledBackJournals() && m.IsCaughtUp() {
		m.boot.hasRolledBackJournals.Store(false)
	}
	if v.Condition == tombstone.Damaged {
		m.actions.MarkIntact = append(m.actions.MarkIntact, v.id)
	}
	// The queries tell the peers that this member gives grants now, and are a round of its claim.
	for _, l := range v.links {
		m.requestQuery(l)
	}
}

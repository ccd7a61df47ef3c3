package readbarrier

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// An earlier process of a server may confirm deletes and epochs that a later boot never receives. The later boot
// therefore claims its slot: a quorum of witnesses stores its version, in two rounds like a tombstone. One of them
// then reveals it to every delete, and refuses every full sync of the earlier process. Until then the slot of the
// later boot counts only toward FullQuorum, so no read depends on the writes of the witnesses.

// witnessInterval is a period in which one process of a peer had the poller's established version on its disk.
type witnessInterval struct {
	bootID clustermap.BootID
	// firstSequence is that of the first poll after the first such reply, or zero. lastSequence is that of
	// the latest such poll, whose journal is merged.
	firstSequence, lastSequence uint64
}

func (w witnessInterval) containsSequence(sequence uint64) bool {
	return w.firstSequence != 0 && w.firstSequence <= sequence && sequence <= w.lastSequence
}

// getClaimedGrant returns the grant of l that counts toward ReadQuorum, or zero.
func (l *link) getClaimedGrant() uint64 {
	if grant := l.getReadGrant(); grant > l.unclaimedGrant {
		return grant
	}
	return 0
}

// recordWitness follows the merge of the journal that the peer of l has returned to poll.
func (m *Member) recordWitness(l *link, poll *Poll, now Instant) {
	switch {
	case l.volume.isClaimed || !poll.Request.ClaimsBoot:
		return
	case poll.isSenderUnstored:
		m.deferQuery(l, now)
		return
	case l.witness.firstSequence == 0 || l.witness.bootID != poll.peerBootID:
		l.witness = witnessInterval{bootID: poll.peerBootID, firstSequence: m.nextSequence}
	}
	l.witness.lastSequence = max(l.witness.lastSequence, poll.sequence)
	m.updateClaim(l.volume, now)
}

// updateClaim completes the claim if the intervals of a quorum overlap, and otherwise extends them by a second round.
func (m *Member) updateClaim(v *volume, now Instant) {
	if !v.isCaughtUp || !v.selectSlots(true, func(l *link) bool { return l.witness.firstSequence != 0 }).IsQuorum() {
		return
	}
	var latestStart uint64
	for _, candidate := range v.links {
		start := candidate.witness.firstSequence
		latestStart = max(latestStart, start)
		v.isClaimed = v.isClaimed || v.selectSlots(true, func(l *link) bool { return l.witness.containsSequence(start) }).IsQuorum()
	}
	if v.isClaimed {
		m.startTakeover(v, now)
		m.updateBarriers(v, now)
		return
	}
	for _, l := range v.links {
		// The reply to a later query calls updateClaim again.
		if w := l.witness; w.firstSequence != 0 && w.lastSequence < latestStart && l.querySequence <= w.lastSequence {
			m.requestQuery(l)
		}
	}
}

// listVersions returns the highest version that the server knows of each holder of placement, but its own for itself.
func (m *Member) listVersions(placement *clustermap.Placement) []uint64 {
	versions := make([]uint64, 0, clustermap.ShardCount+1)
	for _, id := range placement.Holders() {
		entry, _ := m.boot.addressBook.GetServer(id)
		if id == m.id {
			entry.Version, _ = m.boot.GetVersion()
		}
		versions = append(versions, entry.Version)
	}
	return versions
}

func (m *Member) sumVersions(placement *clustermap.Placement) (sum uint64) {
	for _, version := range m.listVersions(placement) {
		sum += version
	}
	return sum
}

// listDifferingBoots returns the entries that the sender of queries may lack for its catch-ups. An old disk or a new
// member thus becomes a witness of the earlier claims before it confirms a delete.
func (m *Member) listDifferingBoots(queries []protocol.JournalQuery) (entries []clustermap.Server) {
	var ids []clustermap.ServerID
	for index := range queries {
		query := &queries[index]
		if v := m.volumes[query.Volume]; query.VersionSum != 0 && v != nil && query.VersionSum != m.sumVersions(v.Placement) {
			for _, id := range v.Placement.Holders() {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if entry, found := m.boot.addressBook.GetServer(id); found {
			entries = append(entries, entry)
		}
	}
	return entries
}

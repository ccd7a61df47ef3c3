package readbarrier

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// maxTombstonesPerResponse limits the tombstones of one response to 256 KiB.
const maxTombstonesPerResponse = 16384

// AnswerPoll answers a poll, after the caller has merged its sender into the address book and tried to
// persist the routes of its queries.
func (m *Member) AnswerPoll(request *protocol.SyncRequest, now Instant) *protocol.SyncResponse {
	response := &protocol.SyncResponse{BootID: m.bootID}
	if known, _ := m.boot.addressBook.GetServer(request.Sender.ID); known.Version > request.Sender.Version {
		response.Successor = &known
		return response
	}
	response.Servers, response.AddressDigest = m.listDifferingBoots(request.Queries), m.boot.addressBook.GetAddressDigest()
	if p := m.peers[request.Sender.ID]; p != nil {
		isEqual := p.digest == request.Digest
		m.observePoll(p, request, isEqual, now)
		if isEqual && !p.hasUnsettledLink(func(l *link) bool { return !l.volume.isClaimed }) {
			response.GrantsAll = true
			return response
		}
	}
	remainingCount := maxTombstonesPerResponse
	for index := range min(len(request.Queries), maxQueriesPerPoll) {
		delta := m.answerQuery(request.Sender.ID, &request.Queries[index], remainingCount)
		remainingCount -= len(delta.Tombstones) / tombstone.EncodedSize
		response.Deltas = append(response.Deltas, delta)
	}
	return response
}

// observePoll polls back if the request shows that the peer has returned, restarted or caught up, or has more tombstones.
func (m *Member) observePoll(p *peer, request *protocol.SyncRequest, isEqual bool, now Instant) {
	// A peer that restarted on an old disk cannot ask for the volumes that it does not know.
	mayLackVolumes := p.bootID != request.BootID && !isEqual
	if mayLackVolumes {
		for _, l := range p.links {
			l.queueQuery()
		}
		m.actions.PollPeers = append(m.actions.PollPeers, p.id)
	}
	p.bootID = request.BootID
	m.markAnswering(p, now)
	for index := range request.Queries {
		query := &request.Queries[index]
		if query.IsAwaited {
			m.observeWaitingRead(query)
		}
		l := m.volumes[query.Volume].findLink(p.id)
		if l == nil {
			continue
		}
		if query.IsCaughtUp && !l.isPeerCaughtUp {
			l.isPeerCaughtUp = true
			if l.priority != deferredQuery {
				m.raiseQueryPriority(l, firstGrantQuery)
			}
		}
		if int(query.TombstoneCount) > l.volume.Log.Len() {
			m.deferQuery(l, now)
		}
	}
}

// observeWaitingRead gives priority to the catch-up or the epoch that the sender's grant depends on.
func (m *Member) observeWaitingRead(query *protocol.JournalQuery) {
	v := m.volumes[query.Volume]
	if v != nil {
		m.stopPacing(v)
	}
	lacksEpoch := v == nil || query.Epoch.IsAfter(v.Placement.Epoch)
	if lacksEpoch {
		m.actions.ExpediteWrites = append(m.actions.ExpediteWrites, query.Volume)
	}
	if v != nil && (lacksEpoch || !v.isCaughtUp) {
		v.isAwaitedByPeer = true
	}
}

func (m *Member) answerQuery(sender clustermap.ServerID, query *protocol.JournalQuery, maxCount int) protocol.JournalDelta {
	v := m.volumes[query.Volume]
	delta := protocol.JournalDelta{Volume: query.Volume, Route: m.getNewerRoute(v, query.Epoch)}
	if v.findLink(sender) == nil {
		return delta
	}
	delta.Epoch, delta.Cursor, delta.IsTruncated = v.Placement.Epoch, query.Cursor, true
	// The sender repeats a query that needs archived tombstones, and gets no grant until it has them.
	if start, archivedCount := v.findMissingIndex(query), v.Log.CountArchived(); start >= archivedCount {
		end := min(v.Log.Len(), start+maxCount)
		delta.Tombstones = tombstone.EncodeList(v.Log.Entries[start-archivedCount : end-archivedCount])
		delta.Cursor = protocol.JournalCursor{Digest: v.Log.GetPrefixDigest(end), Index: uint32(end)}
		delta.IsTruncated = end < v.Log.Len()
	}
	delta.IsCaughtUp, delta.IsUnclaimed = v.isCaughtUp, !v.isClaimed
	delta.IsDamaged = v.isDamaged()
	if !v.isCaughtUp {
		// A rollback is marked before its missed boot is resolved, so this order leaves no gap.
		_, hasMissedBoot := m.boot.FindMissedBoot()
		delta.IsRolledBack = hasMissedBoot || m.boot.mayHaveRolledBack(v.id)
		delta.IsCatchUpBlocked = !v.selectSlots(true, func(l *link) bool { return l.isMerged || !l.peer.hasFailedPoll }).IsQuorum()
	}
	return delta
}

// findMissingIndex returns an index of the log before which the sender of query has every entry.
func (v *volume) findMissingIndex(query *protocol.JournalQuery) int {
	start := v.Log.FindCommonPrefix(int(query.TombstoneCount), query.PrefixDigests)
	// A rollback or a drop can reorder or shorten the log. A restored virtual machine does so without a new boot ID.
	if index := int(query.Cursor.Index); index > start && v.Log.HasPrefix(index, query.Cursor.Digest) {
		return index
	}
	return start
}

// ListNeededArchives returns the volumes whose archived tombstones belong into the answer to request.
func (m *Member) ListNeededArchives(request *protocol.SyncRequest) (volumes []clustermap.VolumeID) {
	for index, count := 0, 0; index < min(len(request.Queries), maxQueriesPerPoll) && count < maxTombstonesPerResponse; index++ {
		query := &request.Queries[index]
		if v := m.volumes[query.Volume]; v.findLink(request.Sender.ID) != nil && v.Log.CountArchived() > 0 {
			if start := v.findMissingIndex(query); start < v.Log.CountArchived() {
				volumes, count = append(volumes, v.id), count+v.Log.Len()-start
			}
		}
	}
	return volumes
}

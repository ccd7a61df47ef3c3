package readbarrier

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// Renewals cost CPU in proportion to the number of peers, so their interval grows with it. The
	// longest interval leaves 350 ms of a grant for the round trip and for clock skew.
	renewalIntervalPerPeer = 10 * time.Millisecond
	minRenewalInterval     = Duration / 3
	maxRenewalInterval     = grantLifetime * 4 / 5
	// renewalsPerInterval is the number of times per interval at which renewals start, so that one
	// wake-up of the process serves many peers.
	renewalsPerInterval = 8

	activeRetryInterval = 200 * time.Millisecond
	idlePollInterval    = 30 * time.Second
	maxQueriesPerPoll   = 256
	// scanIntervalPerQuery bounds the rate at which a server queries volumes only to find those that differ.
	scanIntervalPerQuery = time.Millisecond
)

// peer is another server that shares, or once shared, a volume with this one.
type peer struct {
	id    clustermap.ServerID
	links []*link
	// bootID is that of the peer's last poll. The grants to it end at grantExpiry, and those to any other
	// process of the peer at otherBootGrantExpiry.
	bootID                            clustermap.BootID
	grantExpiry, otherBootGrantExpiry Instant
	// digest is the sum of the digests of the volumes of links.
	digest uint64
	// sharedGrant is the last grant for all volumes. It covers the links that existed at its poll.
	sharedGrant grant
	// unsettledLinks holds each link from its first query until a shared grant finds that it needs no query,
	// first lease or sync for a waiting read. A poll with equal digests visits no other link, on either side.
	unsettledLinks []*link
	// epochPollTime is the time at which the queries with priority epochQuery are due.
	epochPollTime Instant
	// hasReadQuery is set if a read waits for the next poll, which other reads can therefore share.
	hasReadQuery bool
	// refreshTime is the start of the last poll that renewed every link, or led to scanLinks.
	refreshTime    Instant
	activityExpiry Instant
	// scanIndex is the index in links of the last one that scanLinks has queried in turn.
	scanIndex int
	// replyTime is the arrival of the last reply to a poll.
	replyTime Instant
	// isPolling is set while the poll that started at pollTime is in flight.
	isPolling bool
	pollTime  Instant
	// isFailing is set if the last poll failed, at failureTime, and the peer has been silent since.
	isFailing   bool
	failureTime Instant
}

// Poll is a poll in flight. It ends with one call of FinishPoll or FailPoll.
type Poll struct {
	Request *protocol.SyncRequest
	// IsNeededForQuorum is set if a read waits for an answering peer, in a volume that has a quorum but no spare members.
	IsNeededForQuorum bool

	peer      *peer
	sequence  uint64
	startTime Instant
	queried   []*link
	// received is the grant of the response, once FinishPoll has run.
	received grant
}

// hasUnsettledLink reports whether a link of unsettledLinks matches.
func (p *peer) hasUnsettledLink(matches func(*link) bool) bool {
	return slices.ContainsFunc(p.unsettledLinks, matches)
}

// selectInterval returns activeInterval if a shared volume was read lately or awaits its epoch's first lease.
func (p *peer) selectInterval(activeInterval time.Duration, now Instant) time.Duration {
	if now < p.activityExpiry || p.hasUnsettledLink(func(l *link) bool { return !l.volume.hasSyncedEpoch() }) {
		return activeInterval
	}
	return idlePollInterval
}

func (m *Member) getRenewalInterval() time.Duration {
	return min(max(time.Duration(len(m.peers))*renewalIntervalPerPeer, minRenewalInterval), maxRenewalInterval)
}

// getEpochPollTime returns the next of the times at which a server that renews leases polls p for new epochs.
// Those polls thus cost at most one per renewalIntervalPerPeer, and none beyond the renewals in a large cluster.
// The phase spreads them, because a read waits for every poll of a burst.
func (m *Member) getEpochPollTime(p *peer, now Instant) Instant {
	interval := time.Duration(len(m.peers)) * renewalIntervalPerPeer
	phase := Instant((uint64(m.bootID) ^ uint64(p.id)) % uint64(interval))
	return (now + phase).Truncate(interval) + interval - phase
}

func (m *Member) getRefreshDueTime(p *peer, now Instant) Instant {
	interval := m.getRenewalInterval()
	return p.refreshTime.Truncate(interval/renewalsPerInterval) + p.selectInterval(interval, now)
}

func (m *Member) getDueTime(p *peer, now Instant) Instant {
	switch {
	case p.isPolling || len(p.links) == 0:
		return now + idlePollInterval
	case p.isFailing && p.hasUnsettledLink(func(l *link) bool { return l.volume.awaitsGrants() }):
		return p.failureTime + p.selectInterval(activeRetryInterval, now)
	case p.isFailing:
		return p.failureTime + p.selectInterval(m.getRenewalInterval(), now)
	case p.hasUnsettledLink(func(l *link) bool { return l.priority > epochQuery }):
		return now
	case p.hasUnsettledLink(func(l *link) bool { return l.priority == epochQuery }):
		return min(p.epochPollTime, m.getRefreshDueTime(p, now))
	}
	return m.getRefreshDueTime(p, now)
}

// StartPoll returns the poll to send to a peer that Actions.PollPeers has named. If none is due, it
// returns nil and the time of the next one. The caller calls it again after each poll has ended.
func (m *Member) StartPoll(id clustermap.ServerID, now Instant) (*Poll, Instant) {
	p, self := m.peers[id], m.refreshBoot()
	if dueTime := m.getDueTime(p, now); dueTime > now {
		return nil, dueTime
	}
	request := &protocol.SyncRequest{Sender: self, BootID: m.bootID, Digest: p.digest}
	poll := &Poll{Request: request, peer: p, sequence: m.nextSequence, startTime: now}
	m.nextSequence++
	p.isPolling, p.pollTime, p.hasReadQuery = true, now, false
	for _, priority := range [...]queryPriority{awaitedQuery, urgentQuery, firstGrantQuery, epochQuery, backgroundQuery} {
		for _, l := range p.unsettledLinks {
			if l.getPriority() == priority && len(poll.queried) < maxQueriesPerPoll {
				l.priority = noQuery
				poll.queried = append(poll.queried, l)
				request.Queries = append(request.Queries, m.buildQuery(l))
			}
		}
	}
	poll.IsNeededForQuorum = !p.isFailing && slices.ContainsFunc(poll.queried, func(l *link) bool {
		return l.volume.hasWaitingReads() && !l.volume.hasSpareMembers() && l.volume.countAnsweringSlots() >= clustermap.QuorumSize
	})
	return poll, now
}

func (m *Member) buildQuery(l *link) protocol.JournalQuery {
	v := l.volume
	query := protocol.JournalQuery{
		Volume: v.id, Epoch: v.Placement.Epoch, IsCaughtUp: v.isCaughtUp,
		TombstoneCount: uint32(len(v.Log.Entries)), PrefixDigests: v.Log.ListPrefixDigests(), Cursor: l.cursor,
	}
	// A write that the quorum can do without must not pass the others in the queue of a slow disk.
	query.IsAwaited = v.hasWaitingReads() && (!l.needsRoute || !v.hasSpareMembers())
	if l.needsRoute {
		query.Route = m.buildRoute(v.Placement)
	}
	return query
}

// FailPoll ends a poll that got an error or no reply.
func (m *Member) FailPoll(poll *Poll, now Instant) {
	p := poll.peer
	p.isPolling, p.isFailing, p.failureTime = false, true, now
	for _, l := range poll.queried {
		l.queueQuery()
	}
	for _, l := range p.links {
		m.wakeReads(l.volume)
		if !l.isSpare {
			m.querySpares(l.volume)
		}
	}
}

func (l *link) queueQuery() { l.raisePriority(backgroundQuery) }

func (l *link) raisePriority(priority queryPriority) {
	if l.priority = max(l.priority, priority); !l.isUnsettled {
		l.isUnsettled, l.peer.unsettledLinks = true, append(l.peer.unsettledLinks, l)
	}
}

// FinishPoll ends a poll with its response. The caller has persisted each delta or removed it.
func (m *Member) FinishPoll(poll *Poll, response *protocol.SyncResponse, now Instant) {
	if response.Successor != nil {
		m.boot.addressBook.MergeServers(*response.Successor)
		m.FailPoll(poll, now)
		if m.refreshBoot().Version >= response.Successor.Version {
			// The boot has raised its version since the poll started, so the peer accepts the next one.
			m.markAnswering(poll.peer)
			for _, l := range poll.queried {
				m.requestQuery(l)
			}
		}
		return
	}
	p := poll.peer
	p.isPolling, p.replyTime = false, now
	m.markAnswering(p)
	defer m.continueSyncs(now)
	received := grant{sequence: poll.sequence, expiry: poll.startTime + grantLifetime}
	poll.received = received
	if response.GrantsAll {
		p.refreshTime = poll.startTime
		m.applySharedGrant(p, received, now)
		return
	}
	for index := range response.Deltas {
		m.applyPolledDelta(poll, &response.Deltas[index], now)
	}
	if poll.startTime >= m.getRefreshDueTime(p, poll.startTime) {
		m.scanLinks(poll)
	}
}

// scanLinks queries the links of a peer in turn, because the digest does not say which volume differs. Its rate is
// bounded, because the digests differ for as long as any deletes run. A link that has yet to settle its epoch does
// not wait for its turn, and a read queries its own volume.
func (m *Member) scanLinks(poll *Poll) {
	p := poll.peer
	queueUnlessGranted := func(l *link) {
		if l.grant.sequence != poll.sequence {
			l.queueQuery()
		}
	}
	queryCount := 1 + int((poll.startTime-p.refreshTime)/scanIntervalPerQuery)/len(m.peers)
	p.refreshTime = poll.startTime
	for _, l := range p.links {
		if l.volume.awaitsGrants() || l.needsRoute || !l.isPeerCaughtUp {
			queueUnlessGranted(l)
		}
	}
	for range min(queryCount, len(p.links)) {
		p.scanIndex = (p.scanIndex + 1) % len(p.links)
		queueUnlessGranted(p.links[p.scanIndex])
	}
}

// ApplyLateDelta applies a delta that the caller removed from the response of FinishPoll, and has persisted since.
func (m *Member) ApplyLateDelta(poll *Poll, delta *protocol.JournalDelta, now Instant) {
	m.applyPolledDelta(poll, delta, now)
	m.actions.PollPeers = append(m.actions.PollPeers, poll.peer.id)
}

func (m *Member) applyPolledDelta(poll *Poll, delta *protocol.JournalDelta, now Instant) {
	l := m.volumes[delta.Volume].findLink(poll.peer.id)
	if l != nil && l.volume.joinSequence <= poll.sequence && l.grant.sequence <= poll.sequence {
		m.applyDelta(l, delta, poll.received, now)
	}
}

func (m *Member) applySharedGrant(p *peer, received grant, now Instant) {
	p.sharedGrant = received
	for _, l := range p.unsettledLinks {
		if l.firstSequence <= received.sequence {
			m.applyDelta(l, &protocol.JournalDelta{Epoch: l.volume.Placement.Epoch, Cursor: l.cursor, IsCaughtUp: true}, received, now)
		}
	}
	p.unsettledLinks = slices.DeleteFunc(p.unsettledLinks, func(l *link) bool {
		l.isUnsettled = l.priority != noQuery || l.volume.awaitsGrants()
		return !l.isUnsettled
	})
}

func (m *Member) applyDelta(l *link, delta *protocol.JournalDelta, received grant, now Instant) {
	v := l.volume
	l.hasFailedWrite = delta.HasFailedWrite
	if delta.Epoch != v.Placement.Epoch {
		if l.recordOlderEpochGrant(delta, received) && v.hasWaitingReads() {
			m.updateLease(v, now)
		}
		// A peer that was sent the route and could not persist it is not asked again at once.
		if !l.needsRoute {
			l.needsRoute = true
			m.requestQuery(l)
		}
		return
	}
	l.needsRoute, l.cursor, l.isPeerCaughtUp = false, delta.Cursor, delta.IsCaughtUp
	if delta.IsTruncated {
		l.queueQuery()
		return
	}
	l.isMerged, l.isIntact = true, l.isIntact || !delta.IsDamaged
	l.mayBeCurrent = l.mayBeCurrent || !delta.IsDamaged && !delta.IsRolledBack
	l.isMergedAfterCatchUp = l.isMergedAfterCatchUp || delta.IsCaughtUp
	m.updateCatchUp(v)
	if delta.IsCaughtUp {
		l.grant = received
		if l.priority == firstGrantQuery {
			l.priority = noQuery
		}
	}
	// Otherwise the next request computes the new one.
	if v.awaitsGrants() {
		m.updateLease(v, now)
	}
}

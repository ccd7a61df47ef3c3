package readbarrier

import (
	"math/bits"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// deferredPollInterval limits the rate of the polls for deferred queries, after a burst of deferredPollBurst.
	deferredPollInterval = 10 * time.Millisecond
	deferredPollBurst    = 2 * (clustermap.ShardCount - 1)
	// settlingPollInterval applies to a peer with a link that is settling.
	settlingPollInterval = time.Second
	activeRetryInterval  = 200 * time.Millisecond
	idlePollInterval     = 30 * time.Second
	maxQueriesPerPoll    = 256
	// scanIntervalPerQuery bounds the rate at which a server queries volumes only to find those that differ.
	scanIntervalPerQuery = time.Millisecond
	// fibonacciMultiplier is 2^64 divided by the golden ratio.
	fibonacciMultiplier = 0x9e3779b97f4a7c15
)

// peer is another server that shares, or once shared, a volume with this one.
type peer struct {
	id    clustermap.ServerID
	links []*link
	// bootID is that of the peer's last Poll.
	bootID clustermap.BootID
	// digest is the sum of the digests of the volumes of links.
	digest uint64
	// sharedGrant is the last grant for all volumes. It covers the links that existed at its poll.
	sharedGrant uint64
	// unsettledLinks holds each link from its first query until the end of a poll finds that it needs no query
	// and no grant. A poll with equal digests visits no other link, on either side.
	unsettledLinks []*link
	// deferredPollTime is the time at which the queries with priority deferredQuery are due.
	deferredPollTime Instant
	// pacedPollTime is the result of reservePollTime for the next Poll, or zero.
	pacedPollTime Instant
	// refreshTime is the start of the last poll that got a grant for every link, or led to scanLinks.
	refreshTime Instant
	// scanIndex is the index in links of the last one that scanLinks has queried in turn.
	scanIndex int
	// isPolling is set while a Poll is in flight.
	isPolling bool
	// hasFailedPoll is set if the last Poll has failed. Unlike isFailing, it outlasts a digest poll and a poll from the peer, which merge no journal.
	hasFailedPoll bool
	// isFailing is set if the polls from firstFailureTime to failureTime failed, and the peer has been unresponsive since.
	isFailing                     bool
	firstFailureTime, failureTime Instant
	// retryExpiry is the time until which a read may need the grant of the failing peer.
	retryExpiry Instant

	// isReplyPending is set if the peer has answered no poll of either kind since one was sent at requestTime.
	isReplyPending, isListedAsPending bool
	requestTime, replyTime            Instant
	latency                           time.Duration
	// contactEndTime is contactDuration after the start of the latest poll that the peer has answered with an equal address book.
	contactEndTime Instant
	// knowsBoot is set once the peer has answered a poll with the established version of the server.
	knowsBoot bool
	// syncCount is the number of syncs that the peer can serve in the round that is starting.
	syncCount int
	// selectedSequence is that of the latest round that has selected the peer.
	selectedSequence uint64
	// The latest digest poll has digestPollSequence, and was added to Actions.DigestPolls at digestPollIndex.
	digestPollSequence uint64
	digestPollIndex    int
	// replacedSequence is that of the latest digest poll that a Poll must replace, or zero.
	replacedSequence uint64
}

// Poll is an exchange of journals with one peer, which has at most one in flight. It ends with one call of FinishPoll or FailPoll.
type Poll struct {
	Request *protocol.SyncRequest

	peer      *peer
	sequence  uint64
	startTime Instant
	queried   []*link
	// isEstablished is set if Request has the final version of the boot.
	isEstablished bool
	// peerBootID and isSenderUnstored are those of the response.
	peerBootID       clustermap.BootID
	isSenderUnstored bool
}

// hasUnsettledLink reports whether a link of unsettledLinks matches.
func (p *peer) hasUnsettledLink(matches func(*link) bool) bool {
	return slices.ContainsFunc(p.unsettledLinks, matches)
}

func (p *peer) hasUnsyncedVolume() bool {
	return p.hasUnsettledLink(func(l *link) bool { return !l.volume.hasSyncedEpoch() })
}

func (p *peer) getRefreshDueTime() Instant {
	if p.hasUnsettledLink((*link).isSettling) {
		return p.refreshTime + settlingPollInterval
	}
	return p.refreshTime + idlePollInterval
}

func (p *peer) getDueTime(now Instant) Instant {
	switch {
	case p.isPolling || len(p.links) == 0:
		return now + idlePollInterval
	case p.isFailing && (now < p.retryExpiry || p.hasUnsyncedVolume()):
		return p.failureTime + activeRetryInterval
	case p.isFailing:
		return p.failureTime + min(max(p.failureTime-p.firstFailureTime, PollTimeout), idlePollInterval)
	case p.hasUnsettledLink(func(l *link) bool { return l.priority > deferredQuery }):
		return now
	case p.hasUnsettledLink(func(l *link) bool { return l.priority == deferredQuery }):
		return p.deferredPollTime
	}
	return p.getRefreshDueTime()
}

// deferQuery queries l with the peer's next poll. The peers take turns, so the more queries arrive, the more share a poll.
func (m *Member) deferQuery(l *link, now Instant) {
	if l.priority != noQuery {
		return
	}
	if p := l.peer; !p.hasUnsettledLink(func(other *link) bool { return other.priority == deferredQuery }) {
		earliest, latest := now-deferredPollBurst*deferredPollInterval, now+time.Duration(len(m.peers))*deferredPollInterval
		m.deferredPollTime = min(max(m.deferredPollTime, earliest)+deferredPollInterval, latest)
		p.deferredPollTime = m.deferredPollTime
	}
	m.raiseQueryPriority(l, deferredQuery)
}

// StartPoll returns the poll to send to a peer that Actions.PollPeers has named. If none is due, it
// returns nil and the time of the next one. The caller calls it again after each poll has ended.
func (m *Member) StartPoll(id clustermap.ServerID, now Instant) (*Poll, Instant) {
	isEstablished := m.boot.IsEstablished()
	p, self := m.peers[id], m.refreshBoot()
	if dueTime := p.getDueTime(now); dueTime > now {
		return nil, dueTime
	}
	if pollTime := m.reservePollTime(p, now); pollTime > now {
		return nil, pollTime
	}
	request := &protocol.SyncRequest{Sender: self, BootID: m.bootID, Digest: p.digest}
	request.ClaimsBoot = p.hasUnsettledLink(func(l *link) bool { return !l.volume.isClaimed }) && isEstablished
	poll := &Poll{Request: request, peer: p, sequence: m.nextSequence, startTime: now, isEstablished: isEstablished}
	m.nextSequence++
	p.isPolling, p.pacedPollTime = true, 0
	m.recordRequest(p, now)
	// Each peer starts at another part of its list, by a hash of its ID. After a loss of many journals, all peers would
	// otherwise send the same ones at once.
	firstIndex, _ := bits.Mul64(uint64(p.id)*fibonacciMultiplier, uint64(len(p.unsettledLinks)))
	links := slices.Concat(p.unsettledLinks[firstIndex:], p.unsettledLinks[:firstIndex])
	for _, priority := range [...]queryPriority{awaitedQuery, urgentQuery, firstGrantQuery, deferredQuery, backgroundQuery} {
		for _, l := range links {
			if l.getPriority() == priority && len(poll.queried) < maxQueriesPerPoll {
				l.priority, l.querySequence = noQuery, poll.sequence
				poll.queried = append(poll.queried, l)
				request.Queries = append(request.Queries, m.buildQuery(l, now))
			}
		}
	}
	return poll, now
}

func (m *Member) buildQuery(l *link, now Instant) protocol.JournalQuery {
	v := l.volume
	query := protocol.JournalQuery{
		Volume: v.id, Epoch: v.Placement.Epoch, IsCaughtUp: v.isCaughtUp,
		TombstoneCount: uint32(v.Log.Len()), PrefixDigests: v.Log.ListPrefixDigests(), Cursor: l.cursor,
	}
	// A write that the quorum can do without must not pass the others in the queue of a slow disk.
	query.IsAwaited = v.hasWaitingReads() && now >= v.pacingEndTime && (!l.needsRoute || v.countSpareSlots(now) <= spareSlotCount)
	if !v.isCaughtUp {
		query.VersionSum = m.sumVersions(v.Placement)
	}
	if l.needsRoute {
		query.Route = m.buildRoute(v.Placement)
	}
	return query
}

// FailPoll ends a poll that got an error or no reply.
func (m *Member) FailPoll(poll *Poll, now Instant) {
	p := poll.peer
	p.isPolling, p.hasFailedPoll = false, true
	for _, l := range poll.queried {
		l.queueQuery()
	}
	// Packet loss can stall TCP for seconds, while digest polls still get grants.
	if p.replyTime > max(poll.startTime, now-activeRetryInterval) {
		return
	}
	if !p.isFailing {
		p.firstFailureTime = now
	}
	p.isFailing, p.failureTime = true, now
	for _, l := range p.links {
		m.wakeReads(l.volume)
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
			m.markAnswering(poll.peer, now)
			for _, l := range poll.queried {
				m.requestQuery(l)
			}
		}
		return
	}
	m.boot.addressBook.MergeServers(response.Servers...)
	poll.peerBootID, poll.isSenderUnstored = response.BootID, response.IsSenderUnstored
	p := poll.peer
	p.isPolling, p.hasFailedPoll = false, false
	p.recordReply(poll.startTime, now)
	if p.replacedSequence != 0 && poll.sequence > p.replacedSequence {
		// Without datagrams, reads share their rounds too.
		m.countReply(p.replacedSequence, now-poll.startTime)
		p.replacedSequence = 0
	}
	m.markAnswering(p, now)
	m.recordContact(p, response.AddressDigest, poll.startTime, now)
	if poll.isEstablished {
		m.recordKnownBoot(p, now)
	}
	if response.GrantsAll {
		p.refreshTime = poll.startTime
		m.applySharedGrant(poll, now)
	}
	for index := range response.Deltas {
		m.applyPolledDelta(poll, &response.Deltas[index], now)
	}
	if poll.startTime >= p.getRefreshDueTime() {
		m.scanLinks(poll)
	}
	p.unsettledLinks = slices.DeleteFunc(p.unsettledLinks, func(l *link) bool {
		l.isUnsettled = l.priority != noQuery || l.volume.hasWaitingReads() || l.isSettling()
		return !l.isUnsettled
	})
	m.advanceRounds(now)
}

// scanLinks queries the links of a peer in turn, because the digest does not say which volume differs. Its rate is
// bounded, because the digests differ for as long as any deletes run. A link that has yet to settle its epoch does
// not wait for its turn, and a read queries its own volume.
func (m *Member) scanLinks(poll *Poll) {
	p := poll.peer
	queueUnlessGranted := func(l *link) {
		if l.grant < poll.sequence {
			l.queueQuery()
		}
	}
	queryCount := 1 + int((poll.startTime-p.refreshTime)/scanIntervalPerQuery)/len(m.peers)
	p.refreshTime = poll.startTime
	for _, l := range p.links {
		if l.volume.hasWaitingReads() || l.isSettling() || l.needsRoute || !l.isPeerCaughtUp {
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
	if l != nil && l.volume.joinSequence <= poll.sequence && l.grant <= poll.sequence {
		m.applyDelta(l, delta, poll, now)
	}
}

func (m *Member) applySharedGrant(poll *Poll, now Instant) {
	p, sequence := poll.peer, poll.sequence
	p.sharedGrant = sequence
	for _, l := range p.unsettledLinks {
		if l.firstSequence <= sequence {
			l.hasOtherDigest = false
			m.applyDelta(l, &protocol.JournalDelta{Epoch: l.volume.Placement.Epoch, Cursor: l.cursor, IsCaughtUp: true}, poll, now)
		}
	}
}

func (m *Member) applyDelta(l *link, delta *protocol.JournalDelta, poll *Poll, now Instant) {
	v, sequence := l.volume, poll.sequence
	if delta.IsUnclaimed {
		l.unclaimedGrant = max(l.unclaimedGrant, sequence)
	}
	l.isPeerBlocked = delta.IsCatchUpBlocked
	if delta.Epoch != v.Placement.Epoch {
		if l.recordOlderEpochGrant(delta, sequence) && v.hasWaitingReads() {
			m.updateBarriers(v, now)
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
		l.grant = max(l.grant, sequence)
		if l.priority == firstGrantQuery {
			l.priority = noQuery
		}
	}
	m.recordWitness(l, poll, now)
	if v.awaitsGrants() {
		m.updateBarriers(v, now)
	}
}

package readbarrier

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// A digest poll asks a peer only for its digests. One that equals a present or earlier digest of the poller's own
// journal is a grant, because the poller then has all of the peer's tombstones. Any other result leads to a Poll.

// earlierDigestCount is the number of writes by which a peer's journal may lag, and still give a grant in a digest poll.
const earlierDigestCount = 4

// AddressedPoll is a digest poll to send. The caller reports no loss and no timeout.
type AddressedPoll struct {
	Peer clustermap.ServerID
	protocol.DigestPoll
}

// earlierDigests holds the digests that a journal has had since the server got its slot, the latest first.
type earlierDigests struct {
	digests [earlierDigestCount]uint64
	// currentEpochCount is the number of digests of the current epoch.
	currentEpochCount int
}

func (e *earlierDigests) addDigest(digest uint64, isCurrentEpoch bool) {
	copy(e.digests[1:], e.digests[:])
	if e.digests[0], e.currentEpochCount = digest, min(e.currentEpochCount+1, earlierDigestCount); !isCurrentEpoch {
		e.currentEpochCount = 0
	}
}

// startDigestBatch returns the fields that the polls of one round share.
func (m *Member) startDigestBatch(now Instant) protocol.DigestPoll {
	self := m.refreshBoot()
	m.nextSequence++
	return protocol.DigestPoll{Sender: m.id, SenderVersion: self.Version, BootID: m.bootID, Sequence: m.nextSequence - 1, SendTime: now}
}

// addToDigestBatch adds the volume of l to the poll of its peer.
func (m *Member) addToDigestBatch(l *link, batch protocol.DigestPoll) {
	if l.digestPollSequence == batch.Sequence {
		return
	}
	l.digestPollSequence, l.digestPollTime = batch.Sequence, batch.SendTime
	p, polls := l.peer, m.actions.DigestPolls
	if p.digestPollSequence != batch.Sequence || len(polls[p.digestPollIndex].Volumes) == protocol.MaxDigestPollVolumeCount {
		p.digestPollSequence, p.digestPollIndex = batch.Sequence, len(polls)
		m.recordRequest(p, batch.SendTime)
		// The element may still have the memory of an earlier poll.
		polls = slices.Grow(polls, 1)[:len(polls)+1]
		batch.Volumes = append(polls[p.digestPollIndex].Volumes[:0], protocol.VolumeDigest{Volume: protocol.AddressBookEntry})
		polls[p.digestPollIndex], m.actions.DigestPolls = AddressedPoll{p.id, batch}, polls
	}
	poll := &polls[p.digestPollIndex]
	poll.Volumes = append(poll.Volumes, protocol.VolumeDigest{Volume: l.volume.id})
}

// AnswerDigestPoll turns a request into its reply. It does not modify m. It gives no grant unless the address book
// has exactly the sender's boot, because only a Poll can deliver or refuse a boot.
func (m *Member) AnswerDigestPoll(poll *protocol.DigestPoll) {
	sender, _ := m.boot.addressBook.GetServer(poll.Sender)
	version, isSuperseded := m.boot.GetVersion()
	givesGrants := sender.Version == poll.SenderVersion && !isSuperseded
	poll.Sender, poll.SenderVersion = m.id, version
	for index := range poll.Volumes {
		entry := &poll.Volumes[index]
		entry.Digest = 0
		if v := m.volumes[entry.Volume]; givesGrants && v != nil && v.isClaimed {
			entry.Digest = v.digest
		} else if givesGrants && entry.Volume == protocol.AddressBookEntry {
			entry.Digest = m.boot.addressBook.GetAddressDigest()
		}
	}
}

// FinishDigestPoll applies a reply.
func (m *Member) FinishDigestPoll(reply *protocol.DigestPoll, now Instant) {
	p := m.peers[reply.Sender]
	if p == nil || reply.BootID != m.bootID || reply.Sequence >= m.nextSequence {
		return
	}
	if m.boot.addressBook.CheckBoot(p.id, reply.SenderVersion) != nil {
		m.FailDigestPoll(p.id, reply)
		return
	}
	m.countReply(reply.Sequence, now-reply.SendTime)
	p.recordReply(reply.SendTime, now)
	m.markAnswering(p, now)
	for _, entry := range reply.Volumes {
		if entry.Volume == protocol.AddressBookEntry {
			m.recordContact(p, entry.Digest, reply.SendTime, now)
		} else if l := m.volumes[entry.Volume].findLink(p.id); l != nil && reply.Sequence >= l.firstSequence {
			m.applyDigest(l, entry.Digest, reply.Sequence, now)
		}
	}
	m.advanceRounds(now)
}

// FailDigestPoll replaces a request that cannot be delivered to the peer by a Poll.
func (m *Member) FailDigestPoll(id clustermap.ServerID, request *protocol.DigestPoll) {
	for _, entry := range request.Volumes {
		if l := m.volumes[entry.Volume].findLink(id); l != nil {
			m.requestQuery(l)
			l.peer.replacedSequence = request.Sequence
		}
	}
}

// countReply records the reply to the digest poll with sequence, or to the Poll that has replaced it.
func (m *Member) countReply(sequence uint64, roundTrip time.Duration) {
	m.syncs.roundTrip.recordSample(roundTrip)
	if sequence == m.syncs.roundSequence {
		m.syncs.pendingReplyCount--
	}
}

func (m *Member) applyDigest(l *link, digest, sequence uint64, now Instant) {
	v := l.volume
	earlierIndex := slices.Index(v.earlier.digests[:], digest)
	l.hasOtherDigest = digest == 0 || digest != v.digest && earlierIndex < 0
	switch {
	case l.hasOtherDigest:
		if v.hasWaitingReads() && l.getClaimedGrant() < sequence {
			m.requestQuery(l)
		}
		return
	case digest == v.digest || earlierIndex < v.earlier.currentEpochCount:
		l.grant, l.isPeerCaughtUp, l.needsRoute = max(l.grant, sequence), true, false
		if l.priority == deferredQuery {
			l.priority = noQuery
		}
	default:
		l.olderEpochGrant = max(l.olderEpochGrant, sequence)
	}
	if v.awaitsGrants() {
		m.updateBarriers(v, now)
	}
}

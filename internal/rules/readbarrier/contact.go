package readbarrier

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// ReadQuorum tolerates one duplicate process without a clock. Several of them, with the members that a partition has
// cut off, could form a read quorum that never hears of their successors. Two timed rules exclude that:
//
//   - A member uses ReadQuorum only while it has contact: FullQuorum has lately answered its polls with an equal address book.
//     It then knows every boot that was claimed before those polls, and takes no grant from an earlier process.
//   - A later boot confirms no delete until every holder knows it, or until each contact from before its claim has expired.
//
// A clock that stops therefore leaves the tolerance of one duplicate. See journal/duplicates-in-a-partition.md.
const (
	contactDuration = 3 * time.Second
	// contactRenewalMargin is the remaining duration of a contact from which the rounds of reads also poll further peers.
	contactRenewalMargin = time.Second
	// takeoverDelay exceeds contactDuration by the tolerated difference between the rates of two clocks.
	takeoverDelay = contactDuration + contactDuration/10
)

// recordContact follows the reply of p to a poll that was sent at sendTime.
func (m *Member) recordContact(p *peer, addressDigest uint64, sendTime, now Instant) {
	if addressDigest != m.boot.addressBook.GetAddressDigest() {
		return
	}
	wasExpired := p.contactEndTime <= now
	if p.contactEndTime = max(p.contactEndTime, sendTime+contactDuration); !wasExpired {
		return
	}
	// A waiting read may have its grants, and p may give none.
	for _, running := range m.syncs.running {
		if running.volume.findLink(p.id) != nil {
			m.updateBarriers(running.volume, now)
		}
	}
}

// selectContactSlots returns the server's own slot, and those with which its contact lasts beyond instant.
func (v *volume) selectContactSlots(instant Instant) clustermap.SlotSet {
	return v.selectSlots(true, func(l *link) bool { return l.peer.contactEndTime > instant })
}

func (v *volume) hasContact(instant Instant) bool { return v.selectContactSlots(instant).IsQuorum() }

// countRequiredSlots returns the number of slots that a sync with quorum needs at instant.
func (v *volume) countRequiredSlots(quorum Quorum, instant Instant) int {
	if quorum == ReadQuorum && !v.hasContact(instant) {
		quorum = FullQuorum
	}
	return quorum.CountSlots()
}

// takeover is the wait of one volume for the expiry of the contacts that an earlier process of the server may be part of.
type takeover struct {
	volume  *volume
	endTime Instant
}

// takeovers holds the waits in the order of their ends.
type takeovers struct {
	pending []takeover
	// firstEndTime is that of the boot's first wait, or zero. The address books have the boot by then, so a volume
	// that the server joins later has no earlier process among its members.
	firstEndTime Instant
}

// mayHavePredecessor reports whether an earlier process of the server may be a member of a volume that it joins now.
func (m *Member) mayHavePredecessor(now Instant) bool {
	return m.boot.previousVersion != 0 && (m.takeovers.firstEndTime == 0 || now < m.takeovers.firstEndTime)
}

// startTakeover follows the claim of v.
func (m *Member) startTakeover(v *volume, now Instant) {
	if m.takeovers.firstEndTime == 0 {
		m.takeovers.firstEndTime = now + takeoverDelay
	}
	v.takeoverEndTime = now + takeoverDelay
	if m.updateTakeover(v, now); v.awaitsTakeover {
		m.takeovers.pending = append(m.takeovers.pending, takeover{v, v.takeoverEndTime})
		m.syncs.wakeTime = min(m.syncs.wakeTime, v.takeoverEndTime)
	}
}

func (m *Member) updateTakeover(v *volume, now Instant) {
	if v.awaitsTakeover && v.isClaimed && (now >= v.takeoverEndTime || !slices.ContainsFunc(v.links, func(l *link) bool { return !l.peer.knowsBoot })) {
		v.awaitsTakeover = false
		m.updateBarriers(v, now)
	}
}

// recordKnownBoot follows a reply of p that shows the established version of the server in its address book.
func (m *Member) recordKnownBoot(p *peer, now Instant) {
	if p.knowsBoot {
		return
	}
	p.knowsBoot = true
	for _, l := range p.links {
		m.updateTakeover(l.volume, now)
	}
}

// advanceTakeovers returns the end of the next wait, or Never.
func (m *Member) advanceTakeovers(now Instant) Instant {
	for pending := &m.takeovers.pending; len(*pending) > 0; *pending = (*pending)[1:] {
		next := (*pending)[0]
		if now < next.endTime {
			return next.endTime
		}
		m.updateTakeover(next.volume, now)
	}
	return Never
}

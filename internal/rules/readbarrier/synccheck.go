package readbarrier

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// Check tests which volumes could complete a full sync without the grants of some servers.
type Check struct {
	sequence        uint64
	excludedServers []clustermap.ServerID
}

// StartCheck returns a Check that accepts the grants to the next poll and later ones, except those of excludedServers.
func (m *Member) StartCheck(excludedServers []clustermap.ServerID) Check {
	return Check{sequence: m.nextSequence, excludedServers: excludedServers}
}

func (c Check) includesPeer(l *link) bool { return !slices.Contains(c.excludedServers, l.peer.id) }

func (c Check) hasGrant(l *link) bool {
	return l.getReadGrant() >= c.sequence && c.includesPeer(l)
}

// NeedsSync reports whether a member's volume lacks a quorum of the grants that check accepts, or confirms no delete yet.
// It requests no poll, so one grant for all shared volumes from each peer can answer any number of calls.
func (m *Member) NeedsSync(id clustermap.VolumeID, check Check) bool {
	v := m.volumes[id]
	return v != nil && v.isMember && (!v.isCaughtUp || v.awaitsTakeover || !v.selectSlots(true, check.hasGrant).IsQuorum())
}

// RequestGrants queries the peers whose grants check lacks, because the sync of a read may select excluded ones.
// If the answering peers cannot form the quorum, it only retries the failing ones, and returns false.
func (m *Member) RequestGrants(id clustermap.VolumeID, check Check, now Instant) (canReachQuorum bool) {
	v := m.volumes[id]
	if v == nil || !v.isMember {
		return false
	}
	canGrant := func(l *link) bool { return check.hasGrant(l) || check.includesPeer(l) && !l.peer.isFailing }
	canReachQuorum = v.selectSlots(true, canGrant).IsQuorum()
	for _, l := range v.links {
		switch {
		case !check.includesPeer(l) || check.hasGrant(l):
		case l.peer.isFailing:
			m.retryFailingPeer(l, now)
		case canReachQuorum:
			m.requestQuery(l)
		}
	}
	return canReachQuorum
}

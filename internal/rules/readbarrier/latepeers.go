package readbarrier

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// maxLatePeerCount bounds the list that every read reply carries.
const maxLatePeerCount = 8

// latePeers finds the peers that have stopped answering, also if spare peers have completed every sync.
type latePeers struct {
	// pending has the peers with isListedAsPending, in the order of their polls.
	pending []*peer
	// reported is the last value of Actions.LatePeers, and is never modified.
	reported []clustermap.ServerID
}

func (m *Member) recordRequest(p *peer, now Instant) {
	if !p.isReplyPending {
		p.isReplyPending, p.requestTime = true, now
	}
	if !p.isListedAsPending {
		p.isListedAsPending, m.late.pending = true, append(m.late.pending, p)
	}
}

// checkPendingPeers sends a Poll to each unresponsive peer, and reports those for which none has failed, or another is in flight.
func (m *Member) checkPendingPeers(now Instant) {
	silenceTimeout, late := m.syncs.roundTrip.getSilenceTimeout(), make([]clustermap.ServerID, 0, 2*maxLatePeerCount)
	m.late.pending = slices.DeleteFunc(m.late.pending, func(p *peer) bool {
		p.isListedAsPending = p.isReplyPending && len(p.links) > 0 && (p.isPolling || !p.isFailing)
		if p.isListedAsPending && p.isUnresponsive(silenceTimeout, now) {
			if late = append(late, p.id); !p.isPolling {
				m.requestQuery(p.links[0])
			}
		}
		return !p.isListedAsPending
	})
	if late = late[max(len(late)-maxLatePeerCount, 0):]; !slices.Equal(late, m.late.reported) {
		m.late.reported = append([]clustermap.ServerID(nil), late...)
		m.actions.LatePeers = new(m.late.reported)
	}
}

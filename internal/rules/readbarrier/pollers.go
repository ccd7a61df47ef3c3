package readbarrier

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// One confirmation for each holder does not cover every lease if two processes run with one server ID. The
// members that gave the grants therefore name the processes that may hold them.

func (p *peer) recordPoller(bootID clustermap.BootID, now Instant) {
	if p.bootID != bootID {
		p.otherBootGrantExpiry = p.grantExpiry
	}
	p.bootID, p.grantExpiry = bootID, now+Duration
}

// listPollers returns the processes that may hold a grant of v from this server, or nil if they are unknown or
// two have one ID. The grants of the server's previous process last for a lease duration after this one's start.
func (v *volume) listPollers(now Instant) *protocol.Pollers {
	if now < Duration {
		return nil
	}
	pollers := &protocol.Pollers{BootIDs: map[clustermap.ServerID]clustermap.BootID{}}
	for _, l := range v.links {
		if now < l.peer.otherBootGrantExpiry {
			return nil
		}
		if now < l.peer.grantExpiry {
			pollers.BootIDs[l.peer.id] = l.peer.bootID
		}
	}
	return pollers
}

// excludesOtherBoots reports whether a quorum has lately given no grant to another process of a server that
// confirmed r. The other members are too few to give a lease.
func (r *Round) excludesOtherBoots() bool {
	return r.Placement.SelectSlots(func(_ int, server clustermap.ServerID) bool {
		pollers := r.pollers[server]
		return pollers != nil && r.replies.agreesWith(pollers.BootIDs)
	}).IsQuorum()
}

func (c confirmations) agreesWith(bootIDs map[clustermap.ServerID]clustermap.BootID) bool {
	for server, bootID := range bootIDs {
		if confirmed, isKnown := c[server]; isKnown && confirmed != bootID {
			return false
		}
	}
	return true
}

package replication

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// PeerPages is what the other replicas add to a part of a caught-up log. That log is no proof by itself, because a
// machine that is restored with its memory takes its old log for caught up.
type PeerPages struct {
	// Pages are those of the replicas that have answered.
	Pages []*protocol.LogPage
	// LostCount is the number of replicas that are down, and not only slow.
	LostCount int
}

// ListIDs returns the needles of all pages, with duplicates.
func (p PeerPages) ListIDs() (ids []photoid.ID) {
	for _, page := range p.Pages {
		ids = append(ids, page.IDs...)
	}
	return ids
}

// ProveAbsence reports whether a needle that neither the log nor a page has was never acknowledged.
func (p PeerPages) ProveAbsence() bool {
	return len(p.Pages) == clustermap.ReplicaCount-1 || slices.ContainsFunc(p.Pages, func(page *protocol.LogPage) bool { return page.IsCaughtUp })
}

// IsListingComplete also holds if the log is the only one that this server can reach. The reader then tries the others.
func (p PeerPages) IsListingComplete() bool {
	return p.ProveAbsence() || len(p.Pages)+p.LostCount == clustermap.ReplicaCount-1
}

package journalsync

import "github.com/bellhaven-photos/bellstore/internal/clustermap"

// ListLatePeers returns the peers that had left a poll unanswered at the start of the latest sync. The result must not be modified.
func (t *Table) ListLatePeers() []clustermap.ServerID {
	if peers := t.latePeers.Load(); peers != nil {
		return *peers
	}
	return nil
}

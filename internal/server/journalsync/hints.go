package journalsync

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// maxLatePeerCount bounds the list that every read reply carries.
const maxLatePeerCount = 8

// ListLatePeers returns the latest peers whose poll in flight is older than addressCheckInterval. The
// result must not be modified.
func (t *Table) ListLatePeers() []clustermap.ServerID {
	if peers := t.latePeers.Load(); peers != nil {
		return *peers
	}
	return nil
}

func (t *Table) setPeerLate(id clustermap.ServerID, isLate bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peers := slices.DeleteFunc(slices.Clone(t.ListLatePeers()), func(peer clustermap.ServerID) bool { return peer == id })
	if isLate {
		peers = append(peers, id)
	}
	peers = peers[max(len(peers)-maxLatePeerCount, 0):]
	t.latePeers.Store(&peers)
}

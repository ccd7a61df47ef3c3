package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// HasStableQuorum reports whether some live members each reach a quorum among themselves. Otherwise the full syncs depend
// on members that cannot catch up again, so a restart makes the volume unreadable, and a new volume on them takes no upload.
func HasStableQuorum(placement *clustermap.Placement, getServer func(clustermap.ServerID) ServerState) bool {
	cutPeers := map[clustermap.ServerID][]clustermap.ServerID{}
	for _, server := range placement.Holders() {
		if state := getServer(server); state.IsLive {
			cutPeers[server] = state.CutPeers
		}
	}
	for previousCount := -1; len(cutPeers) != previousCount; {
		previousCount = len(cutPeers)
		for server, unreached := range cutPeers {
			reached := placement.SelectSlots(func(_ int, peer clustermap.ServerID) bool {
				_, remains := cutPeers[peer]
				_, isCut := slices.BinarySearch(unreached, peer)
				return remains && (!isCut || peer == server)
			})
			if !reached.IsQuorum() {
				delete(cutPeers, server)
			}
		}
	}
	return len(cutPeers) > 0
}

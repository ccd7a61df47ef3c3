package lifecycle

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// MustDeferRetirement reports whether request is a forced retirement whose fence could not stop the uploads of the
// volume. No fenced placement may be committed then: it would make every later acknowledged upload unreadable.
func MustDeferRetirement(current *clustermap.Placement, request *protocol.Operation, reports []Report, getServer func(clustermap.ServerID) ServerState) bool {
	view := newInventory(current, reports, getServer)
	return request.Kind == protocol.OperationRetire && request.IsForced && view.mayAcceptUploadsAfterFence()
}

// mayAcceptUploadsAfterFence reports whether the servers that would miss a fence include a quorum and every replica.
// Only a live server with a journal persists a fence.
func (v *inventory) mayAcceptUploadsAfterFence() bool {
	persistsFence := func(server clustermap.ServerID) bool { return v.getReport(server).Epoch != clustermap.Epoch{} }
	return v.liveSlotCount < clustermap.QuorumSize && v.countReports((*Report).hasPhotos) == 0 && v.mayAcceptUploadsWithout(persistsFence)
}

// planDeferredRetirement treats the volume as retired, until the return of a replica or a fifth member cancels the retirement.
func (p *pass) planDeferredRetirement() {
	if !p.mayAcceptUploadsAfterFence() {
		p.changeRecord().IsRetirementDeferred = false
		p.describeChange(string(protocol.OperationRetire), "canceled the deferred retirement", "servers of the volume have returned")
		return
	}
	p.decision.Status.State = clustermap.Retired
	p.endFencedIntents(clustermap.Retired, false)
}

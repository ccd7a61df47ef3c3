package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// A seal mark stops the uploads of a volume without an epoch, and so without a quorum. It is a tombstone, which
// every lease merges. Unlike a fence it is harmless if the volume returns to service, which then seals it.

// requestSealMarks stops the uploads of a volume without a quorum, if the operator may stop one of its members at any time.
// A freeze needs the quorum, which may return while no master leads.
func (p *pass) requestSealMarks() {
	isDraining := func(holder Holder) bool { return p.GetServer(holder.Server).IsDraining }
	if p.placement.State != clustermap.Writable || p.decision.IsAdopting {
		return
	}
	if !p.record.IsRetirementDeferred && (p.liveSlotCount >= clustermap.QuorumSize || p.countSlots(isDraining) == 0) {
		return
	}
	for _, report := range p.reports {
		if report.Epoch == p.placement.Epoch && !report.HasSealMark {
			p.sendOrder(Order{Kind: OrderSealMark, Server: report.Server})
		}
	}
}

// mayAcceptUploadsWithout reports whether the servers that do not match isStopped include a quorum and every replica.
// A shard proves that a quorum has persisted the freeze.
func (v *inventory) mayAcceptUploadsWithout(isStopped func(clustermap.ServerID) bool) bool {
	return v.placement.State < clustermap.Sealed && v.countReports(func(report *Report) bool { return len(report.Shards) > 0 }) == 0 &&
		v.countSlots(func(holder Holder) bool { return !isStopped(holder.Server) }) >= clustermap.QuorumSize &&
		!slices.ContainsFunc(v.placement.Replicas, isStopped)
}

// ListSealMarkTargets returns the live members and replicas of a volume that may still accept uploads.
func ListSealMarkTargets(placement *clustermap.Placement, getServer func(clustermap.ServerID) ServerState) []clustermap.ServerID {
	if placement.State >= clustermap.Sealed {
		return nil
	}
	targets := slices.Clone(placement.Replicas)
	for _, server := range placement.Holders() {
		if !placement.HasReplica(server) {
			targets = append(targets, server)
		}
	}
	return slices.DeleteFunc(targets, func(server clustermap.ServerID) bool { return !getServer(server).IsLive })
}

// CheckSealMarks refuses the fence of current unless the seal marks on the servers in marked stop its uploads.
// A committed fence may reach no member, and would make every later acknowledged upload unreadable.
func CheckSealMarks(current *clustermap.Placement, marked []clustermap.ServerID, reports []Report, getServer func(clustermap.ServerID) ServerState) error {
	view := newInventory(current, reports, getServer)
	if view.mayAcceptUploadsWithout(func(server clustermap.ServerID) bool { return slices.Contains(marked, server) }) {
		return errcode.Unavailable.Errorf("volume %s may still accept uploads: %d members have confirmed its seal mark, expected a replica or %d; repeat the command",
			current.Volume, len(marked), clustermap.ParityShardCount+1)
	}
	return nil
}

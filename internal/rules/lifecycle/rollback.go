package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func (v *inventory) hasRolledBackJournal(holder Holder) bool {
	return v.getReport(holder.Server).HasRolledBackJournal
}

// mayLackDeletes reports whether the live members could catch up, were it not for the rolled-back journals among theirs.
func (v *inventory) mayLackDeletes() bool {
	if !slices.ContainsFunc(v.reports, func(report *Report) bool { return report.HasRolledBackJournal && v.placement.HasMember(report.Server) }) {
		return false
	}
	hasIntactJournal := func(holder Holder) bool {
		return v.getServer(holder.Server).IsLive && !v.getReport(holder.Server).HasDamagedJournal
	}
	if v.liveSlotCount < clustermap.QuorumSize || v.countSlots(hasIntactJournal) < clustermap.MinIntactJournalCount {
		return false
	}
	currentCount := v.countSlots(func(holder Holder) bool { return hasIntactJournal(holder) && !v.hasRolledBackJournal(holder) })
	return currentCount < v.placement.CountRequiredCurrentJournals(v.liveSlotCount)
}

// explainRollback must precede the other reasons of a pass, which are only its effects.
func (p *pass) explainRollback() {
	if !p.decision.Status.MayLackDeletes {
		return
	}
	remedy := "start them on their current disks"
	if p.liveSlotCount < clustermap.ShardCount {
		remedy = "start the other members"
	}
	p.waitFor("%d members run on rolled-back disks, so deletes may be lost: %s, or run bellstore %s",
		p.countSlots(p.hasRolledBackJournal), remedy, protocol.OperationAcceptRollback)
}

// canCatchUp reports whether the live members have enough journals that are neither damaged nor rolled back.
func (v *inventory) canCatchUp() bool {
	return v.countIntactJournals() >= clustermap.MinIntactJournalCount && !v.mayLackDeletes()
}

// acceptsRollbackOf reports whether an operator lets server catch up although its journal is rolled back. A forced epoch
// does so for a damaged journal too, because its merge supplies the tombstones.
func (p *pass) acceptsRollbackOf(server clustermap.ServerID) bool {
	report := p.getReport(server)
	if p.placement.NeedsTombstones && report.Epoch == p.placement.Epoch && (report.HasRolledBackJournal || report.HasDamagedJournal) && !p.canCatchUp() {
		return true
	}
	return p.hasIntent(protocol.OperationAcceptRollback) && report.HasRolledBackJournal
}

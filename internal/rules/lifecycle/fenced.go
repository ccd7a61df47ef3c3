package lifecycle

import (
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const undiscardedFormat = "server %s holds files that no operator has given up: run bellstore salvage, or bellstore retire --discard-unsalvaged"

// FencePlacement returns the placement that a retirement commits, or current if that is retired already. It needs no quorum,
// because it has no members that could answer a read or confirm a delete, and its discard records count under no other fence.
func FencePlacement(current *clustermap.Placement, request *protocol.Operation, incarnation uint64, reports []Report, getServer func(clustermap.ServerID) ServerState) (*clustermap.Placement, error) {
	switch view := newInventory(current, reports, getServer); {
	case current.State == clustermap.Retired:
		return current, nil
	case view.liveSlotCount >= clustermap.QuorumSize && !view.lacksShardsForRepair():
		return nil, errcode.InvalidArgument.Errorf("volume %s still has a quorum: %d members are live, and retire needs fewer than %d, or fewer than %d shards",
			current.Volume, view.liveSlotCount, clustermap.QuorumSize, clustermap.DataShardCount)
	case current.State != clustermap.Salvaged && !request.IsForced:
		return nil, errcode.InvalidArgument.Errorf("retire loses every photo of volume %s: run bellstore restore or salvage instead, or pass --discard-unsalvaged", current.Volume)
	}
	next := *current
	next.Epoch = clustermap.Epoch{Incarnation: incarnation, Counter: next.Epoch.Counter + 1}
	if !current.IsFenced() {
		next.FenceEpoch = next.Epoch
	}
	next.State, next.Replicas, next.MoveTarget, next.MoveSlot = clustermap.Retired, nil, 0, 0
	next.NeedsTombstones, next.WitnessSlots = false, 0
	return &next, nil
}

// lacksShardsForRepair reports whether a sealed volume has no log and fewer than 10 shards that a job could read, corrupt ones included.
// A quorum of serving members shows that the reports are not those of a restart in progress.
func (v *inventory) lacksShardsForRepair() bool {
	copies := v.listCopies(v.listReadableReports(), func(*protocol.ShardReport) bool { return true })
	return v.isSealed() && countDistinctSlots(copies) < clustermap.DataShardCount && len(v.listLogs()) == 0 &&
		v.countSlots(func(holder Holder) bool { return v.getReport(holder.Server).isServing() }) >= clustermap.QuorumSize
}

// areAllFilesDiscarded reports whether a live server has a record that releases the files of every server.
func (v *inventory) areAllFilesDiscarded() bool {
	return slices.ContainsFunc(v.reports, func(report *Report) bool { return report.Discard.ReleasesAllFiles(v.placement) })
}

func (v *inventory) isDiscarded(report *Report) bool {
	return report.Discard.ReleasesOwnFiles(v.placement) || v.areAllFilesDiscarded()
}

// planFencedVolume keeps every file until the volume is retired. It fails every intent but a retirement or a drain after that.
func (p *pass) planFencedVolume() {
	hasPendingDrops, isRetired := false, p.placement.State == clustermap.Retired
	if isRetired {
		hasPendingDrops = p.dropRetiredFiles()
		if p.trackUndiscardedServers(); p.hasAction() {
			return
		}
		if servers := p.record.UndiscardedServers; len(servers) > 0 {
			p.waitFor(undiscardedFormat, servers[0])
		}
	} else {
		p.waitFor("an earlier release has fenced it: run bellstore salvage --replaced-ids, or bellstore retire")
	}
	for _, intent := range p.record.Intents {
		if !isRetired || intent.Kind != protocol.OperationRetire && intent.Kind != protocol.OperationDrain {
			p.failIntent(intent, fmt.Sprintf("the volume is %s", p.placement.State))
		} else if intent.Kind == protocol.OperationDrain && IsNeededForSalvage(p.record, intent.Source, p.GetServer(intent.Source), p.allReports) {
			p.failIntent(intent, fmt.Sprintf(undiscardedFormat, intent.Source))
		} else if !hasPendingDrops || intent.Kind == protocol.OperationDrain && !p.hasPendingDrop(p.getReport(intent.Source)) {
			p.endIntent(intent, Outcome{})
		}
	}
}

func (r *Report) hasPhotos() bool { return len(r.Shards) > 0 || r.Replica != nil || r.HasUnreadableLog }

// hasPendingDrop reports whether report lists a file of a retired volume, other than a journal that stays.
func (v *inventory) hasPendingDrop(report *Report) bool {
	return report.hasPhotos() || !report.IsEmpty() && v.isDiscarded(report) && !v.keepsRetiredJournals()
}

// keepsRetiredJournals holds if a peer site may have a copy of the volume, which may lack the tombstones.
func (v *inventory) keepsRetiredJournals() bool { return v.placement.Attachment != 0 }

// KeepsOnlyRetiredJournal reports whether the volume is retired, and server has at most a journal that stays.
func KeepsOnlyRetiredJournal(placement *clustermap.Placement, server clustermap.ServerID, reports []Report, getServer func(clustermap.ServerID) ServerState) bool {
	view := newInventory(placement, reports, getServer)
	return placement.State == clustermap.Retired && !view.hasPendingDrop(view.getReport(server))
}

// HasUndiscardedPhotos reports whether a live server holds photos of a retired volume that no record releases.
func HasUndiscardedPhotos(placement *clustermap.Placement, reports []Report, getServer func(clustermap.ServerID) ServerState) bool {
	view := newInventory(placement, reports, getServer)
	return slices.ContainsFunc(view.reports, func(report *Report) bool { return report.hasStoredNeedles() && !view.isDiscarded(report) })
}

// dropRetiredFiles proposes every file, and reports whether a drop is awaited. It needs no quorum, because
// no salvage relies on a file that a record releases. A server without a record may find one on a peer.
func (p *pass) dropRetiredFiles() (hasPendingDrops bool) {
	for _, report := range p.reports {
		if p.keepsRetiredJournals() && !report.hasPhotos() {
			continue
		}
		order := Order{Kind: OrderDrop, Server: report.Server, Replica: true, UnreadableLog: true, Journal: !p.keepsRetiredJournals()}
		for _, shard := range report.Shards {
			order.Shards = append(order.Shards, shard.ShardCopy)
		}
		interval := keptFileRetryInterval
		if p.isDiscarded(report) {
			interval = orderRetryInterval
			p.waitFor("server %s has not dropped its files", report.Server)
		} else if report.hasPhotos() {
			p.waitFor(undiscardedFormat, report.Server)
		}
		hasPendingDrops = hasPendingDrops || p.hasPendingDrop(report)
		p.repeatOrder(order, interval)
	}
	return hasPendingDrops
}

package lifecycle

import (
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

var fencedStates = map[protocol.OperationKind]clustermap.State{
	protocol.OperationSalvage:       clustermap.Salvaging,
	protocol.OperationFinishSalvage: clustermap.Salvaged,
	protocol.OperationRetire:        clustermap.Retired,
}

// FencePlacement returns the placement that a salvage or retire request commits, or current if that has
// the state already. It is the only epoch that is issued without a lease quorum, which is safe because
// it has no members that could grant a lease or confirm a delete, and its salvage records count under no other fence.
func FencePlacement(current *clustermap.Placement, request *protocol.Operation, incarnation uint64, reports []Report, getServer func(clustermap.ServerID) ServerState) (*clustermap.Placement, error) {
	state := fencedStates[request.Kind]
	if current.State >= state {
		return current, nil
	}
	view := newInventory(current, reports, getServer)
	// A member without a journal may have left the volume under a placement that masters on a backup lack.
	journalCount := view.countSlots(func(holder Holder) bool { return view.getReport(holder.Server).Epoch != clustermap.Epoch{} })
	if err := checkFenceRequest(current, request, view.liveSlotCount, journalCount, view.lacksShardsForRepair()); err != nil {
		return nil, err
	}
	next := *current
	next.Epoch = clustermap.Epoch{Incarnation: incarnation, Counter: next.Epoch.Counter + 1}
	if !current.IsFenced() {
		next.FenceEpoch = next.Epoch
	}
	next.State, next.Replicas, next.MoveTarget, next.MoveSlot = state, nil, 0, 0
	return &next, nil
}

// lacksShardsForRepair reports whether a sealed volume has no log and fewer than 10 shards that a job could read, corrupt ones included.
// A quorum of serving members shows that the reports are not those of a restart in progress.
func (v *inventory) lacksShardsForRepair() bool {
	copies := v.listCopies(v.listReadableReports(), func(*protocol.ShardReport) bool { return true })
	return v.isSealed() && countDistinctSlots(copies) < clustermap.DataShardCount && len(v.listLogs()) == 0 &&
		v.countSlots(func(holder Holder) bool { return v.getReport(holder.Server).isServing() }) >= clustermap.QuorumSize
}

func checkFenceRequest(placement *clustermap.Placement, request *protocol.Operation, liveCount, journalCount int, lacksShards bool) error {
	switch {
	case liveCount >= clustermap.QuorumSize && !lacksShards:
		return errcode.InvalidArgument.Errorf("volume %s still has a quorum: %d members are live, and %s needs fewer than %d, or fewer than %d shards",
			placement.Volume, liveCount, request.Kind, clustermap.QuorumSize, clustermap.DataShardCount)
	case request.Kind == protocol.OperationSalvage && journalCount < clustermap.MinIntactJournalCount:
		return errcode.InvalidArgument.Errorf("volume %s has %d live members with a journal, and salvage needs the journals of %d to exclude every deleted photo",
			placement.Volume, journalCount, clustermap.MinIntactJournalCount)
	case request.Kind == protocol.OperationFinishSalvage && placement.State != clustermap.Salvaging:
		return errcode.InvalidArgument.Errorf("volume %s is %s, expected %s", placement.Volume, placement.State, clustermap.Salvaging)
	case request.Kind == protocol.OperationRetire && placement.State != clustermap.Salvaged && !request.IsForced:
		return errcode.InvalidArgument.Errorf("volume %s is not salvaged: run bellstore salvage first, or pass --discard-unsalvaged to lose its photos", placement.Volume)
	}
	return nil
}

// CheckSalvageRecords refuses to finish a salvage, or to retire a salvaged volume, while a live server reports
// photos that no salvage has read. With the files that a retirement would drop, they may decode further ones.
// So a retirement also waits for the unusable servers that still send heartbeats, which a salvage skips.
func CheckSalvageRecords(current *clustermap.Placement, request *protocol.Operation, reports []Report, getServer func(clustermap.ServerID) ServerState) error {
	isFinishing := request.Kind == protocol.OperationFinishSalvage && current.IsFenced()
	isRetiring := request.Kind == protocol.OperationRetire && current.State == clustermap.Salvaged && !request.IsForced
	view := newInventory(current, reports, getServer)
	if !isFinishing && !isRetiring || view.isSalvageExhaustive() {
		return nil
	}
	checked := view.reports
	if isRetiring {
		// A salvage reads only the live servers, but the others keep their files too.
		checked = view.listRunningReports()
	}
	for _, report := range checked {
		files := report.VolumeReport
		if isFinishing {
			// No salvage can read all of these files.
			files.HasUnreadableLog, files.Shards = false, slices.DeleteFunc(slices.Clone(files.Shards), func(shard protocol.ShardReport) bool { return shard.IsCorrupt })
			if report.Salvage != nil && report.Salvage.HasDamagedLog {
				files.Replica = nil
			}
		}
		if !report.Salvage.CoversPhotos(&files) {
			return errcode.Conflict.Errorf("volume %s: %s", current.Volume, describeUnsalvagedFiles(report))
		}
	}
	return nil
}

func describeUnsalvagedFiles(report *Report) string {
	return fmt.Sprintf("server %s holds files that no salvage has read: repeat bellstore salvage. If they are corrupt or stay unreadable, retire --discard-unsalvaged gives up the photos that were not saved", report.Server)
}

func (v *inventory) isSalvageExhaustive() bool {
	return slices.ContainsFunc(v.reports, func(report *Report) bool { return report.Salvage.CoversPeers() })
}

// AwaitsRetirementAfter returns the value of Record.AwaitsRetirement after request. The records of a salvage
// would otherwise release the files of a retired volume before the saved photos are uploaded again.
func AwaitsRetirementAfter(record *Record, request *protocol.Operation, reports []Report, getServer func(clustermap.ServerID) ServerState) bool {
	view := newInventory(record.Placement, reports, getServer)
	mayReleaseFiles := record.Placement.State == clustermap.Retired && len(view.reports) > 0 && !view.isSalvageExhaustive()
	return request.Kind != protocol.OperationRetire && (record.AwaitsRetirement || request.Kind == protocol.OperationSalvage && mayReleaseFiles)
}

// GetEffectivePlacement returns Placement, as a salvaged one if the record awaits a retirement. It must not be committed or sent.
func (r *Record) GetEffectivePlacement() *clustermap.Placement {
	if !r.AwaitsRetirement {
		return r.Placement
	}
	placement := *r.Placement
	placement.State = clustermap.Salvaged
	return &placement
}

// GetPlacementBefore returns the argument of FencePlacement for request. A retirement that the record awaits
// gets a new epoch, which tells any later leader that the salvage records of the previous one release files.
func (r *Record) GetPlacementBefore(request *protocol.Operation) *clustermap.Placement {
	if request.Kind == protocol.OperationRetire {
		return r.GetEffectivePlacement()
	}
	return r.Placement
}

// followsRetirement reports whether the salvage record of report is from after the last retirement.
func (v *inventory) followsRetirement(report *Report) bool {
	return v.placement.State == clustermap.Retired && report.Salvage != nil && !v.placement.Epoch.IsAfter(report.Salvage.RetiredEpoch)
}

// planFencedVolume keeps every file until the volume is retired.
func (p *pass) planFencedVolume() {
	if !p.record.AwaitsRetirement && p.countReports(p.followsRetirement) > 0 {
		p.changeRecord().AwaitsRetirement = true
		p.describeChange("recover", "the volume awaits another retirement", "a server holds the record of a salvage that the masters lack")
		return
	}
	p.recordUnsalvagedServers()
	hasPendingDrops, state := false, p.record.GetEffectivePlacement().State
	switch state {
	case clustermap.Salvaging:
		p.waitFor("bellstore salvage has not finished")
	case clustermap.Salvaged:
		p.waitFor("bellstore retire has not been run")
	case clustermap.Retired:
		hasPendingDrops = p.dropRetiredFiles()
	case clustermap.Writable, clustermap.Sealing, clustermap.Sealed:
	}
	p.endFencedIntents(state, hasPendingDrops)
}

// endFencedIntents fails every intent, except a retirement or a drain of a volume whose state is clustermap.Retired.
func (p *pass) endFencedIntents(state clustermap.State, hasPendingDrops bool) {
	for _, intent := range p.record.Intents {
		awaitsDrops := intent.Kind == protocol.OperationRetire || intent.Kind == protocol.OperationDrain
		if state != clustermap.Retired || !awaitsDrops {
			p.failIntent(intent, fmt.Sprintf("the volume is %s", state))
		} else if intent.Kind == protocol.OperationDrain && p.isJournalNeededAfterDrains(intent.Source, p.GetServer) {
			p.failIntent(intent, fmt.Sprintf("the next salvage needs the journal on server %s: repeat bellstore salvage, or run retire --discard-unsalvaged", intent.Source))
		} else if intent.Kind == protocol.OperationDrain && MayHoldSalvageSource(p.record, intent.Source, p.allReports, p.GetServer) {
			p.failIntent(intent, fmt.Sprintf("the next salvage may need a file on server %s: start every server that has returned, with all of its disks, and repeat bellstore salvage, or run retire --discard-unsalvaged", intent.Source))
		} else if !hasPendingDrops || intent.Kind == protocol.OperationDrain && !p.hasPendingDrop(p.getReport(intent.Source)) {
			p.endIntent(intent, Outcome{})
		}
	}
}

func (r *Report) hasPhotos() bool { return len(r.Shards) > 0 || r.Replica != nil || r.HasUnreadableLog }

// hasPendingDrop reports whether report lists a file of a retired volume, other than a journal that stays.
func (v *inventory) hasPendingDrop(report *Report) bool {
	return report.hasPhotos() || !report.IsEmpty() && (v.isSalvageExhaustive() || report.Salvage.CoversVolume())
}

// KeepsOnlyRetiredJournal reports whether the volume is retired, and server has at most the journal that stays for a later salvage,
// which that salvage can do without.
func KeepsOnlyRetiredJournal(placement *clustermap.Placement, server clustermap.ServerID, reports []Report, getServer func(clustermap.ServerID) ServerState) bool {
	view := newInventory(placement, reports, getServer)
	return placement.State == clustermap.Retired && !view.hasPendingDrop(view.getReport(server)) && !view.isJournalNeededAfterDrains(server, getServer)
}

// HasUnsalvagedPhotos reports whether a live server holds photos of a retired volume that no salvage record covers, or that
// await the next retirement. A salvage can save them. Those of a log may have been acknowledged after the retirement.
func HasUnsalvagedPhotos(record *Record, reports []Report, getServer func(clustermap.ServerID) ServerState) bool {
	view := newInventory(record.Placement, reports, getServer)
	return (record.AwaitsRetirement || !view.isSalvageExhaustive()) && view.countReports(func(report *Report) bool {
		hasNeedles := len(report.Shards) > 0 || report.hasNeedles()
		return hasNeedles && (record.AwaitsRetirement || !report.Salvage.CoversPhotos(&report.VolumeReport))
	}) > 0
}

// dropRetiredFiles proposes every file, and reports whether a drop is awaited. It needs no lease quorum, because
// a fenced volume never has members again. A server without a record may find an exhaustive one on a peer.
func (p *pass) dropRetiredFiles() (hasPendingDrops bool) {
	for _, report := range p.reports {
		order := Order{Kind: OrderDrop, Server: report.Server, Replica: true, UnreadableLog: true, Journal: true}
		for _, shard := range report.Shards {
			order.Shards = append(order.Shards, shard.ShardCopy)
		}
		hasPhotos := report.hasPhotos()
		interval := orderRetryInterval
		switch {
		case p.isSalvageExhaustive() || report.Salvage.CoversVolume() || hasPhotos && report.Salvage.CoversPhotos(&report.VolumeReport):
			hasPendingDrops = true
			p.waitFor("server %s has not dropped its files", report.Server)
		case hasPhotos:
			hasPendingDrops = true
			if p.waitFor("%s", describeUnsalvagedFiles(report)); len(p.record.Intents) == 0 {
				interval = keptFileRetryInterval
			}
		default: // The journal stays for a later salvage, unless a peer has an exhaustive record.
			interval = keptFileRetryInterval
		}
		p.repeatOrder(order, interval)
	}
	return hasPendingDrops
}

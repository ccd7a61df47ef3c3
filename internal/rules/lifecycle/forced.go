package lifecycle

import (
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// A volume that has lost its quorum gets new members by a forced epoch, the only one with members that is issued without
// a quorum. It has NeedsTombstones, and so serves no read and acknowledges no delete until a job has made each witness
// persist it, and has copied the witnesses' tombstones to a quorum. See journal/backup-fence.md.

// minWitnessCount leaves too few slots for a read under the old epoch, even with a duplicate process of one witness,
// and with a read quorum as small as 7.
const minWitnessCount = clustermap.ShardCount - min(clustermap.ReadQuorumSize, 7) + 2

// ForcePlacement returns the placement with which a restore or a salvage of a volume starts. That is record's unless
// the volume needs other members, or must be frozen. It uses the Incarnation, GetServer and ChooseTarget of environment.
func ForcePlacement(environment *Environment, record *Record, request *protocol.Operation, reports []Report) (*clustermap.Placement, error) {
	current := record.Placement
	if request.Kind != protocol.OperationRestore && current.NeedsTombstoneImport() && !request.AcceptsLostDeletes {
		return nil, errcode.InvalidArgument.Errorf("volume %s waits for the deletes of a restore that has not finished: repeat that restore, or pass --accept-lost-deletes", current.Volume)
	}
	if current.IsFenced() {
		return reopenFencedVolume(environment, record, request, reports)
	}
	view := newInventory(current, reports, environment.GetServer)
	status, witnesses := view.getStatus(), view.selectWitnesses()
	hasAllMembers := !slices.ContainsFunc(current.Members[:], func(member clustermap.ServerID) bool { return !environment.GetServer(member).IsLive })
	hasQuorum := view.liveSlotCount >= clustermap.QuorumSize
	switch {
	case status.Health != protocol.Unreadable && status.IsIncomplete && request.Kind == protocol.OperationRestore:
		return current, nil
	case status.Health != protocol.Unreadable:
		return nil, errcode.InvalidArgument.Errorf("volume %s is %s, and the cluster repairs it by itself", current.Volume, status.Health)
	case current.NeedsTombstones && hasQuorum && witnesses == current.WitnessSlots,
		!current.NeedsTombstones && view.canCatchUp() && (hasAllMembers && current.State != clustermap.Writable || hasQuorum && current.IsAwaitingImport()):
		return current, nil
	}
	return view.forceEpoch(environment, record.KeepsHolders, request)
}

func (v *inventory) forceEpoch(environment *Environment, keepsHolders bool, request *protocol.Operation) (*clustermap.Placement, error) {
	current, witnesses := v.placement, v.selectWitnesses()
	if err := v.checkWitnesses(witnesses, keepsHolders, request); err != nil {
		return nil, errcode.InvalidArgument.Errorf("volume %s: %v", current.Volume, err)
	}
	next := *current
	next.Epoch = clustermap.Epoch{Incarnation: environment.Incarnation, Counter: next.Epoch.Counter + 1}
	next.State, next.NeedsTombstones, next.WitnessSlots = max(next.State, clustermap.Sealing), true, witnesses
	next.TombstoneSource = v.chooseTombstoneSource(witnesses, request)
	// The upload mark may be lost with the journals, or by their rollback. The merge of the journals then stores it.
	next.MarksBeforeUpload = next.MarksBeforeUpload && v.countSlots(func(holder Holder) bool {
		return v.isCurrentWitness(holder, witnesses, request) && !v.hasRolledBackJournal(holder)
	}) >= clustermap.MinIntactJournalCount
	if err := v.replaceLostMembers(environment, &next); err != nil {
		return nil, fmt.Errorf("volume %s: %w", current.Volume, err)
	}
	return &next, nil
}

// selectWitnesses returns the slots whose only holder is live, and has an intact journal of the old members.
func (v *inventory) selectWitnesses() clustermap.SlotSet {
	return v.placement.SelectSlots(func(slot int, server clustermap.ServerID) bool {
		report, isShared := v.getReport(server), v.placement.MoveTarget != 0 && int(v.placement.MoveSlot) == slot
		return report.Epoch != (clustermap.Epoch{}) && !report.HasDamagedJournal && !isShared && (!v.placement.NeedsTombstones || v.placement.WitnessSlots.HasSlot(slot))
	})
}

// isCurrentWitness relies on a journal that has caught up since its server started being no undetected copy from a backup.
// Under a forced epoch, it may have caught up from the empty journals of the new members.
func (v *inventory) isCurrentWitness(holder Holder, witnesses clustermap.SlotSet, request *protocol.Operation) bool {
	return witnesses.HasSlot(holder.Slot) && (request.TrustsRestartedMembers || v.getReport(holder.Server).SyncedEpoch != clustermap.Epoch{} && !v.placement.NeedsTombstones)
}

func (v *inventory) countCurrentWitnesses(witnesses clustermap.SlotSet, request *protocol.Operation) int {
	return v.countSlots(func(holder Holder) bool { return v.isCurrentWitness(holder, witnesses, request) })
}

// chooseTombstoneSource makes the duty to merge the source of a restore outlast the operation, which may fail before the merge.
func (v *inventory) chooseTombstoneSource(witnesses clustermap.SlotSet, request *protocol.Operation) clustermap.TombstoneSource {
	switch {
	case request.Kind != protocol.OperationRestore,
		!v.placement.NeedsTombstoneImport() && v.countCurrentWitnesses(witnesses, request) >= clustermap.MinIntactJournalCount:
		return clustermap.OnlyWitnesses
	case request.IsFromPeer:
		return clustermap.PeerTombstones
	}
	return clustermap.BackupTombstones
}

func (v *inventory) checkWitnesses(witnesses clustermap.SlotSet, keepsHolders bool, request *protocol.Operation) error {
	currentCount := v.countCurrentWitnesses(witnesses, request)
	if request.Kind != protocol.OperationRestore && !request.AcceptsLostDeletes && currentCount < clustermap.MinIntactJournalCount {
		return fmt.Errorf("only %d of %d members with an intact journal have run since the loss, and %d must know the deletes: "+
			"restore it from a backup, or pass --trust-restarted-members or --accept-lost-deletes",
			currentCount, witnesses.CountSlots(), clustermap.MinIntactJournalCount)
	}
	requiredCount := minWitnessCount
	if !keepsHolders && !slices.ContainsFunc(v.allReports, func(report Report) bool { return report.SyncedEpoch == v.placement.Epoch }) {
		// The lost members may still be at the previous epoch, in which a former member is one more that is not fenced.
		requiredCount++
	}
	if witnesses.CountSlots() >= requiredCount && !v.placement.NeedsTombstones {
		return nil
	}
	if !request.AreOldMembersDestroyed {
		return fmt.Errorf("%d members can confirm its new epoch, expected %d, so the others could still return photos that are deleted later: "+
			"bring members back, or erase the disks of those that are down and pass --old-members-destroyed", witnesses.CountSlots(), requiredCount)
	}
	for _, server := range v.placement.Holders() {
		if state := v.getServer(server); !state.IsLive && state.Fault != protocol.FaultDown && state.Fault != "" {
			return fmt.Errorf("member %s is not destroyed, but %s", server, state.Fault)
		}
	}
	return nil
}

// replaceLostMembers leaves each slot of next with one live holder.
func (v *inventory) replaceLostMembers(environment *Environment, next *clustermap.Placement) error {
	if target := next.MoveTarget; target != 0 && !v.getServer(next.Members[next.MoveSlot]).IsLive {
		next.Members[next.MoveSlot] = target
	}
	next.MoveTarget, next.MoveSlot = 0, 0
	for slot, member := range next.Members {
		if !v.getServer(member).IsLive {
			target, err := environment.ChooseTarget(next, slot, v.placement.MoveTarget)
			if err != nil {
				return fmt.Errorf("%w: add servers", err)
			}
			next.Members[slot] = target
		}
	}
	return nil
}

// mergeJournals is the only step while the placement has NeedsTombstones.
func (p *pass) mergeJournals() {
	defer p.waitFor("its new members wait for the tombstones of the old ones")
	if p.mergedEpoch == p.placement.Epoch {
		if next := p.issueEpoch(); next != nil {
			next.NeedsTombstones, next.WitnessSlots, next.TombstoneSource = false, 0, 0
			p.describeChange("recover", "the new members serve the volume", "a quorum has the tombstones of the old members")
		}
		return
	}
	var witnesses, liveMembers []Holder
	for slot, server := range p.placement.Members {
		isLive := p.GetServer(server).IsLive
		if isLive {
			liveMembers = append(liveMembers, Holder{server, slot})
		}
		if !p.placement.WitnessSlots.HasSlot(slot) {
			continue
		}
		if witnesses = append(witnesses, Holder{server, slot}); !isLive {
			p.waitFor("member %s is down before it has confirmed the new epoch: start it, or repeat the command with --old-members-destroyed", server)
			return
		}
	}
	if p.requireOwnEpoch() {
		imports, isFromPeer := p.selectTombstoneImport()
		p.proposeJob(Job{
			Kind: protocol.JobMergeJournals, Executor: p.chooseExecutor(nil, liveMembers), Sources: witnesses, Priority: PriorityUrgent, Reason: "the volume has new members",
			Imports: imports, IsFromPeer: isFromPeer,
		})
	}
}

// selectTombstoneImport lets a running operation replace the source of the placement. ForcePlacement has checked its statements.
func (p *pass) selectTombstoneImport() (imports, isFromPeer bool) {
	if intent, isRestore := p.findIntent(protocol.OperationRestore); isRestore {
		return true, intent.IsFromPeer
	}
	if !p.placement.NeedsTombstoneImport() || p.hasIntent(protocol.OperationSalvage) {
		return false, false
	}
	source := p.placement.TombstoneSource
	return true, source == clustermap.PeerTombstones || source == 0 && p.placement.Attachment != 0
}

package lifecycle

import "github.com/bellhaven-photos/bellstore/internal/clustermap"

// requireEpochAdmission reports whether the caller of Plan admits another epoch. No delete is confirmed from
// the first member's write of an epoch until the tenth's, so the queue must form at the leader and not at a slow disk.
func (p *pass) requireEpochAdmission() bool {
	priority := p.getEpochPriority()
	if p.AdmitsEpoch == nil || p.AdmitsEpoch(p.placement, priority) {
		return true
	}
	p.decision.QueuedEpochPriority = &priority
	p.waitFor("the members are busy with the epochs of other volumes")
	return false
}

func (p *pass) getEpochPriority() Priority {
	switch {
	case p.isUrgent():
		return PriorityUrgent
	case !p.isSealed() || p.liveSlotCount < clustermap.ShardCount || p.decision.Status.ShardCount < clustermap.ShardCount:
		return PriorityRedundancy
	}
	return PriorityRequested
}

// listLaggingServers returns the live members that have not absorbed the newest epoch, until a quorum has. A volume
// may be unable to sync for its own reasons, so a sync is awaited only for LeaseDuration.
func (p *pass) listLaggingServers() (servers []clustermap.ServerID) {
	placement := p.placement
	if change := p.decision.Change; change != nil {
		placement = change.Record.Placement
	}
	if placement == nil || p.liveSlotCount < clustermap.QuorumSize {
		return nil
	}
	syncDeadline := p.epochTime.Add(p.LeaseDuration)
	hasAbsorbed := func(holder Holder) bool {
		report := p.getReport(holder.Server)
		if p.Now.Before(syncDeadline) {
			return !placement.Epoch.IsAfter(report.SyncedEpoch)
		}
		return !placement.Epoch.IsAfter(report.Epoch)
	}
	if p.countSlots(hasAbsorbed) >= clustermap.QuorumSize {
		return nil
	}
	p.hasReached(syncDeadline)
	for slot, server := range placement.Holders() {
		if !hasAbsorbed(Holder{server, slot}) && p.GetServer(server).IsLive {
			servers = append(servers, server)
		}
	}
	return servers
}

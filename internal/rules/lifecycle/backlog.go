package lifecycle

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	// maxEpochBacklog is the number of volumes whose quorum may wait for the journal syncs of one server.
	// At 100 ms per sync they delay a delete, or the catch-up of a member, by 400 ms.
	maxEpochBacklog = 4
	// backlogRetryInterval is the time between the checks of a volume that waits for shorter backlogs.
	backlogRetryInterval = 100 * time.Millisecond
)

// hasSpareMembers reports whether a quorum remains without two slow members.
func (p *pass) hasSpareMembers() bool { return p.liveSlotCount > urgentSurvivorCount }

// requireShortBacklogs reports whether a quorum can persist another epoch promptly. No delete is confirmed
// from the first member's write until the tenth's, so the queue must form here and not at a slow disk.
func (p *pass) requireShortBacklogs() bool {
	if p.hasSpareMembers() {
		return true
	}
	promptCount := p.countSlots(func(holder Holder) bool {
		return p.GetServer(holder.Server).IsLive && p.EpochBacklogs[holder.Server] < maxEpochBacklog
	})
	if promptCount < clustermap.QuorumSize {
		p.waitFor("members have not persisted the epochs of %d other volumes", maxEpochBacklog)
		p.wakeAt(p.Now.Add(backlogRetryInterval))
	}
	return promptCount >= clustermap.QuorumSize
}

func (p *pass) listLaggingServers() (servers []clustermap.ServerID) {
	placement := p.placement
	if change := p.decision.Change; change != nil {
		placement = change.Record.Placement
	}
	hasEpoch := func(holder Holder) bool { return !placement.Epoch.IsAfter(p.getReport(holder.Server).Epoch) }
	if p.liveSlotCount < clustermap.QuorumSize || p.hasSpareMembers() || p.countSlots(hasEpoch) >= clustermap.QuorumSize {
		return nil
	}
	for slot, server := range placement.Holders() {
		if !hasEpoch(Holder{server, slot}) && p.GetServer(server).IsLive {
			servers = append(servers, server)
		}
	}
	return servers
}

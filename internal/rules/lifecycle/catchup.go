package lifecycle

import (
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// trackCatchUps records since when each live member has completed no full sync. That time counts only while a quorum
// serves the volume, because no member can catch up without one.
func (p *pass) trackCatchUps() {
	startTimes := p.catchUpStartTimes
	p.catchUpStartTimes = nil
	if p.placement == nil || p.countSlots(func(holder Holder) bool { return p.getReport(holder.Server).isServing() }) < clustermap.QuorumSize {
		return
	}
	for _, member := range p.placement.Members {
		if p.getReport(member).SyncedEpoch != (clustermap.Epoch{}) || !p.GetServer(member).IsLive {
			continue
		}
		if p.catchUpStartTimes == nil {
			p.catchUpStartTimes = map[clustermap.ServerID]time.Time{}
		}
		if p.catchUpStartTimes[member] = startTimes[member]; startTimes[member].IsZero() {
			p.catchUpStartTimes[member] = p.Now
		}
	}
}

// isCatchUpOverdue reports whether member is live, but has added nothing to the redundancy for the repair delay.
func (p *pass) isCatchUpOverdue(member clustermap.ServerID) bool {
	startTime, found := p.catchUpStartTimes[member]
	return found && p.hasReached(startTime.Add(catchUpTimeout).Add(p.RepairDelay))
}

// replaceOverdueMember moves the slot of a member whose catch-up is overdue. It rebuilds the shard, because the
// target may have no path to that member either. Other work continues while it has no target or its job backs off.
func (p *pass) replaceOverdueMember() bool {
	for slot, member := range p.placement.Members {
		if !p.isCatchUpOverdue(member) || p.isActiveReplica(member) {
			continue
		}
		switch target, err := p.chooseNewMember(slot, nil); {
		case err != nil:
			p.waitFor("server %s has not caught up, and no server can replace it in slot %d: %v", member, slot, err)
			p.wakeAt(p.Now.Add(targetRetryInterval))
			continue
		case !p.isSealed():
			p.addMoveTarget(target)
		case p.decision.Status.ShardCount >= clustermap.DataShardCount:
			if p.rebuildShards([]Holder{target}); p.decision.Job != nil {
				p.decision.Job.Reason = fmt.Sprintf("server %s has not caught up", member)
			}
		}
		return p.hasAction()
	}
	return false
}

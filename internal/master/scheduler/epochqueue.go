package scheduler

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// maxEpochBacklog is the number of volumes whose new epoch may wait for one server. A server absorbs epochs
// more slowly while it serves reads or its disk is slow, so this window paces them without a rate. See journal/epochs.md.
const maxEpochBacklog = 5

// epochQueue admits the epochs of all volumes, the most urgent first.
type epochQueue struct {
	// backlogs counts, for each server, the volumes that list it in laggingServers.
	backlogs map[clustermap.ServerID]int
	// waiters holds the queued volumes by priority, the oldest first. A volume's entries in the lists of other
	// priorities than its epochPriority are stale.
	waiters [lifecycle.PriorityBackground + 1][]*volume
}

// updateVolume applies the latest decision of entry.
func (q *epochQueue) updateVolume(entry *volume, decision *lifecycle.Decision) {
	for _, server := range entry.laggingServers {
		q.backlogs[server]--
	}
	for _, server := range decision.LaggingServers {
		q.backlogs[server]++
	}
	priority := decision.QueuedEpochPriority
	if decision.Change != nil {
		priority = nil // The commit leads to another plan.
	}
	if priority != nil && !entry.waitsWith(*priority) {
		q.waiters[*priority] = append(q.waiters[*priority], entry)
	}
	entry.laggingServers, entry.epochPriority = decision.LaggingServers, priority
}

func (v *volume) waitsWith(priority lifecycle.Priority) bool {
	return v.epochPriority != nil && *v.epochPriority == priority
}

// hasUnloadedQuorum reports whether a quorum of the members of placement can absorb another epoch.
// A reserved server counts only while it is idle, so a waiter that never gets its quorum cannot block the others.
func (s *Scheduler) hasUnloadedQuorum(placement *clustermap.Placement, reserved map[clustermap.ServerID]bool) bool {
	isUnloaded := func(server clustermap.ServerID) bool {
		backlog := s.epochs.backlogs[server]
		return backlog < maxEpochBacklog && (backlog == 0 || !reserved[server]) && s.registry.GetServerState(server).IsLive
	}
	unloadedCount := 0
	for slot, server := range placement.Members {
		if isUnloaded(server) || slot == int(placement.MoveSlot) && placement.MoveTarget != 0 && isUnloaded(placement.MoveTarget) {
			unloadedCount++
		} else if slot+1-unloadedCount > clustermap.ShardCount-clustermap.QuorumSize {
			return false
		}
	}
	return true
}

// admitsUnqueuedEpoch lets an epoch pass no waiter of its own or a higher priority.
func (s *Scheduler) admitsUnqueuedEpoch(placement *clustermap.Placement, priority lifecycle.Priority) bool {
	return !hasWaiters(s.epochs.waiters[:priority+1]) && s.hasUnloadedQuorum(placement, nil)
}

func hasWaiters(lists [][]*volume) bool {
	return slices.ContainsFunc(lists, func(waiters []*volume) bool { return len(waiters) > 0 })
}

// planQueuedEpochs plans each waiter whose members can absorb its epoch now. One that remains reserves its
// members against the lower priorities. Among many waiters of those, one would otherwise always get its quorum first.
func (s *Scheduler) planQueuedEpochs(current *batch, environment *lifecycle.Environment) {
	environment.AdmitsEpoch = nil
	reserved := map[clustermap.ServerID]bool{}
	for index := range s.epochs.waiters {
		priority := lifecycle.Priority(index)
		s.epochs.waiters[index] = slices.DeleteFunc(s.epochs.waiters[index], func(entry *volume) bool {
			// A dirty volume is still in dirtyVolumes, and its placement may be outdated.
			canPlan := entry.waitsWith(priority) && !entry.isDirty && current.records[entry.id] == nil && len(current.records) < maxBatchVolumeCount
			if canPlan && s.hasUnloadedQuorum(s.state.GetRecord(entry.id).Placement, reserved) {
				s.planVolume(current, environment, entry)
			}
			return !entry.waitsWith(priority)
		})
		if !hasWaiters(s.epochs.waiters[index+1:]) {
			return
		}
		for _, entry := range s.epochs.waiters[index] {
			for _, server := range s.state.GetRecord(entry.id).Placement.Holders() {
				reserved[server] = true
			}
		}
	}
}

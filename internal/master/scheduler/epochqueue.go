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

// hasPromptQuorum reports whether a quorum of the members of placement can absorb another epoch.
func (s *Scheduler) hasPromptQuorum(placement *clustermap.Placement) bool {
	promptCount := 0
	for slot, server := range placement.Members {
		isPrompt := s.isPrompt(server) || slot == int(placement.MoveSlot) && placement.MoveTarget != 0 && s.isPrompt(placement.MoveTarget)
		if isPrompt {
			promptCount++
		} else if slot+1-promptCount > clustermap.ShardCount-clustermap.QuorumSize {
			return false
		}
	}
	return true
}

func (s *Scheduler) isPrompt(server clustermap.ServerID) bool {
	return s.epochs.backlogs[server] < maxEpochBacklog && s.registry.GetServerState(server).IsLive
}

// admitsUnqueuedEpoch lets an epoch pass no waiter of its own or a higher priority.
func (s *Scheduler) admitsUnqueuedEpoch(placement *clustermap.Placement, priority lifecycle.Priority) bool {
	hasWaiters := slices.ContainsFunc(s.epochs.waiters[:priority+1], func(waiters []*volume) bool { return len(waiters) > 0 })
	return !hasWaiters && s.hasPromptQuorum(placement)
}

// planQueuedEpochs plans each waiter whose members can absorb its epoch now.
func (s *Scheduler) planQueuedEpochs(current *batch, environment *lifecycle.Environment) {
	environment.AdmitsEpoch = nil
	for index := range s.epochs.waiters {
		priority := lifecycle.Priority(index)
		s.epochs.waiters[index] = slices.DeleteFunc(s.epochs.waiters[index], func(entry *volume) bool {
			// A dirty volume is still in dirtyVolumes, and its placement may be outdated.
			canPlan := entry.waitsWith(priority) && !entry.isDirty && current.records[entry.id] == nil && len(current.records) < maxBatchVolumeCount
			if canPlan && s.hasPromptQuorum(s.state.GetRecord(entry.id).Placement) {
				s.planVolume(current, environment, entry)
			}
			return !entry.waitsWith(priority)
		})
	}
}

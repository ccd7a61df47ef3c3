package simulation

import (
	"math/bits"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	maxLossCount        = clustermap.ParityShardCount
	maxReplicaLossCount = clustermap.ReplicaCount - 1
	// replicaAddresses are the hosts of the logs.
	replicaAddresses addressSet = 1<<clustermap.ReplicaCount - 1
)

// lossBudget keeps the faults that destroy data within what the promises tolerate. Faults that only
// cost time have no limit.
type lossBudget struct {
	// losses holds the hosts that have lost data since the volume last had full redundancy for recoveryDelay.
	losses addressSet
	// repeatedLossCount counts the further members that those hosts have lost under new identities.
	repeatedLossCount int
	// areLogsObsolete is set once the volume has had full redundancy in shards.
	areLogsObsolete bool
	degradedTime    time.Duration
}

func (a addressSet) countAddresses() int { return bits.OnesCount32(uint32(a)) }

func (b *lossBudget) countRemainingLosses() int {
	return max(0, maxLossCount-b.losses.countAddresses()-b.repeatedLossCount)
}

func (b *lossBudget) countRemainingReplicaLosses() int {
	return max(0, min(b.countRemainingLosses(), maxReplicaLossCount-(b.losses&replicaAddresses).countAddresses()))
}

func (s *simulation) mayLoseData(h *host) bool {
	budget := &s.budget
	remainingCount := budget.countRemainingLosses()
	if replicaAddresses.contains(h.address) && !budget.areLogsObsolete {
		remainingCount = budget.countRemainingReplicaLosses()
	}
	return !h.isDestroyed && (remainingCount > 0 || budget.losses.contains(h.address) && !s.holdsSecondSlot(h))
}

// holdsSecondSlot reports whether h is a member both under its identity and under one that it has lost.
func (s *simulation) holdsSecondSlot(h *host) bool {
	placement := s.masters.getPlacement()
	if placement == nil || !placement.HasMember(h.id) {
		return false
	}
	for _, id := range placement.Holders() {
		if id != h.id && getAddress(id) == h.address {
			return true
		}
	}
	return false
}

func (s *simulation) recordLoss(h *host) {
	if s.budget.losses.contains(h.address) && s.holdsSecondSlot(h) {
		s.budget.repeatedLossCount++
	}
	s.budget.losses, s.budget.degradedTime, s.history.needsUploadCheck = s.budget.losses|1<<h.address, s.now, true
}

func (s *simulation) renewLossBudget() {
	for budget := &s.budget; ; s.driver.sleep(conditionPollInterval) {
		switch {
		case s.findMissingRedundancy() != "" || s.masters.getPlacement().IsFenced(): // Nothing repairs a fenced volume.
			budget.degradedTime = s.now + conditionPollInterval
		case budget.losses == 0:
			budget.areLogsObsolete = s.masters.getPlacement().State == clustermap.Sealed
		case s.now > budget.degradedTime+recoveryDelay:
			budget.losses, budget.repeatedLossCount = 0, 0
			s.markBranch("loss budget renewed", nil)
		}
	}
}

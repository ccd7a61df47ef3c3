package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/master/placement"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/rules/tolerance"
)

// addSpreadIntents adds the next step for up to maxStepCount volumes that depend on one rack. A volume that
// is being sealed gets its step afterwards. It returns the reason of one volume that cannot take its step.
func (s *Scheduler) addSpreadIntents(current *batch, operation *masterstate.Operation, maxStepCount int) (obstacle string) {
	policy := s.getPolicy(current.now)
	if policy.CountSpreadSlots() < clustermap.ShardCount {
		return ""
	}
	var dependent []placement.VolumeUsage
	for _, entry := range s.volumes {
		entry.spreadObstacle = nil
		if status := &entry.status; entry.placement != nil && status.DependsOnRack && status.Health != protocol.Unreadable && status.State != clustermap.Sealing {
			dependent = append(dependent, placement.VolumeUsage{Placement: entry.placement, NeedleBytes: status.NeedleBytes})
		}
	}
	if len(dependent) == 0 {
		return ""
	}
	policy.PlanSpace(s.listVolumeUsage(current))
	plan := policy.PlanSpread(dependent, maxStepCount)
	s.addMoveIntents(current, operation, plan.Moves)
	for _, id := range plan.Seals {
		current.addIntent(operation, id, lifecycle.Intent{Kind: protocol.OperationSeal})
	}
	for id, err := range plan.Obstacles {
		s.volumes[id].spreadObstacle = err
	}
	return s.describeSpreadObstacle()
}

// describeSpreadObstacle returns the obstacle of the volume with the lowest ID, or "".
func (s *Scheduler) describeSpreadObstacle() string {
	var first *volume
	for _, entry := range s.volumes {
		if entry.spreadObstacle != nil && entry.status.DependsOnRack && (first == nil || entry.id < first.id) {
			first = entry
		}
	}
	if first == nil {
		return ""
	}
	return fmt.Sprintf("volume %s: %v", first.id, first.spreadObstacle)
}

// hasRecentMove reports whether an operator has lately chosen the target of a slot, which no automatic move may undo.
func (s *Scheduler) hasRecentMove(now time.Time) bool {
	return len(s.state.ListOperations(func(operation *masterstate.Operation) bool {
		return operation.Kind == protocol.OperationMove && isWithinOperatorHold(operation, now)
	})) > 0
}

func (s *Scheduler) isRebalanceRunning() bool {
	return slices.ContainsFunc(s.listRunningOperations(), func(operation masterstate.Operation) bool { return operation.Kind == protocol.OperationRebalance })
}

// explainRackTolerance completes status.Racks, whose count is set.
func (s *Scheduler) explainRackTolerance(status *protocol.ClusterStatus, now time.Time) {
	racks, slotCount := &status.Racks, s.getPolicy(now).CountSpreadSlots()
	switch racks.IsToleranceAttainable = slotCount >= clustermap.ShardCount; {
	case racks.DependentVolumeCount == 0:
	case !racks.IsToleranceAttainable:
		racks.Reason = fmt.Sprintf("the racks take only %d of a volume's %d slots at %d each; add servers in other racks, and set their --rack",
			slotCount, clustermap.ShardCount, tolerance.MaxSlotsPerRack)
	case s.isRebalanceRunning():
		racks.Reason = "a rebalance is running"
	case s.hasRecentMove(now):
		racks.Reason = fmt.Sprintf("automatic moves pause for %.0f minutes after 'bellstore move'; run 'bellstore rebalance'", operatorHoldDuration.Minutes())
	case status.Health == protocol.Degraded || status.Health == protocol.Unreadable:
		racks.Reason = cmp.Or(s.describeSpreadObstacle(), "some volumes have reduced redundancy")
	default:
		racks.Reason = cmp.Or(s.describeSpreadObstacle(), fmt.Sprintf("a rebalance starts within %s, or after their seals", rebalanceInterval))
	}
}

package placement

import (
	"cmp"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	// A server is balanced while its slot count is within the larger of these two of its share. The
	// tolerance keeps the rebalancer from chasing the noise of random placement.
	toleratedSlotCount    = 3
	toleratedLoadFraction = 0.1

	// A server with less than lowSpaceFraction free gives slots to servers with more than ampleSpaceFraction.
	lowSpaceFraction   = 0.05
	ampleSpaceFraction = 0.15
)

// Move transfers one slot of a volume to Target.
type Move struct {
	Volume clustermap.VolumeID
	Slot   int
	Target clustermap.ServerID
}

// PlanRebalance returns up to maxMoveCount moves, one per volume, that improve the spread over racks
// or even out the load. It returns none for a balanced cluster.
func (p *Policy) PlanRebalance(placements []*clustermap.Placement, maxMoveCount int) []Move {
	planner := newRebalancePlanner(p)
	var moves []Move
	for _, index := range p.random.Perm(len(placements)) {
		if len(moves) >= maxMoveCount {
			break
		}
		if move, found := planner.planMove(placements[index]); found {
			moves = append(moves, move)
		}
	}
	return moves
}

type rebalancePlanner struct {
	*Policy
	// targets holds the servers that can take a slot, least loaded first.
	targets  []*Candidate
	meanLoad float64
}

func newRebalancePlanner(policy *Policy) *rebalancePlanner {
	planner := &rebalancePlanner{Policy: policy}
	var slotCount, capacityBytes float64
	for _, candidate := range policy.candidates {
		if !candidate.IsLive {
			continue
		}
		slotCount += float64(candidate.SlotCount)
		capacityBytes += float64(candidate.CapacityBytes)
		if candidate.canStore() && candidate.getFreeFraction() > ampleSpaceFraction {
			planner.targets = append(planner.targets, candidate)
		}
	}
	planner.meanLoad = slotCount / max(capacityBytes, 1)
	planner.sortTargets()
	return planner
}

func (c *Candidate) getFreeFraction() float64 {
	return float64(c.FreeBytes) / float64(max(c.CapacityBytes, 1))
}

func (c *Candidate) isLowOnSpace() bool { return c.getFreeFraction() < lowSpaceFraction }

func (r *rebalancePlanner) sortTargets() {
	slices.SortStableFunc(r.targets, func(a, b *Candidate) int { return cmp.Compare(a.getLoad(1), b.getLoad(1)) })
}

// getImbalance returns the distance of a server from its share, in units of the tolerance.
func (r *rebalancePlanner) getImbalance(candidate *Candidate) float64 {
	share, tolerance := r.getShare(candidate)
	return (float64(candidate.SlotCount) - share) / tolerance
}

// getShare returns the slot count of a server at perfect balance, and the tolerated distance from it.
func (r *rebalancePlanner) getShare(candidate *Candidate) (share, tolerance float64) {
	share = r.meanLoad * float64(candidate.CapacityBytes)
	return share, max(toleratedSlotCount, share*toleratedLoadFraction)
}

func (r *rebalancePlanner) planMove(placement *clustermap.Placement) (Move, bool) {
	rackCounts := r.countRacks(placement, -1)
	for _, slot := range r.random.Perm(clustermap.ShardCount) {
		source := r.byID[placement.Members[slot]]
		if source == nil || !source.IsLive {
			continue
		}
		if target := r.findTarget(placement, rackCounts, slot, source); target != nil {
			r.transferSlot(slot, source.ID, target)
			r.sortTargets()
			return Move{Volume: placement.Volume, Slot: slot, Target: target.ID}, true
		}
	}
	return Move{}, false
}

// findTarget returns the least loaded server to which a move from source improves the rack spread,
// or improves the load and keeps the spread.
func (r *rebalancePlanner) findTarget(placement *clustermap.Placement, rackCounts []int, slot int, source *Candidate) *Candidate {
	sourceCost := r.getRackCost(source.rackIndex, rackCounts[source.rackIndex]-1)
	isRackCrowded := sourceCost >= overShareCost
	for _, target := range r.targets {
		improvesLoad := r.improvesLoad(source, target)
		if !improvesLoad && !isRackCrowded {
			break
		}
		targetCost := r.getRackCost(target.rackIndex, rackCounts[target.rackIndex])
		keepsSpread := target.Rack == source.Rack || targetCost <= sourceCost
		keepsKindsEven := source.isLowOnSpace() || target.getKindLoad(slot, 0) < source.getKindLoad(slot, 0)
		improvesSpread := isRackCrowded && targetCost < sourceCost
		if (improvesSpread || improvesLoad && keepsSpread && keepsKindsEven) && !placement.HasMember(target.ID) {
			return target
		}
	}
	return nil
}

func (r *rebalancePlanner) improvesLoad(source, target *Candidate) bool {
	if source.isLowOnSpace() {
		return true
	}
	isUnbalanced := r.getImbalance(source) > 1 || r.getImbalance(target) < -1 && r.getImbalance(source) > 0
	return isUnbalanced && target.getLoad(1) < source.getLoad(-1)
}

package placement

import "math"

// EstimateMoveCount returns the number of moves that brings every live server within the tolerance of its
// share. It omits the moves that only spread a volume over racks or free space.
func (p *Policy) EstimateMoveCount() int {
	planner := newRebalancePlanner(p)
	var excessCount, deficitCount float64
	for _, candidate := range p.candidates {
		if !candidate.IsLive {
			continue
		}
		share, tolerance := planner.getShare(candidate)
		excessCount += math.Ceil(max(float64(candidate.SlotCount)-share-tolerance, 0))
		deficitCount += math.Ceil(max(share-tolerance-float64(candidate.SlotCount), 0))
	}
	return int(max(excessCount, deficitCount))
}

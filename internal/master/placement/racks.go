package placement

import (
	"math"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// A rack cost orders the racks for the next member of a volume. Above overShareCost, it grows with the
// number of members that the rack has.
const (
	underShareCost = iota
	// roundingCost is that of a rack whose share ends within the next member.
	roundingCost
	overShareCost
)

// computeRackShares returns the mean number of a volume's members for each rack. It is in proportion to the
// capacity of the rack's live servers, but no more than the volume can lose if the racks allow that.
func computeRackShares(candidates []*Candidate, rackCount int) []float64 {
	capacities, limits := make([]float64, rackCount), make([]float64, rackCount)
	for maxLimit, totalLimit := clustermap.ParityShardCount, 0; totalLimit < clustermap.ShardCount && maxLimit <= clustermap.ShardCount; maxLimit++ {
		clear(capacities)
		clear(limits)
		totalLimit = 0
		for _, candidate := range candidates {
			if !candidate.IsLive {
				continue
			}
			capacities[candidate.rackIndex] += float64(max(candidate.CapacityBytes, 1))
			if limits[candidate.rackIndex] < float64(maxLimit) {
				limits[candidate.rackIndex]++
				totalLimit++
			}
		}
	}
	return divideWithLimits(clustermap.ShardCount, capacities, limits)
}

// divideWithLimits divides total in proportion to weights. What exceeds a limit goes to the other shares.
func divideWithLimits(total float64, weights, limits []float64) []float64 {
	const precision = 1e-6
	shares := make([]float64, len(weights))
	for total > precision {
		var openWeight, excess float64
		for index, weight := range weights {
			if shares[index] < limits[index] {
				openWeight += weight
			}
		}
		for index, weight := range weights {
			if shares[index] < limits[index] {
				shares[index] += total * weight / openWeight
				excess += max(shares[index]-limits[index], 0)
				shares[index] = min(shares[index], limits[index])
			}
		}
		total = excess
	}
	for index, share := range shares {
		if rounded := math.Round(share); math.Abs(share-rounded) < precision {
			shares[index] = rounded
		}
	}
	return shares
}

// getRackCost returns the cost of one more member in a rack that has memberCount.
func (p *Policy) getRackCost(rackIndex, memberCount int) int {
	switch remainingShare := p.rackShares[rackIndex] - float64(memberCount); {
	case remainingShare >= 1:
		return underShareCost
	case remainingShare > 0:
		return roundingCost
	}
	return overShareCost + memberCount
}

// getRackWeight makes a rack's chance of one more member proportional to the remainder of its share.
func (p *Policy) getRackWeight(rackIndex, memberCount int) float64 {
	if p.getRackCost(rackIndex, memberCount) != roundingCost {
		return 1
	}
	return 1 - float64(memberCount)/p.rackShares[rackIndex]
}

// countRacks counts the members of placement by rack index, without the one in skippedSlot.
func (p *Policy) countRacks(placement *clustermap.Placement, skippedSlot int) []int {
	rackCounts := make([]int, len(p.rackShares))
	for slot, id := range placement.Members {
		if member := p.byID[id]; member != nil && slot != skippedSlot {
			rackCounts[member.rackIndex]++
		}
	}
	return rackCounts
}

package placement

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/tolerance"
)

var (
	errNoSpreadTarget  = fmt.Errorf("one rack holds more than %d slots, and no rack with fewer has another live server with space for a shard", tolerance.MaxSlotsPerRack)
	errNoSpreadReplica = errors.New("one rack holds every log, and no other rack has a live server with space for a log")
)

// SpreadPlan holds the next step for volumes whose placement makes them depend on one rack.
type SpreadPlan struct {
	Moves []Move
	// Seals lists writable volumes with all logs in one rack. A log never moves.
	Seals []clustermap.VolumeID
	// Obstacles holds the reason for each volume that needs a step and cannot take it.
	Obstacles map[clustermap.VolumeID]error
}

// PlanSpread returns at most one step for each volume, and maxStepCount in all. Call PlanSpace first.
// Its moves ignore the balance of the load, and may use the space that is reserved for uploads and for a repair,
// because each frees as much as it takes.
func (p *Policy) PlanSpread(volumes []VolumeUsage, maxStepCount int) SpreadPlan {
	plan := SpreadPlan{Obstacles: map[clustermap.VolumeID]error{}}
	for _, index := range p.random.Perm(len(volumes)) {
		if len(plan.Moves)+len(plan.Seals) >= maxStepCount {
			break
		}
		volume := volumes[index]
		rackCounts := p.countRacks(volume.Placement, -1)
		var err error
		if slot, isCrowded := p.chooseCrowdedSlot(volume.Placement, rackCounts); isCrowded {
			err = p.addSpreadMove(&plan, volume, slot, rackCounts)
		} else if volume.Placement.State == clustermap.Writable {
			err = p.addSpreadSeal(&plan, volume.Placement)
		}
		if err != nil {
			plan.Obstacles[volume.Placement.Volume] = err
		}
	}
	return plan
}

// chooseCrowdedSlot returns the slot of the most loaded live server in a rack with too many slots. It prefers
// a server without a log, because the move of a replica's slot seals the volume.
func (p *Policy) chooseCrowdedSlot(placement *clustermap.Placement, rackCounts []int) (slot int, found bool) {
	var best *Candidate
	for index, id := range placement.Members {
		member := p.byID[id]
		if member == nil || !member.IsLive || rackCounts[member.rackIndex] <= tolerance.MaxSlotsPerRack {
			continue
		}
		if best == nil || placement.HasReplica(best.ID) || !placement.HasReplica(id) && member.getLoad(0) > best.getLoad(0) {
			best, slot = member, index
		}
	}
	return slot, best != nil
}

func (p *Policy) addSpreadMove(plan *SpreadPlan, volume VolumeUsage, slot int, rackCounts []int) error {
	placement, shardSize := volume.Placement, estimateShardSize(volume.getFinalSize())
	options := p.listOptions(func(c *Candidate) bool {
		return c.IsLive && c.spareBytes >= shardSize && rackCounts[c.rackIndex] < tolerance.MaxSlotsPerRack && !placement.HasMember(c.ID)
	}, func(c *Candidate) int { return p.getRackCost(c.rackIndex, rackCounts[c.rackIndex]) })
	if len(options) == 0 {
		return errNoSpreadTarget
	}
	target := p.chooseByFreeSpace(options, rackCounts, func(c *Candidate) float64 { return c.getLoad(1) })
	p.transferSlot(slot, placement.Members[slot], target)
	target.spareBytes, target.headroom = target.spareBytes-shardSize, target.headroom-shardSize
	plan.Moves = append(plan.Moves, Move{Volume: placement.Volume, Slot: slot, Target: target.ID})
	return nil
}

// addSpreadSeal seals a volume with all logs in one rack, unless its successor would have them there too.
func (p *Policy) addSpreadSeal(plan *SpreadPlan, placement *clustermap.Placement) error {
	primary := p.byID[placement.Replicas[0]]
	isElsewhere := func(c *Candidate) bool { return c == nil || c.rackIndex != primary.rackIndex }
	if primary == nil || slices.ContainsFunc(placement.Replicas, func(id clustermap.ServerID) bool { return isElsewhere(p.byID[id]) }) {
		return nil
	}
	if !slices.ContainsFunc(p.candidates, func(c *Candidate) bool { return isElsewhere(c) && c.hasRoomForLog(placement.SizeLimit, true) }) {
		return errNoSpreadReplica
	}
	plan.Seals = append(plan.Seals, placement.Volume)
	return nil
}

// canSpread reports whether the live servers are in enough racks for a volume to survive the loss of any one.
func (p *Policy) canSpread() bool {
	return countSpreadSlots(slices.DeleteFunc(slices.Clone(p.candidates), func(c *Candidate) bool { return !c.IsLive })) >= clustermap.ShardCount
}

// isSpread reports whether a new volume on members, the replicas first, survives the loss of any rack.
func isSpread(members []*Candidate) bool {
	return countSpreadSlots(members) == clustermap.ShardCount &&
		slices.ContainsFunc(members[:clustermap.ReplicaCount], func(c *Candidate) bool { return c.rackIndex != members[0].rackIndex })
}

// CountSpreadSlots returns tolerance.CountSpreadSlots for all candidates, live or not.
func (p *Policy) CountSpreadSlots() int { return countSpreadSlots(p.candidates) }

func countSpreadSlots(candidates []*Candidate) int {
	racks := make([]string, len(candidates))
	for index, candidate := range candidates {
		racks[index] = candidate.Rack
	}
	return tolerance.CountSpreadSlots(racks)
}

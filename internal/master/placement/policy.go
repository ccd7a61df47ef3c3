// Package placement chooses the servers of volumes. It does no I/O.
package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const (
	// MinFreeBytes is the free space below which a server gets no new slot while another can take it.
	MinFreeBytes = 16 << 20

	// sampleCount is the number of random candidates of which the least loaded is chosen. Two keep the
	// load even without sending every new slot to a new, empty server.
	sampleCount = 2
)

// Candidate is a server that may get slots.
type Candidate struct {
	ID            clustermap.ServerID
	Rack          string
	FreeBytes     int64
	CapacityBytes int64
	// SlotCount, DataSlotCount and ReplicaCount are the numbers that the server is assigned now.
	SlotCount     int
	DataSlotCount int
	ReplicaCount  int
	IsLive        bool

	// rackIndex numbers the racks of one Policy from 0.
	rackIndex int
}

func (c *Candidate) canStore() bool { return c.IsLive && c.FreeBytes >= MinFreeBytes }

// getLoad returns the slots per byte of capacity that c would have with addedCount more slots.
func (c *Candidate) getLoad(addedCount int) float64 {
	return float64(c.SlotCount+addedCount) / float64(max(c.CapacityBytes, 1))
}

// getKindLoad is getLoad for the slots of the same kind as slot, data or parity. Only data shards serve
// healthy reads, so each kind is balanced by itself.
func (c *Candidate) getKindLoad(slot, addedCount int) float64 {
	if slot < clustermap.DataShardCount {
		return c.getLoad(addedCount - (c.SlotCount - c.DataSlotCount))
	}
	return c.getLoad(addedCount - c.DataSlotCount)
}

func (c *Candidate) countSlot(slot, increment int) {
	c.SlotCount += increment
	if slot < clustermap.DataShardCount {
		c.DataSlotCount += increment
	}
}

// Policy spreads each volume as evenly over racks as the candidates allow, and weights servers by
// free space. It counts its own choices, so one Policy serves a batch. It is not safe for concurrent use.
type Policy struct {
	candidates    []*Candidate
	byID          map[clustermap.ServerID]*Candidate
	primaryCounts map[clustermap.ServerID]int
	rackIndexes   map[string]int
	random        *rand.Rand
	// optionBuffer and weightBuffer are reused by every choice.
	optionBuffer []*Candidate
	weightBuffer []float64
}

// NewPolicy returns a policy over candidates, which include dead servers but not draining ones.
func NewPolicy(candidates []Candidate, random *rand.Rand) *Policy {
	policy := &Policy{
		byID:          make(map[clustermap.ServerID]*Candidate, len(candidates)),
		primaryCounts: map[clustermap.ServerID]int{},
		rackIndexes:   map[string]int{},
		random:        random,
		optionBuffer:  make([]*Candidate, len(candidates)),
		weightBuffer:  make([]float64, len(candidates)),
	}
	for _, candidate := range candidates {
		if _, found := policy.rackIndexes[candidate.Rack]; !found {
			policy.rackIndexes[candidate.Rack] = len(policy.rackIndexes)
		}
		candidate.rackIndex = policy.rackIndexes[candidate.Rack]
		policy.candidates = append(policy.candidates, &candidate)
		policy.byID[candidate.ID] = &candidate
	}
	slices.SortFunc(policy.candidates, func(a, b *Candidate) int { return cmp.Compare(a.ID, b.ID) })
	return policy
}

// ChooseMembers returns the members and the replicas, primary first, of a new volume. Dead or full
// servers fill the slots beyond a quorum, so that a small cluster takes uploads with a rack down.
func (p *Policy) ChooseMembers() (members [clustermap.ShardCount]clustermap.ServerID, replicas []clustermap.ServerID, err error) {
	var chosen []*Candidate
	rackCounts := make([]int, len(p.rackIndexes))
	addMembers := func(total int, isEligible func(*Candidate) bool, choose func([]*Candidate) *Candidate) {
		for len(chosen) < total {
			options := p.listOptions(rackCounts, func(c *Candidate) bool { return isEligible(c) && !slices.Contains(chosen, c) })
			if len(options) == 0 {
				return
			}
			member := choose(options)
			chosen = append(chosen, member)
			rackCounts[member.rackIndex]++
		}
	}
	addMembers(clustermap.ReplicaCount, (*Candidate).canStore, p.chooseReplica)
	addMembers(clustermap.ShardCount, (*Candidate).canStore, p.chooseMember)
	usableCount := len(chosen)
	addMembers(clustermap.ShardCount, func(*Candidate) bool { return true }, p.chooseMember)
	if usableCount < clustermap.QuorumSize || len(chosen) < clustermap.ShardCount {
		return members, nil, errcode.Unavailable.Errorf("a volume needs %d servers, %d of them live with free space; the cluster has %d and %d",
			clustermap.ShardCount, clustermap.QuorumSize, len(p.candidates), usableCount)
	}
	replicas = p.assignReplicas(chosen[:clustermap.ReplicaCount])
	// The members with the fewest data slots get this volume's. The order of choice must not break ties.
	p.random.Shuffle(len(chosen), func(i, j int) { chosen[i], chosen[j] = chosen[j], chosen[i] })
	slices.SortStableFunc(chosen, func(a, b *Candidate) int { return cmp.Compare(a.getKindLoad(0, 1), b.getKindLoad(0, 1)) })
	for slot, member := range chosen {
		members[slot] = member.ID
		member.countSlot(slot, 1)
	}
	return members, replicas, nil
}

// ChooseTarget returns a live non-member to take over a slot.
func (p *Policy) ChooseTarget(placement *clustermap.Placement, slot int, excluded ...clustermap.ServerID) (clustermap.ServerID, error) {
	options := p.listOptions(p.countRacks(placement, slot), func(c *Candidate) bool {
		return c.canStore() && !placement.HasMember(c.ID) && !slices.Contains(excluded, c.ID)
	})
	if len(options) == 0 {
		return 0, errcode.Unavailable.Errorf("no live server with free space is outside volume %s to take shard %d", placement.Volume, slot)
	}
	target := p.chooseByFreeSpace(options, func(c *Candidate) float64 { return c.getLoad(1) + c.getKindLoad(slot, 1) })
	p.transferSlot(slot, placement.Members[slot], target)
	return target.ID, nil
}

func (p *Policy) transferSlot(slot int, sourceID clustermap.ServerID, target *Candidate) {
	target.countSlot(slot, 1)
	if source := p.byID[sourceID]; source != nil {
		source.countSlot(slot, -1)
	}
}

func (p *Policy) assignReplicas(holders []*Candidate) []clustermap.ServerID {
	var replicas []clustermap.ServerID
	for _, index := range p.random.Perm(len(holders)) {
		holders[index].ReplicaCount++
		replicas = append(replicas, holders[index].ID)
	}
	slices.SortStableFunc(replicas, func(a, b clustermap.ServerID) int { return p.primaryCounts[a] - p.primaryCounts[b] })
	p.primaryCounts[replicas[0]]++
	return replicas
}

// countRacks counts the members of placement by rack index, without the one in skippedSlot.
func (p *Policy) countRacks(placement *clustermap.Placement, skippedSlot int) []int {
	rackCounts := make([]int, len(p.rackIndexes))
	for slot, id := range placement.Members {
		if member := p.byID[id]; member != nil && slot != skippedSlot {
			rackCounts[member.rackIndex]++
		}
	}
	return rackCounts
}

// listOptions returns the eligible candidates in the racks that have the fewest members. The slice is
// valid until the next call.
func (p *Policy) listOptions(rackCounts []int, isEligible func(*Candidate) bool) []*Candidate {
	options, lowestCount := p.optionBuffer[:0], clustermap.ShardCount
	for _, candidate := range p.candidates {
		count := rackCounts[candidate.rackIndex]
		if count > lowestCount || !isEligible(candidate) {
			continue
		}
		if count < lowestCount {
			lowestCount, options = count, options[:0]
		}
		options = append(options, candidate)
	}
	return options
}

// chooseReplica prefers the fewest replicas, because replicas carry all upload traffic.
func (p *Policy) chooseReplica(options []*Candidate) *Candidate {
	lowestCount := slices.MinFunc(options, func(a, b *Candidate) int { return a.ReplicaCount - b.ReplicaCount }).ReplicaCount
	return p.chooseMember(slices.DeleteFunc(options, func(c *Candidate) bool { return c.ReplicaCount > lowestCount }))
}

func (p *Policy) chooseMember(options []*Candidate) *Candidate {
	return p.chooseByFreeSpace(options, func(c *Candidate) float64 { return c.getLoad(1) })
}

// chooseByFreeSpace samples options in proportion to their free space, and returns the sample with the lowest getLoad.
func (p *Policy) chooseByFreeSpace(options []*Candidate, getLoad func(*Candidate) float64) *Candidate {
	cumulativeWeights := p.weightBuffer[:len(options)]
	var totalWeight float64
	for index, option := range options {
		totalWeight += float64(max(option.FreeBytes, 1))
		cumulativeWeights[index] = totalWeight
	}
	var best *Candidate
	for range sampleCount {
		index, _ := slices.BinarySearch(cumulativeWeights, p.random.Float64()*totalWeight)
		if best == nil || getLoad(options[index]) < getLoad(best) {
			best = options[index]
		}
	}
	return best
}

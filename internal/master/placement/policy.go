// Package placement chooses the servers of volumes. It does no I/O.
package placement

import (
	"cmp"
	"math"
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
	// StoredBytes is the size of the shards and logs.
	StoredBytes    int64
	DirectoryCount int
	// LogDirectory is zero unless the server has one that takes its new logs. The other sizes exclude it.
	LogDirectory clustermap.DirectoryReport
	// SlotCount, DataSlotCount and ReplicaCount are the numbers that the server is assigned now.
	SlotCount     int
	DataSlotCount int
	ReplicaCount  int
	IsLive        bool
	// CutPeers lists the live servers that the server cannot call.
	CutPeers []clustermap.ServerID

	// rackIndex numbers the racks of one Policy from 0.
	rackIndex int
	// Policy.PlanSpace sets spareBytes, which moves may take, and its part headroom, which new volumes may take.
	spareBytes, headroom int64
	// logHeadroom is the space of LogDirectory that new logs may take.
	logHeadroom int64
}

func (c *Candidate) canStore() bool { return c.IsLive && c.FreeBytes >= MinFreeBytes }

func (c *Candidate) isCutFrom(other *Candidate) bool {
	return slices.Contains(c.CutPeers, other.ID) || slices.Contains(other.CutPeers, c.ID)
}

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

// Policy gives each rack its share of each volume, and weights servers by
// free space. It counts its own choices, so one Policy serves a batch. It is not safe for concurrent use.
type Policy struct {
	// RebuildCounts holds the number of pending rebuilds that target each server. The caller keeps it current.
	RebuildCounts map[clustermap.ServerID]int

	candidates    []*Candidate
	byID          map[clustermap.ServerID]*Candidate
	primaryCounts map[clustermap.ServerID]int
	rackShares    []float64
	maxCapacity   int64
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
		random:        random,
		optionBuffer:  make([]*Candidate, len(candidates)),
		weightBuffer:  make([]float64, len(candidates)),
	}
	rackIndexes := map[string]int{}
	for _, candidate := range candidates {
		if _, found := rackIndexes[candidate.Rack]; !found {
			rackIndexes[candidate.Rack] = len(rackIndexes)
		}
		candidate.rackIndex = rackIndexes[candidate.Rack]
		policy.candidates = append(policy.candidates, &candidate)
		policy.byID[candidate.ID] = &candidate
	}
	slices.SortFunc(policy.candidates, func(a, b *Candidate) int { return cmp.Compare(a.ID, b.ID) })
	policy.rackShares = computeRackShares(policy.candidates, len(rackIndexes))
	return policy
}

// ChooseVolume returns the members, the replicas (primary first) and the size limit of a new volume. The limit
// is maxSize, or less if the headroom is short. Dead servers fill the slots beyond a quorum, so that a small
// cluster takes uploads with a rack down. One of slowServers, or a server with a cut link to another replica, becomes
// a replica only if no other server can.
func (p *Policy) ChooseVolume(maxSize int64, slowServers ...clustermap.ServerID) (*clustermap.Placement, error) {
	if err := p.checkServerCount(); err != nil {
		return nil, err
	}
	members, size := p.chooseMembersAndSize(maxSize, slowServers)
	if members == nil {
		return nil, errcode.OutOfSpace.Errorf("the free space is reserved for seals, compactions and a repair: add servers, or delete photos")
	}
	placement := &clustermap.Placement{State: clustermap.Writable, MarksBeforeUpload: true, SizeLimit: size, Replicas: p.assignReplicas(members[:clustermap.ReplicaCount])}
	p.assignSlots(placement, members)
	p.reserveSpace(VolumeUsage{Placement: placement})
	return placement, nil
}

func (p *Policy) checkServerCount() error {
	liveCount := 0
	for _, candidate := range p.candidates {
		if candidate.IsLive {
			liveCount++
		}
	}
	if liveCount < clustermap.QuorumSize || len(p.candidates) < clustermap.ShardCount {
		return errcode.Unavailable.Errorf("a volume needs %d servers, %d of them live; the cluster has %d and %d",
			clustermap.ShardCount, clustermap.QuorumSize, len(p.candidates), liveCount)
	}
	return nil
}

// chooseMembersAndSize prefers a smaller volume to logs on data disks beside a log directory, and both to a volume that
// depends on the racks with the most room.
func (p *Policy) chooseMembersAndSize(maxSize int64, slowServers []clustermap.ServerID) (largestMembers []*Candidate, largestSize int64) {
	canSpread := p.canSpread()
	for _, allowsDataDisks := range []bool{false, true} {
		for size := maxSize; size >= p.getMinVolumeSize(maxSize); size /= 2 {
			switch members := p.chooseMembers(size, clustermap.ReplicaCount, slowServers, allowsDataDisks); {
			case members == nil:
			case !canSpread || isSpread(members):
				return members, size
			case largestMembers == nil:
				largestMembers, largestSize = members, size
			}
		}
	}
	return largestMembers, largestSize
}

// chooseMembers returns the members of a volume of size bytes, the replicas first, or nil if too few have room.
func (p *Policy) chooseMembers(size int64, replicaCount int, slowServers []clustermap.ServerID, allowsDataDisks bool) (chosen []*Candidate) {
	rackCounts := make([]int, len(p.rackShares))
	addMembers := func(total int, isEligible func(*Candidate) bool) bool {
		for len(chosen) < total {
			isOption := func(c *Candidate) bool { return isEligible(c) && !slices.Contains(chosen, c) }
			options := p.listOptions(isOption, func(c *Candidate) int {
				if total == replicaCount {
					if slices.ContainsFunc(chosen, c.isCutFrom) {
						return math.MaxInt
					}
					if slices.Contains(slowServers, c.ID) {
						return math.MaxInt - 1
					}
					// Replicas need distinct racks, and then the fewest replicas, because they carry all upload traffic.
					return rackCounts[c.rackIndex]<<24 + c.ReplicaCount
				}
				return p.getRackCost(c.rackIndex, rackCounts[c.rackIndex])
			})
			if len(options) == 0 {
				return false
			}
			member := p.chooseByFreeSpace(options, rackCounts, func(c *Candidate) float64 { return c.getLoad(1) })
			chosen = append(chosen, member)
			rackCounts[member.rackIndex]++
		}
		return true
	}
	hasRoomForShard := func(c *Candidate) bool { return c.hasRoomForShard(size) }
	if !addMembers(replicaCount, func(c *Candidate) bool { return c.hasRoomForLog(size, allowsDataDisks) }) || !addMembers(clustermap.QuorumSize, hasRoomForShard) {
		return nil
	}
	if addMembers(clustermap.ShardCount, hasRoomForShard) || addMembers(clustermap.ShardCount, func(c *Candidate) bool { return !c.IsLive }) {
		return chosen
	}
	return nil
}

func (p *Policy) assignSlots(placement *clustermap.Placement, chosen []*Candidate) {
	// The members with the fewest data slots get this volume's. The order of choice must not break ties.
	p.random.Shuffle(len(chosen), func(i, j int) { chosen[i], chosen[j] = chosen[j], chosen[i] })
	slices.SortStableFunc(chosen, func(a, b *Candidate) int { return cmp.Compare(a.getKindLoad(0, 1), b.getKindLoad(0, 1)) })
	for slot, member := range chosen {
		placement.Members[slot] = member.ID
		member.countSlot(slot, 1)
	}
}

// ChooseTarget returns a live non-member to take over a slot.
func (p *Policy) ChooseTarget(placement *clustermap.Placement, slot int, excluded ...clustermap.ServerID) (clustermap.ServerID, error) {
	rackCounts, busyRebuildCount := p.countRacks(placement, slot), p.getBusyRebuildCount()
	options := p.listOptions(func(c *Candidate) bool {
		return c.canStore() && !placement.HasMember(c.ID) && !slices.Contains(excluded, c.ID)
	}, func(c *Candidate) int { return p.getTargetCost(c, rackCounts[c.rackIndex], busyRebuildCount) })
	if len(options) == 0 {
		return 0, errcode.Unavailable.Errorf("no live server with free space is outside volume %s to take shard %d", placement.Volume, slot)
	}
	target := p.chooseByFreeSpace(options, rackCounts, func(c *Candidate) float64 { return c.getLoad(1) + c.getKindLoad(slot, 1) })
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

// listOptions returns the eligible candidates of the lowest cost. The slice is valid until the next call.
func (p *Policy) listOptions(isEligible func(*Candidate) bool, getCost func(*Candidate) int) []*Candidate {
	options, lowestCost := p.optionBuffer[:0], math.MaxInt
	for _, candidate := range p.candidates {
		cost := getCost(candidate)
		if cost > lowestCost || !isEligible(candidate) {
			continue
		}
		if cost < lowestCost {
			lowestCost, options = cost, options[:0]
		}
		options = append(options, candidate)
	}
	return options
}

// chooseByFreeSpace samples options in proportion to their free space, and returns the sample with the lowest getLoad.
func (p *Policy) chooseByFreeSpace(options []*Candidate, rackCounts []int, getLoad func(*Candidate) float64) *Candidate {
	cumulativeWeights := p.weightBuffer[:len(options)]
	var totalWeight float64
	for index, option := range options {
		totalWeight += float64(max(option.FreeBytes, 1)) * p.getRackWeight(option.rackIndex, rackCounts[option.rackIndex])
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

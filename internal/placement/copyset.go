package placement

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const copysetsPerServer = 10

type copyset struct {
	members  [clustermap.ShardCount]clustermap.ServerID
	replicas []clustermap.ServerID
}

type copysetSlot struct {
	members [clustermap.ShardCount]clustermap.ServerID
	slot    int
}

// ChooseMembers returns one of a bounded number of member sets.
func (p *Policy) ChooseMembers() (members [clustermap.ShardCount]clustermap.ServerID, replicas []clustermap.ServerID, err error) {
	if len(p.copysets)*clustermap.ShardCount < copysetsPerServer*len(p.candidates) || len(p.copysets) == 0 {
		if members, replicas, err = p.chooseNewMembers(); err == nil {
			p.copysets = append(p.copysets, copyset{members, replicas})
		}
		return members, replicas, err
	}
	chosen := p.copysets[p.random.IntN(len(p.copysets))]
	for _, id := range chosen.members {
		p.byID[id].SlotCount++
	}
	return chosen.members, chosen.replicas, nil
}

// ChooseTarget gives all volumes of a copyset the same replacement, so that the copyset survives a repair.
func (p *Policy) ChooseTarget(placement *clustermap.Placement, slot int, excluded ...clustermap.ServerID) (clustermap.ServerID, error) {
	key := copysetSlot{placement.Members, slot}
	if target := p.byID[p.replacements[key]]; target != nil && target.canStore() && !slices.Contains(excluded, target.ID) {
		p.transferSlot(placement.Members[slot], target)
		return target.ID, nil
	}
	target, err := p.chooseNewTarget(placement, slot, excluded...)
	p.replacements[key] = target
	return target, err
}

package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func (p *pass) canJoin(server clustermap.ServerID) bool {
	state := p.GetServer(server)
	return state.IsLive && !state.IsDraining && !p.placement.HasMember(server)
}

func (p *pass) isPreferredTarget(server clustermap.ServerID) bool {
	return p.canStoreShard(server) && !p.GetServer(server).IsDraining && !slices.Contains(p.failures.excluded, server)
}

// chooseNewMember returns a non-member for slot: the target of its intent, a server that already has
// the shard, or the choice of the placement policy. chosen holds the targets of the other slots.
func (p *pass) chooseNewMember(slot int, chosen []Holder) (Holder, error) {
	candidates := p.listIntactCopies(slot)
	intent, isMoving := p.findMoveIntent(slot)
	if isMoving && intent.Target != 0 {
		candidates = slices.Insert(candidates, 0, Holder{intent.Target, slot})
	}
	for _, candidate := range candidates {
		isRequired := intent.Kind == protocol.OperationMove && intent.Target == candidate.Server
		if p.canJoin(candidate.Server) && !containsServer(chosen, candidate.Server) && (isRequired || p.isPreferredTarget(candidate.Server)) {
			return candidate, nil
		}
	}
	planned := *p.placement
	var replaced []clustermap.ServerID
	for _, target := range chosen {
		replaced = append(replaced, planned.Members[target.Slot])
		planned.Members[target.Slot] = target.Server
	}
	server, err := p.ChooseTarget(&planned, slot, slices.Concat(replaced, p.failures.excluded)...)
	if err != nil && len(p.failures.excluded) > 0 {
		server, err = p.ChooseTarget(&planned, slot, replaced...)
	}
	return Holder{server, slot}, err
}

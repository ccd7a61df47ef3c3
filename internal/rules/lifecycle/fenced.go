package lifecycle

import (
	"fmt"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

var fencedStates = map[protocol.OperationKind]clustermap.State{
	protocol.OperationSalvage:       clustermap.Salvaging,
	protocol.OperationFinishSalvage: clustermap.Salvaged,
	protocol.OperationRetire:        clustermap.Retired,
}

// FencePlacement returns the placement that a salvage or retire request commits, or current if that has
// the state already. It is the only epoch that is issued without a lease quorum, which is safe because
// it has no members that could grant a lease or confirm a delete.
func FencePlacement(current *clustermap.Placement, request *protocol.Operation, incarnation uint64, getServer func(clustermap.ServerID) ServerState) (*clustermap.Placement, error) {
	state := fencedStates[request.Kind]
	if current.State == clustermap.Retired && state != clustermap.Retired {
		return nil, errcode.InvalidArgument.Errorf("volume %s is retired, and its files are deleted", current.Volume)
	}
	if current.State >= state {
		return current, nil
	}
	if err := checkFenceRequest(current, request, AssessVolume(current, nil, getServer).MemberCount); err != nil {
		return nil, err
	}
	next := *current
	next.Epoch = clustermap.Epoch{Incarnation: incarnation, Counter: next.Epoch.Counter + 1}
	next.State, next.Replicas, next.MoveTarget, next.MoveSlot = state, nil, 0, 0
	return &next, nil
}

func checkFenceRequest(placement *clustermap.Placement, request *protocol.Operation, liveCount int) error {
	switch {
	case liveCount >= clustermap.QuorumSize:
		return errcode.InvalidArgument.Errorf("volume %s still has a quorum: %d members are live, and %s needs fewer than %d",
			placement.Volume, liveCount, request.Kind, clustermap.QuorumSize)
	case request.Kind == protocol.OperationSalvage && liveCount < clustermap.MinIntactJournalCount:
		return errcode.InvalidArgument.Errorf("volume %s has %d live members, and salvage needs the journals of %d to exclude every deleted photo",
			placement.Volume, liveCount, clustermap.MinIntactJournalCount)
	case request.Kind == protocol.OperationFinishSalvage && placement.State != clustermap.Salvaging:
		return errcode.InvalidArgument.Errorf("volume %s is %s, expected %s", placement.Volume, placement.State, clustermap.Salvaging)
	case request.Kind == protocol.OperationRetire && placement.State != clustermap.Salvaged && !request.IsForced:
		return errcode.InvalidArgument.Errorf("volume %s is not salvaged: run bellstore salvage first, or pass --discard-unsalvaged to lose its photos", placement.Volume)
	}
	return nil
}

// planFencedVolume keeps every file until the volume is retired, and then drops all of them. The drops
// need no lease quorum, because a fenced volume never has members again.
func (p *pass) planFencedVolume() {
	isRetired := p.placement.State == clustermap.Retired
	switch p.placement.State {
	case clustermap.Salvaging:
		p.waitFor("bellstore salvage has not finished")
	case clustermap.Salvaged:
		p.waitFor("bellstore retire has not been run")
	default:
		for _, report := range p.reports {
			order := Order{Kind: OrderDrop, Server: report.Server, Replica: true, UnreadableLog: true, Journal: true}
			for _, shard := range report.Shards {
				order.Shards = append(order.Shards, shard.ShardCopy)
			}
			p.sendOrder(order)
			p.waitFor("server %s has not dropped its files", report.Server)
		}
	}
	for _, intent := range p.record.Intents {
		awaitsDrops := intent.Kind == protocol.OperationRetire || intent.Kind == protocol.OperationDrain
		if !isRetired || !awaitsDrops {
			p.failIntent(intent, fmt.Sprintf("the volume is %s", p.placement.State))
		} else if len(p.reports) == 0 {
			p.endIntent(intent, Outcome{})
		}
	}
}

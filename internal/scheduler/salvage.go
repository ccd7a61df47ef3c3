package scheduler

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
)

var fencedStates = map[protocol.OperationKind]clustermap.State{
	protocol.OperationSalvage:       clustermap.Salvaging,
	protocol.OperationFinishSalvage: clustermap.Salvaged,
	protocol.OperationRetire:        clustermap.Retired,
}

// fenceVolumes commits the state of request's kind. That is the only epoch that is issued without a lease
// quorum, which is safe because it has no members that could grant a lease or confirm a delete.
func (s *Scheduler) fenceVolumes(current *batch, operation *masterstate.Operation, request *protocol.Operation) error {
	records, err := s.selectRecords(request)
	if err != nil {
		return err
	}
	state := fencedStates[request.Kind]
	for _, record := range records {
		if record.Placement.State == clustermap.Retired && state != clustermap.Retired {
			return errcode.InvalidArgument.Errorf("volume %s is retired, and its files are deleted", record.Volume)
		}
		if record.Placement.State < state {
			if err := s.checkFenceRequest(record.Placement, request); err != nil {
				return err
			}
			next, placement := *record, *record.Placement
			placement.Epoch = clustermap.Epoch{Incarnation: s.state.Incarnation(), Counter: placement.Epoch.Counter + 1}
			placement.State, placement.Replicas, placement.MoveTarget, placement.MoveSlot = state, nil, 0, 0
			next.Placement, current.records[record.Volume] = &placement, &next
			current.addEvent(string(request.Kind), record.Volume, "the volume is "+state.String(), "operator request")
		}
		if state == clustermap.Retired {
			current.addIntent(operation, record.Volume, lifecycle.Intent{})
		} else {
			operation.DoneCount++
		}
	}
	return nil
}

func (s *Scheduler) checkFenceRequest(placement *clustermap.Placement, request *protocol.Operation) error {
	liveCount := lifecycle.AssessVolume(placement, nil, s.registry.GetServerState).MemberCount
	switch {
	case s.getVolume(placement.Volume).isAdopting:
		return errcode.Unavailable.Errorf("a server has a newer placement of volume %s than the masters", placement.Volume)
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

func (s *Scheduler) listUnfencedRecords() []*lifecycle.Record {
	return slices.DeleteFunc(s.state.ListRecords(), func(record *lifecycle.Record) bool { return record.Placement.IsFenced() })
}

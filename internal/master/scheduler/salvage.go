package scheduler

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// fenceVolumes commits the state of request's kind.
func (s *Scheduler) fenceVolumes(current *batch, operation *masterstate.Operation, request *protocol.Operation) error {
	records, err := s.selectRecords(request)
	if err != nil {
		return err
	}
	environment := &lifecycle.Environment{GetServer: s.registry.GetServerState, FindFailedDirectory: s.registry.FindFailedDirectory}
	for _, record := range records {
		placement, err := lifecycle.FencePlacement(record.Placement, request, s.state.Incarnation(), s.registry.GetReports(record.Volume), s.registry.GetServerState)
		if err != nil {
			return err
		}
		if err := lifecycle.CheckEvidence(environment, record.GetEffectivePlacement(), request, s.registry.GetReports(record.Volume)); err != nil {
			return err
		}
		if err := lifecycle.CheckSalvageRecords(record.GetEffectivePlacement(), request, s.registry.GetReports(record.Volume), s.registry.GetServerState); err != nil {
			return err
		}
		if awaitsRetirement := lifecycle.AwaitsRetirementAfter(record, request, s.registry.GetReports(record.Volume), s.registry.GetServerState); awaitsRetirement != record.AwaitsRetirement {
			next := *record
			next.AwaitsRetirement, current.records[record.Volume] = awaitsRetirement, &next
		}
		if placement != record.Placement {
			if s.getVolume(record.Volume).isAdopting {
				return errcode.Unavailable.Errorf("a server has a newer placement of volume %s than the masters", record.Volume)
			}
			next := *record
			next.IsRetirementDeferred = lifecycle.MustDeferRetirement(record.Placement, request, s.registry.GetReports(record.Volume), s.registry.GetServerState)
			message := "the volume is " + placement.State.String()
			if next.IsRetirementDeferred {
				message += ", unless a replica or a fifth member returns"
			} else {
				next.Placement = placement
			}
			current.records[record.Volume] = &next
			current.addEvent(string(request.Kind), record.Volume, message, "operator request")
		}
		if request.Kind == protocol.OperationRetire {
			current.addIntent(operation, record.Volume, lifecycle.Intent{})
		} else {
			operation.DoneCount++
		}
	}
	return nil
}

// listUnfencedRecords also omits the volumes whose retirement is deferred.
func (s *Scheduler) listUnfencedRecords() []*lifecycle.Record {
	return slices.DeleteFunc(s.state.ListRecords(), func(record *lifecycle.Record) bool { return record.Placement.IsFenced() || record.IsRetirementDeferred })
}

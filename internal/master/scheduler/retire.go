package scheduler

import (
	"cmp"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

func (s *Scheduler) retireVolumes(current *batch, operation *masterstate.Operation, request *protocol.Operation) error {
	records, err := s.selectRecords(request)
	if err != nil {
		return err
	}
	// The caller retries after permitErr, so any other refusal comes first.
	var permitErr error
	for _, record := range records {
		placement, err := s.planFence(record, request)
		if err != nil {
			return err
		}
		next := *record
		if placement != record.Placement {
			permitErr = cmp.Or(permitErr, s.checkPermitsExpired(record, current.now))
			next.Placement, current.records[record.Volume] = placement, &next
			current.addEvent(string(request.Kind), record.Volume, "the volume is "+placement.State.String(), "operator request")
		}
		if request.IsForced {
			// The planner lists a live server again until the command has stored its record there.
			next.UndiscardedServers, current.records[record.Volume] = nil, &next
		}
		current.addIntent(operation, record.Volume, lifecycle.Intent{})
	}
	return permitErr
}

// planFence returns the result of lifecycle.FencePlacement, unless request must be refused.
func (s *Scheduler) planFence(record *lifecycle.Record, request *protocol.Operation) (*clustermap.Placement, error) {
	environment := &lifecycle.Environment{GetServer: s.registry.GetServerState, FindFailedDirectory: s.registry.FindFailedDirectory}
	reports := s.registry.GetReports(record.Volume)
	placement, err := lifecycle.FencePlacement(record.Placement, request, s.state.Incarnation(), reports, environment.GetServer)
	if err != nil {
		return nil, err
	}
	if err := lifecycle.CheckEvidence(environment, record.Placement, request, reports); err != nil {
		return nil, err
	}
	if placement != record.Placement && s.getVolume(record.Volume).isAdopting {
		return nil, errcode.Unavailable.Errorf("a server has a newer placement of volume %s than the masters", record.Volume)
	}
	return placement, nil
}

func (s *Scheduler) awaitsSalvage(record *lifecycle.Record) bool {
	return record.Placement.IsFenced() && lifecycle.AwaitsSalvage(record.Placement, s.registry.GetReports(record.Volume))
}

func (s *Scheduler) isNeededForSalvage(record *lifecycle.Record, id clustermap.ServerID) bool {
	return len(record.UndiscardedServers) > 0 && lifecycle.IsNeededForSalvage(record, id, s.registry.GetServerState(id), s.registry.GetReports(record.Volume))
}

func (s *Scheduler) listUnfencedRecords() []*lifecycle.Record {
	return slices.DeleteFunc(s.state.ListRecords(), func(record *lifecycle.Record) bool { return record.Placement.IsFenced() })
}

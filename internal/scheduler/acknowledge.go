package scheduler

import (
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
)

// acknowledgeVolumes makes incomplete volumes count as healthy. It changes no file and no reply to a read.
func (s *Scheduler) acknowledgeVolumes(current *batch, operation *masterstate.Operation, request *protocol.Operation) error {
	records, err := s.selectRecords(request)
	if err != nil {
		return err
	}
	for _, record := range records {
		if s.getVolume(record.Volume).status.IsIncomplete {
			next := *record
			next.AcknowledgedGeneration, current.records[record.Volume] = record.Placement.Generation, &next
			current.addEvent(string(request.Kind), record.Volume, "the incomplete index counts as healthy", "operator request")
			operation.DoneCount++
		} else if !request.All {
			return errcode.InvalidArgument.Errorf("volume %s is not incomplete", record.Volume)
		}
	}
	return nil
}

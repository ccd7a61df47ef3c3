package scheduler

import (
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// acceptRollbacks adds an intent to each selected volume that cannot catch up without one.
func (s *Scheduler) acceptRollbacks(current *batch, operation *masterstate.Operation, request *protocol.Operation) error {
	records, err := s.selectRecords(request)
	if err != nil {
		return err
	}
	for _, record := range records {
		if s.getVolume(record.Volume).status.MayLackDeletes {
			current.addIntent(operation, record.Volume, lifecycle.Intent{})
			current.addEvent(string(request.Kind), record.Volume, "accepted that deletes may be lost", "operator request")
		} else if !request.All {
			return errcode.InvalidArgument.Errorf("volume %s is not blocked by rolled-back journals", record.Volume)
		}
	}
	return nil
}

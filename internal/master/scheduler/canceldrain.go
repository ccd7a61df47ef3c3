package scheduler

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// cancelDrain ends the running drains of a server and removes their intents. The planner then completes a
// move whose target has joined, and drops the copy of any other.
func (s *Scheduler) cancelDrain(current *batch, request *protocol.Operation) error {
	server, err := s.findServer(request.Server)
	if err != nil {
		return err
	}
	s.registry.SetDraining(server.Entry.ID, false)
	var canceledIDs []uint64
	for _, running := range s.listRunningOperations() {
		if running.Kind == protocol.OperationDrain && running.Server == server.Entry.ID {
			canceled := current.editOperation(running.ID)
			canceled.EndTime, canceled.Failure = current.now, "canceled by an operator"
			canceledIDs = append(canceledIDs, running.ID)
		}
	}
	isCanceled := func(intent lifecycle.Intent) bool { return slices.Contains(canceledIDs, intent.Operation) }
	for _, record := range s.state.ListRecords() {
		if slices.ContainsFunc(record.Intents, isCanceled) {
			next := *record
			next.Intents = slices.DeleteFunc(slices.Clone(record.Intents), isCanceled)
			current.records[record.Volume] = &next
		}
	}
	return nil
}

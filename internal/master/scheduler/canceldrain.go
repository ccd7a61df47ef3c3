package scheduler

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// renewalTimeout exceeds a heartbeat interval and the start of an empty server.
const renewalTimeout = 5 * time.Second

// cancelDrain ends the running drains of a server and removes their intents. The planner then completes a
// move whose target has joined, and drops the copy of any other.
func (s *Scheduler) cancelDrain(current *batch, request *protocol.Operation) error {
	server, err := s.findServer(request.Server)
	if err != nil {
		return err
	}
	s.registry.ReturnToService(server)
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

// waitForRenewal delays the reply to a cancellation until the address of a running removed server names its new ID,
// because the operator's next command may use that address. After renewalTimeout it fails, and the request stays pending.
func (s *Scheduler) waitForRenewal(ctx context.Context, name string) error {
	return wait.Retry(ctx, renewalTimeout, tickInterval, func() (bool, error) { return s.checkRenewal(name) })
}

// checkRenewal fails while a live server on the address of name has its removed ID.
func (s *Scheduler) checkRenewal(name string) (isPending bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	named, err := s.findServer(name)
	if err != nil {
		return false, err
	}
	for _, server := range s.registry.ListServers() {
		if server.Entry.Address != named.Entry.Address {
			continue
		}
		if server.IsLive && server.IsRenewalRequested {
			return true, errcode.Conflict.Errorf("server %s has not taken a new ID within %s, and stays drained until it does: "+
				"upgrade it if it runs an earlier release than the masters, or else check its log", server.Entry.ID, renewalTimeout)
		}
		isRegistering := !server.IsLive && server.DownTime.IsZero()
		isPending = isPending || isRegistering
	}
	return isPending, nil
}

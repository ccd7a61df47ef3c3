package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// maxRunningOperationCount bounds the operations in progress, and with them the intents of a volume.
const maxRunningOperationCount = 256

// StartOperation implements protocol.StartOperation.
func (s *Scheduler) StartOperation(ctx context.Context, request *protocol.Operation) (*protocol.OperationStatus, error) {
	if err := s.WaitUntilSettled(ctx); err != nil {
		return nil, err
	}
	emptyVolumes := s.findEmptyVolumes(ctx, request)
	status, err := s.commitOperation(request, func(current *batch, operation *masterstate.Operation) error {
		return s.prepareOperation(current, operation, request, emptyVolumes)
	})
	if err == nil && request.Kind == protocol.OperationCancelDrain {
		err = s.waitForRenewal(ctx, request.Server)
	}
	return status, err
}

// commitOperation calls prepare unless the operation of request exists.
func (s *Scheduler) commitOperation(request *protocol.Operation, prepare func(*batch, *masterstate.Operation) error) (*protocol.OperationStatus, error) {
	if request.ID == 0 {
		return nil, errcode.InvalidArgument.Errorf("operation ID is 0, expected a random nonzero number")
	}
	var operation masterstate.Operation
	_, err := s.commitBatch(func(current *batch) error {
		var found bool
		if operation, found = s.state.GetOperation(request.ID); found {
			return nil
		}
		if count := len(s.listRunningOperations()); count >= maxRunningOperationCount {
			return errcode.Overloaded.Errorf("%d operations are running, which is the limit", count)
		}
		operation = masterstate.Operation{ID: request.ID, Kind: request.Kind}
		if err := prepare(current, &operation); err != nil {
			return err
		}
		current.operations[operation.ID] = &operation
		current.addEvent(string(operation.Kind), 0, "started a "+nameOperation(&operation), "operator request")
		s.advanceOperation(current, &operation)
		s.applyServerChanges(current)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return operation.GetStatus(), nil
}

// WaitForOperation implements protocol.WaitForOperation.
func (s *Scheduler) WaitForOperation(ctx context.Context, id *uint64) (*protocol.OperationStatus, error) {
	var operation masterstate.Operation
	var found bool
	err := s.waitForCommit(ctx, func() bool {
		operation, found = s.state.GetOperation(*id)
		return !found || !operation.EndTime.IsZero()
	})
	if err != nil {
		return nil, err
	}
	if !found {
		return nil, errcode.InvalidArgument.Errorf("operation %d is unknown: it ended long ago, or the masters lost their log", *id)
	}
	return operation.GetStatus(), nil
}

func (s *Scheduler) listRunningOperations() []masterstate.Operation {
	return s.state.ListOperations(func(operation *masterstate.Operation) bool { return operation.EndTime.IsZero() })
}

// prepareOperation validates request, and adds the intents of an operation that has only one round.
func (s *Scheduler) prepareOperation(current *batch, operation *masterstate.Operation, request *protocol.Operation, skipped []clustermap.VolumeID) error {
	switch request.Kind {
	case protocol.OperationSeal, protocol.OperationScrub, protocol.OperationCompact:
		return s.addVolumeIntents(current, operation, request, skipped)
	case protocol.OperationMove:
		return s.addMoveIntent(current, operation, request)
	case protocol.OperationDrain:
		return s.prepareDrain(operation, request)
	case protocol.OperationCancelDrain:
		return s.cancelDrain(current, request)
	case protocol.OperationConfirmServers:
		s.confirmServers(current)
		return nil
	case protocol.OperationRebalance:
		return s.prepareRebalance(operation, request)
	case protocol.OperationRetire:
		return s.retireVolumes(current, operation, request)
	case protocol.OperationSalvage:
		return s.recoverVolumes(current, operation, request)
	case protocol.OperationAcceptRollback:
		return s.acceptRollbacks(current, operation, request)
	case protocol.OperationAcknowledge:
		return s.acknowledgeVolumes(current, operation, request)
	}
	return errcode.InvalidArgument.Errorf("unknown operation kind %q", request.Kind)
}

func (s *Scheduler) selectRecords(request *protocol.Operation) ([]*lifecycle.Record, error) {
	if request.All == (len(request.Volumes) > 0) {
		return nil, errcode.InvalidArgument.Errorf("%s takes either all volumes or a list of volumes", request.Kind)
	}
	if request.All {
		return s.listUnfencedRecords(), nil
	}
	var records []*lifecycle.Record
	for _, id := range slices.Compact(slices.Sorted(slices.Values(request.Volumes))) {
		record := s.state.GetRecord(id)
		if record == nil {
			return nil, errcode.InvalidArgument.Errorf("volume %s does not exist", id)
		}
		records = append(records, record)
	}
	return records, nil
}

func (s *Scheduler) addVolumeIntents(current *batch, operation *masterstate.Operation, request *protocol.Operation, skipped []clustermap.VolumeID) error {
	records, err := s.selectRecords(request)
	if err != nil {
		return err
	}
	for _, record := range records {
		isSealed := record.Placement.State == clustermap.Sealed
		switch {
		case request.Kind == protocol.OperationCompact && !isSealed && !request.All:
			return errcode.InvalidArgument.Errorf("volume %s is %s, and only a sealed volume can be compacted", record.Volume, record.Placement.State)
		case request.Kind == protocol.OperationCompact && !isSealed:
		case request.Kind == protocol.OperationSeal && isSealed && !s.hasLogs(record):
		case request.Kind == protocol.OperationSeal && request.All && record.Placement.IsWritableMirror():
		case slices.Contains(skipped, record.Volume):
		default:
			current.addIntent(operation, record.Volume, lifecycle.Intent{})
		}
	}
	return nil
}

func (s *Scheduler) hasLogs(record *lifecycle.Record) bool {
	return len(record.Placement.Replicas) > 0 || slices.ContainsFunc(s.registry.GetReports(record.Volume), func(report lifecycle.Report) bool {
		return report.Replica != nil && s.registry.GetServerState(report.Server).IsLive
	})
}

func (s *Scheduler) addMoveIntent(current *batch, operation *masterstate.Operation, request *protocol.Operation) error {
	if len(request.Volumes) != 1 {
		return errcode.InvalidArgument.Errorf("move names %d volumes, expected 1", len(request.Volumes))
	}
	if request.ShardIndex < 0 || request.ShardIndex >= clustermap.ShardCount {
		return errcode.InvalidArgument.Errorf("shard index is %d, expected 0 to %d", request.ShardIndex, clustermap.ShardCount-1)
	}
	records, err := s.selectRecords(request)
	if err != nil {
		return err
	}
	target, err := s.findServer(request.Server)
	if err != nil {
		return err
	}
	record := records[0]
	if slot, found := record.Placement.FindSlot(target.Entry.ID); found && slot != request.ShardIndex {
		return errcode.InvalidArgument.Errorf("server %s already holds shard %d of volume %s", target.Entry.ID, slot, record.Volume)
	}
	if !target.IsLive || target.IsDraining {
		return errcode.InvalidArgument.Errorf("target server %s is down or draining", target.Entry.ID)
	}
	current.addIntent(operation, record.Volume, lifecycle.Intent{Slot: request.ShardIndex, Target: target.Entry.ID})
	return nil
}

// findServer resolves an ID or an address. Of several servers with one address it returns the live one.
func (s *Scheduler) findServer(name string) (*registry.Server, error) {
	name = strings.TrimSpace(name)
	if _, err := photoid.Parse(name); err == nil {
		// The error below would repeat the cookie.
		return nil, errcode.InvalidArgument.Errorf("got a photo ID, expected the ID or address of a server")
	}
	var match *registry.Server
	for _, server := range s.registry.ListServers() {
		isMatch := strings.EqualFold(server.Entry.ID.String(), name) || strings.EqualFold(server.Entry.Address, name)
		if isMatch && (match == nil || match.IsReplaced || server.IsLive) {
			match = server
		}
	}
	if match == nil {
		return nil, errcode.InvalidArgument.Errorf("no server has the ID or address %q", name)
	}
	return match, nil
}

func recordOutcome(operation *masterstate.Operation, outcome lifecycle.Outcome) {
	operation.PendingCount--
	operation.CorruptFileCount += outcome.CorruptFileCount
	if outcome.Failure == "" {
		operation.DoneCount++
		return
	}
	operation.FailedCount++
	operation.Failure = cmp.Or(operation.Failure, outcome.Failure)
}

// advanceOperation starts the next round of an operation without pending intents, or ends it.
func (s *Scheduler) advanceOperation(current *batch, operation *masterstate.Operation) {
	if operation.PendingCount > 0 {
		return
	}
	if s.startRound(current, operation); operation.PendingCount > 0 {
		return
	}
	operation.EndTime = current.now
	if operation.FailedCount > 1 {
		operation.Failure = fmt.Sprintf("%s (and %d more failures)", operation.Failure, operation.FailedCount-1)
	}
	result := "finished"
	if operation.Failure != "" {
		result = "failed"
		// The operator of a resumed drain has seen it succeed, and may stop the server at any time.
		if operation.Kind == protocol.OperationDrain && !operation.IsAutomatic {
			s.registry.SetDraining(operation.Server, false)
		}
	} else if operation.Kind == protocol.OperationDrain {
		s.removeDrainedServer(current, operation.Server)
	}
	progress := fmt.Sprintf("%d of %d done", operation.DoneCount, operation.GetStatus().TotalCount)
	current.addEvent(string(operation.Kind), 0, fmt.Sprintf("the %s has %s", nameOperation(operation), result), cmp.Or(operation.Failure, progress))
}

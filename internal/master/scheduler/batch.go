package scheduler

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// batch collects one command, and the orders that follow its commit.
type batch struct {
	now          time.Time
	state        *masterstate.State
	command      masterstate.Command
	records      map[clustermap.VolumeID]*lifecycle.Record
	operations   map[uint64]*masterstate.Operation
	orders       []lifecycle.Order
	hasDropOrder bool
}

func (b *batch) addEvent(kind string, volume clustermap.VolumeID, message, reason string) {
	b.command.Events = append(b.command.Events, protocol.Event{Time: b.now, Kind: kind, Volume: volume, Message: message, Reason: reason})
}

// editOperation returns the batch's copy of a running operation.
func (b *batch) editOperation(id uint64) *masterstate.Operation {
	if b.operations[id] == nil {
		operation, _ := b.state.GetOperation(id)
		b.operations[id] = &operation
	}
	return b.operations[id]
}

// addIntent adds work of operation to a committed volume.
func (b *batch) addIntent(operation *masterstate.Operation, volume clustermap.VolumeID, intent lifecycle.Intent) {
	record := b.records[volume]
	if record == nil {
		record = new(*b.state.GetRecord(volume))
		b.records[volume] = record
	}
	intent.Operation, intent.Kind = operation.ID, cmp.Or(intent.Kind, operation.Kind)
	intent.WaitsForTarget = hasRounds(operation) && !operation.IsAutomatic
	record.Intents = append(slices.Clip(record.Intents), intent)
	operation.PendingCount++
}

func (b *batch) finishCommand() {
	for _, record := range b.records {
		if current := b.state.GetRecord(record.Volume); current != nil && current.Placement == record.Placement {
			record.Placement = nil
		}
		b.command.Volumes = append(b.command.Volumes, record)
	}
	for _, operation := range b.operations {
		b.command.Operations = append(b.command.Operations, *operation)
	}
}

// commitBatch calls fill under the mutex, and commits the batch unless fill fails.
func (s *Scheduler) commitBatch(fill func(*batch) error) (*batch, error) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if s.commitErr != nil {
		return nil, s.commitErr
	}
	s.mutex.Lock()
	current := &batch{
		now: time.Now(), state: s.state,
		records: map[clustermap.VolumeID]*lifecycle.Record{}, operations: map[uint64]*masterstate.Operation{},
	}
	err := fill(current)
	s.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	if current.finishCommand(); current.command.IsEmpty() {
		return current, nil
	}
	if err := CommitCommand(s.config.Log, &current.command); err != nil {
		s.commitErr = errcode.NotLeader.Errorf("commit to the Raft log: %v", err)
		return nil, s.commitErr
	}
	s.publishCommit(&current.command)
	return current, nil
}

// CommitCommand returns once log has committed and applied command.
func CommitCommand(log Log, command *masterstate.Command) error {
	data, err := command.Encode()
	if err == nil {
		_, err = log.Apply(data)
	}
	return err
}

func (s *Scheduler) publishCommit(command *masterstate.Command) {
	for _, event := range command.Events {
		attributes := []any{"kind", event.Kind, "reason", event.Reason}
		if event.Volume != 0 {
			attributes = append(attributes, "volume", event.Volume)
		}
		s.config.Logger.Info(event.Message, attributes...)
	}
	s.wake.Notify()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.committed)
	s.committed = make(chan struct{})
	s.replanForAttachment()
	s.updateOperationBaselines(command.Operations, time.Now())
	for _, record := range command.Volumes {
		s.markDirty(s.getVolume(record.Volume))
	}
}

// waitForCommit returns when isDone holds, or after protocol.JobPollTimeout.
func (s *Scheduler) waitForCommit(ctx context.Context, isDone func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, protocol.JobPollTimeout)
	defer cancel()
	for {
		s.mutex.Lock()
		committed := s.committed
		s.mutex.Unlock()
		if isDone() {
			return nil
		}
		select {
		case <-committed:
		case <-ctx.Done():
			return nil
		case <-s.stopped:
			return errStopped
		}
	}
}

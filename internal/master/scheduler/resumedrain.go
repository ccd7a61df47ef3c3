package scheduler

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// drainRetryInterval is the time from the failure of a resumed drain to the next one.
const drainRetryInterval = 30 * time.Second

// resumeDrains drains a drained server again if it has a slot in a readable volume, as after the adoption of one that the masters lacked.
func (s *Scheduler) resumeDrains(current *batch) {
	for _, server := range s.registry.ListServers() {
		id := server.Entry.ID
		isBlockingDrain := func(operation *masterstate.Operation) bool {
			hasJustFailed := operation.Failure != "" && current.now.Sub(operation.EndTime).Abs() < drainRetryInterval
			return operation.Kind == protocol.OperationDrain && operation.Server == id && (operation.EndTime.IsZero() || hasJustFailed)
		}
		if !server.IsDraining || !server.IsLive || !s.hasSlotInReadableVolume(id) || len(s.state.ListOperations(isBlockingDrain)) > 0 {
			continue
		}
		operation := &masterstate.Operation{ID: clustermap.NewRandomID[uint64](), Kind: protocol.OperationDrain, Server: id, IsAutomatic: true}
		if s.startRound(current, operation); operation.PendingCount > 0 {
			current.operations[operation.ID] = operation
			current.addEvent(string(operation.Kind), 0, "started a drain operation", "the drained server "+id.String()+" has slots again")
		}
	}
}

func (s *Scheduler) hasSlotInReadableVolume(server clustermap.ServerID) bool {
	for volume := range s.registry.GetServer(server).ListVolumes() {
		if entry := s.volumes[volume]; entry != nil && entry.placement != nil && entry.placement.HasMember(server) && entry.status.Health != protocol.Unreadable {
			return true
		}
	}
	return false
}

package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// removalInterval is the time between two searches for servers to remove, each of which may visit every volume.
const removalInterval = 10 * time.Second

// removeServer commits the removal with the rest of current.
func (s *Scheduler) removeServer(current *batch, server *registry.Server, reason string) {
	if !server.IsRemoved {
		s.registry.RemoveServer(server)
		current.command.Servers = append(current.command.Servers, server.Server)
		current.addEvent("server", 0, "server "+server.Entry.ID.String()+" is removed", reason)
	}
}

// removeDrainedServer leaves a server whose drain an operator has canceled in the same batch.
func (s *Scheduler) removeDrainedServer(current *batch, id clustermap.ServerID) {
	if server := s.registry.GetServer(id); server.IsDraining {
		s.removeServer(current, server, "its drain has finished")
	}
}

// removeEmptyServers removes the replaced servers that no volume needs, and the drained ones of a log that has no
// removals yet. While the log may lack volumes, any of them may hold one.
func (s *Scheduler) removeEmptyServers(current *batch) {
	if current.now.Before(s.removalTime) || len(s.dirtyVolumes) > 0 || len(current.operations) > 0 || !s.hasAllVolumes() {
		return
	}
	s.removalTime = current.now.Add(removalInterval)
	running := s.listRunningOperations()
	for _, server := range s.registry.ListServers() {
		isBeingDrained := slices.ContainsFunc(running, func(operation masterstate.Operation) bool { return operation.Server == server.Entry.ID })
		if (server.IsReplaced || server.IsDraining) && !server.IsRemoved && !isBeingDrained && !s.isServerNeeded(server) {
			s.removeServer(current, server, "it is drained or replaced, and no volume needs it")
		}
	}
}

// isServerNeeded reports whether server holds a slot, or a volume may depend on its files. A log that a complete index has
// superseded does not count, because its release may need server as a target.
func (s *Scheduler) isServerNeeded(server *registry.Server) bool {
	id := server.Entry.ID
	return s.state.GetLoad(id).SlotCount > 0 || slices.ContainsFunc(s.state.ListRecords(), func(record *lifecycle.Record) bool {
		return slices.Contains(s.listIrreplaceableReplicas(record), id) || s.needsServerFiles(record, server)
	})
}

// exchangeRemovals merges the removals of request, which the log may have lost, and adds those of the log to response.
func (s *Scheduler) exchangeRemovals(request *protocol.HeartbeatRequest, response *protocol.HeartbeatResponse) {
	for _, id := range request.RemovedServers {
		s.registry.RemoveServer(s.registry.RegisterDownServer(cmp.Or(s.peers[id], clustermap.Server{ID: id}), time.Now()))
	}
	removed := s.state.ListRemovedServers()
	if len(removed) > request.RemovedServerCount {
		response.RemovedServers = removed
	}
	server := s.registry.GetServer(request.Server.ID)
	response.MustRenewID = server.IsRenewalRequested && server.IsLive && s.IsSettled() && slices.Contains(removed, server.Entry.ID) && !s.isServerNeeded(server)
}

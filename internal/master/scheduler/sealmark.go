package scheduler

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// sealMarkTimeout is the time after which a server that has not confirmed its seal marks counts as lacking them.
const sealMarkTimeout = 2 * time.Second

// sealMarks lists the servers that have persisted the seal mark of each volume.
type sealMarks map[clustermap.VolumeID][]clustermap.ServerID

// stopUploads stores the seal marks that the fences of request need.
func (s *Scheduler) stopUploads(ctx context.Context, request *protocol.Operation) sealMarks {
	routes, marks := s.planSealMarks(request), sealMarks{}
	ctx, cancel := context.WithTimeout(ctx, sealMarkTimeout)
	defer cancel()
	for reply := range parallel.Stream(slices.Collect(maps.Keys(routes)), func(server clustermap.ServerID) ([]clustermap.VolumeID, error) {
		return s.config.Servers.StoreSealMarks(ctx, s.getPeer(server), routes[server])
	}) {
		if reply.Err != nil {
			s.config.Logger.Warn("a server has not confirmed its seal marks", "server", reply.Item, "error", reply.Err)
		}
		for _, volume := range reply.Value {
			marks[volume] = append(marks[volume], reply.Item)
		}
	}
	return marks
}

// planSealMarks returns the routes of the volumes to mark on each server. A request that will be refused gets none.
func (s *Scheduler) planSealMarks(request *protocol.Operation) map[clustermap.ServerID][]*clustermap.Route {
	if request.Kind != protocol.OperationSalvage && request.Kind != protocol.OperationRetire {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records, err := s.selectRecords(request)
	if err != nil {
		return nil
	}
	routes := map[clustermap.ServerID][]*clustermap.Route{}
	for _, record := range records {
		if _, err := s.planFence(record, request); err != nil {
			return nil
		}
		for _, server := range lifecycle.ListSealMarkTargets(record.Placement, s.registry.GetServerState) {
			routes[server] = append(routes[server], s.state.Map.BuildRoute(record.Placement))
		}
	}
	return routes
}

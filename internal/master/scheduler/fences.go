package scheduler

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// A fence order waits for others to the same server, by fenceDelayPerVolume for each volume that has
	// a running job or is queued for planning. maxFenceDelay is below the planner's retry interval.
	fenceDelayPerVolume = time.Millisecond
	maxFenceDelay       = 700 * time.Millisecond
)

// fenceBatch holds the fence orders of one call.
type fenceBatch map[clustermap.VolumeID]*lifecycle.Order

// enqueueFence keeps at most one fence call in flight to each server.
func (s *Scheduler) enqueueFence(ctx context.Context, order *lifecycle.Order) {
	server := order.Server
	if pending := s.pendingFences[server]; pending != nil {
		pending[order.Volume] = order
		return
	}
	s.pendingFences[server] = fenceBatch{order.Volume: order}
	delay := min(time.Duration(s.jobs.others.runningCount+len(s.dirtyVolumes))*fenceDelayPerVolume, maxFenceDelay)
	s.workers.Go(func() {
		wait.Sleep(ctx, delay)
		for orders := s.takeFences(server); len(orders) > 0; orders = s.takeFences(server) {
			if err := s.sendFences(ctx, server, orders); err != nil {
				s.config.Logger.Debug("fence failed", "server", server, "error", err)
			}
		}
	})
}

// takeFences returns the pending fences of server. If there are none, the calling worker must exit.
func (s *Scheduler) takeFences(server clustermap.ServerID) fenceBatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	orders := s.pendingFences[server]
	if s.pendingFences[server] = (fenceBatch{}); len(orders) == 0 {
		delete(s.pendingFences, server)
	}
	return orders
}

func (s *Scheduler) sendFences(ctx context.Context, server clustermap.ServerID, orders fenceBatch) error {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	request := &protocol.FenceRequest{KeepsAttachments: true}
	for id, order := range orders {
		request.Incarnation, request.Volumes = max(request.Incarnation, order.Incarnation), append(request.Volumes, id)
	}
	response, err := s.config.Servers.Fence(ctx, s.getPeer(server), request)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.observeIncarnation(response.Incarnation)
	for index, placement := range response.Placements {
		order := orders[placement.Volume]
		if order == nil {
			continue
		}
		entry := s.getVolume(order.Volume)
		if entry.planner.RecordFence(order, &protocol.FenceResponse{Incarnation: response.Incarnation, Placements: response.Placements[index:][:1]}) {
			s.markDirty(entry)
		}
	}
	return nil
}

package scheduler

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// probeWaitTimeout is the time after which CheckStop counts a server that no peer has reached as stopped.
const probeWaitTimeout = 4 * protocol.HeartbeatInterval

// CheckStop implements protocol.CheckStop.
func (s *Scheduler) CheckStop(ctx context.Context, request *protocol.CheckStopRequest) (*protocol.CheckStopResponse, error) {
	if err := s.WaitUntilSettled(ctx); err != nil {
		return nil, err
	}
	isReached := s.listReachedServers(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isStopped, err := s.selectServers(request)
	if err != nil {
		return nil, err
	}
	getServer := func(id clustermap.ServerID) lifecycle.ServerState {
		return lifecycle.ServerState{IsLive: !isStopped[id] && isReached[id] && s.registry.GetServerState(id).IsLive}
	}
	response := &protocol.CheckStopResponse{ServerCount: len(isStopped), UnreadableVolumes: []clustermap.VolumeID{}, FailureTolerance: clustermap.ParityShardCount}
	for _, record := range s.listUnfencedRecords() {
		status := lifecycle.AssessVolume(record.Placement, s.registry.GetReports(record.Volume), getServer)
		response.FailureTolerance = min(response.FailureTolerance, status.FailureTolerance)
		if status.Health == protocol.Unreadable {
			response.UnreadableVolumes = append(response.UnreadableVolumes, record.Volume)
		}
	}
	slices.Sort(response.UnreadableVolumes)
	return response, nil
}

func (s *Scheduler) selectServers(request *protocol.CheckStopRequest) (map[clustermap.ServerID]bool, error) {
	selected := map[clustermap.ServerID]bool{}
	for _, name := range request.Servers {
		server, err := s.findServer(name)
		if err != nil {
			return nil, err
		}
		selected[server.Entry.ID] = true
	}
	for _, rack := range request.Racks {
		isKnown := false
		for _, server := range s.registry.ListServers() {
			if strings.EqualFold(server.Entry.Rack, strings.TrimSpace(rack)) {
				selected[server.Entry.ID], isKnown = true, true
			}
		}
		if !isKnown {
			return nil, errcode.InvalidArgument.Errorf("no server is in rack %q", rack)
		}
	}
	return selected, nil
}

// listReachedServers has the live servers probed, and returns those that a peer reaches. Liveness alone lags a
// fault by seconds, in which a rolling restart would stop the next server.
func (s *Scheduler) listReachedServers(ctx context.Context) map[clustermap.ServerID]bool {
	ctx, cancel := context.WithTimeout(ctx, probeWaitTimeout)
	defer cancel()
	startTime, isReached := time.Now(), map[clustermap.ServerID]bool{}
	s.mutex.Lock()
	s.registry.RequireProbes(startTime)
	awaited := s.registry.ListServers()
	s.mutex.Unlock()
	for len(awaited) > 0 && wait.Sleep(ctx, tickInterval) {
		s.mutex.Lock()
		awaited = slices.DeleteFunc(awaited, func(server *registry.Server) bool {
			isReached[server.Entry.ID] = server.WasReached(startTime)
			return isReached[server.Entry.ID] || !server.IsLive
		})
		s.mutex.Unlock()
	}
	return isReached
}

package scheduler

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// probeWaitTimeout is the time after which CheckStop counts a server that no peer has reached as stopped.
const probeWaitTimeout = 4 * protocol.HeartbeatInterval

// fileCheckWaitTimeout is that time for a server that has not confirmed its files. It allows for two heartbeats.
const fileCheckWaitTimeout = protocol.FileCheckTimeout + 2*protocol.HeartbeatInterval

// CheckStop implements protocol.CheckStop.
func (s *Scheduler) CheckStop(ctx context.Context, request *protocol.CheckStopRequest) (*protocol.CheckStopResponse, error) {
	if err := s.WaitUntilSettled(ctx); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	isStopped, err := s.selectServers(request)
	s.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	var isReached map[clustermap.ServerID]bool
	var probes sync.WaitGroup
	probes.Go(func() { isReached = s.listReachedServers(ctx) })
	probes.Go(func() { s.renewLogChecks(ctx, isStopped) })
	checks := s.checkServers(ctx, isStopped)
	probes.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	environment := &lifecycle.Environment{Now: time.Now(), Incarnation: s.state.Incarnation()}
	response := &protocol.CheckStopResponse{ServerCount: len(isStopped), UnreadableVolumes: []clustermap.VolumeID{}, FailureTolerance: clustermap.ParityShardCount}
	getServer := func(id clustermap.ServerID) lifecycle.ServerState {
		state := s.registry.GetServerState(id)
		state.HasUnknownFiles = isStopped[id] && !s.registry.GetServer(id).HasReported()
		return state
	}
	checkedServers := slices.Sorted(maps.Keys(checks))
	hasCutLinks := slices.ContainsFunc(checkedServers, func(server clustermap.ServerID) bool { return len(checks[server].cutPeers) > 0 })
	for _, record := range s.listUnfencedRecords() {
		environment.GetServer = func(id clustermap.ServerID) lifecycle.ServerState {
			check, isChecked := checks[id]
			state := getServer(id)
			isLive := state.IsLive && !isStopped[id] && isReached[id] && isChecked
			if check.isUnsynced[record.Volume] {
				// It serves no read, but its peers may owe their syncs to its grants.
				check.cutPeers = checkedServers
			}
			return lifecycle.ServerState{IsLive: isLive, HasUnknownFiles: state.HasUnknownFiles, CutPeers: check.cutPeers}
		}
		tolerance := s.getVolume(record.Volume).planner.GetToleranceAfterStop(environment, record, s.registry.GetReports(record.Volume), isStopped)
		if hasCutLinks && !lifecycle.HasStableQuorum(record.Placement, environment.GetServer) {
			tolerance = min(tolerance, -1)
		}
		response.FailureTolerance = min(response.FailureTolerance, tolerance)
		if tolerance < 0 {
			response.UnreadableVolumes = append(response.UnreadableVolumes, record.Volume)
		}
	}
	stoppedServers := slices.Collect(maps.Keys(isStopped))
	for _, record := range s.state.ListRecords() {
		if slices.ContainsFunc(stoppedServers, func(server clustermap.ServerID) bool {
			return s.awaitsSalvage(record) && slices.Contains(record.Placement.Members[:], server) || s.isNeededForSalvage(record, server)
		}) {
			response.FailureTolerance, response.UnreadableVolumes = min(response.FailureTolerance, -1), append(response.UnreadableVolumes, record.Volume)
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
			if registry.NormalizeRack(server.Entry.Rack) == registry.NormalizeRack(rack) {
				selected[server.Entry.ID], isKnown = true, true
			}
		}
		if !isKnown {
			return nil, errcode.InvalidArgument.Errorf("no server is in rack %q", rack)
		}
	}
	return selected, nil
}

// serverCheck is a protocol.CheckFilesResponse, prepared for lookups.
type serverCheck struct {
	isUnsynced map[clustermap.VolumeID]bool
	cutPeers   []clustermap.ServerID
}

// checkServers makes the live servers renew their reports, and returns the result of each that has done so.
func (s *Scheduler) checkServers(ctx context.Context, isStopped map[clustermap.ServerID]bool) map[clustermap.ServerID]serverCheck {
	ctx, cancel := context.WithTimeout(ctx, fileCheckWaitTimeout)
	defer cancel()
	request := &protocol.CheckFilesRequest{StoppedServers: slices.Collect(maps.Keys(isStopped))}
	var servers []clustermap.ServerID
	s.mutex.Lock()
	for _, server := range s.registry.ListServers() {
		if !server.IsLive {
			continue
		}
		if servers = append(servers, server.Entry.ID); !isStopped[server.Entry.ID] {
			request.Peers = append(request.Peers, transport.NewPeer(server.Entry))
		}
	}
	s.mutex.Unlock()
	checks := map[clustermap.ServerID]serverCheck{}
	for reply := range parallel.Stream(servers, func(server clustermap.ServerID) (*protocol.CheckFilesResponse, error) {
		return s.config.Servers.CheckFiles(ctx, s.getPeer(server), request)
	}) {
		if reply.Err != nil {
			s.config.Logger.Warn("check-stop counts a server as stopped, because it has not confirmed its files", "server", reply.Item, "error", reply.Err)
			continue
		}
		check := serverCheck{isUnsynced: map[clustermap.VolumeID]bool{}, cutPeers: slices.Sorted(slices.Values(reply.Value.CutPeers))}
		for _, volume := range reply.Value.UnsyncedVolumes {
			check.isUnsynced[volume] = true
		}
		checks[reply.Item] = check
	}
	return checks
}

// renewLogChecks has the logs on stopped servers searched again for photos that were unreadable, and waits briefly for the results.
func (s *Scheduler) renewLogChecks(ctx context.Context, isStopped map[clustermap.ServerID]bool) {
	ctx, cancel := context.WithTimeout(ctx, fileCheckWaitTimeout)
	defer cancel()
	var awaited []*volume
	s.mutex.Lock()
	for _, entry := range s.volumes {
		if entry.planner.RenewLogCheck(isStopped, time.Now()) {
			s.markDirty(entry)
			awaited = append(awaited, entry)
		}
	}
	s.mutex.Unlock()
	for len(awaited) > 0 && wait.Sleep(ctx, tickInterval) {
		s.mutex.Lock()
		awaited = slices.DeleteFunc(awaited, func(entry *volume) bool { return !entry.planner.IsLogCheckPending() })
		s.mutex.Unlock()
	}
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

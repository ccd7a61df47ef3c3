package scheduler

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// heartbeatGapPerServer caps the leader at 2,000 heartbeats per second, however often the reports change.
const heartbeatGapPerServer = time.Second / 2000

// HandleHeartbeat implements protocol.Heartbeat, except for HeartbeatResponse.Masters.
func (s *Scheduler) HandleHeartbeat(_ context.Context, request *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
	if request.Server.ID == 0 || request.Server.Address == "" {
		return nil, errcode.InvalidArgument.Errorf("heartbeat has server ID %s and address %q, expected both", request.Server.ID, request.Server.Address)
	}
	return s.applyHeartbeat(request), nil
}

func (s *Scheduler) applyHeartbeat(request *protocol.HeartbeatRequest) *protocol.HeartbeatResponse {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.observeIncarnation(request.Incarnation)
	s.mergeAddressBook(request.AddressBook)
	server := s.registry.GetServer(request.Server.ID)
	if server != nil && server.Supersedes(request.Server) {
		return &protocol.HeartbeatResponse{Cluster: s.config.Cluster} // The probes and orders are for the later boot.
	}
	if server == nil || !server.IsLive && !request.HasMorePages() || server.Entry != request.Server {
		s.wake.Notify()
	}
	if server == nil && request.IsEmpty {
		s.registerPredecessors(request.Server)
	}
	needsInventory := s.registry.ApplyHeartbeat(request, time.Now())
	for id, count := range request.Traffic.ReconstructionCounts {
		if entry := s.volumes[id]; entry != nil && entry.status.Health != protocol.Healthy {
			entry.reconstructionCount += count
			s.jobs.updatePriority(entry.task)
		}
	}
	response := &protocol.HeartbeatResponse{Cluster: s.config.Cluster, NeedsInventory: needsInventory, UploadPermits: s.issuePermits(request)}
	response.JobSharePercent = s.state.GetJobSharePercent()
	// A new leader waits for the inventories.
	if !needsInventory && !request.HasMorePages() {
		response.MinGap = time.Duration(s.pool.liveServerCount) * heartbeatGapPerServer
		s.exchangeRemovals(request, response)
		response.Links = s.registry.GetServer(request.Server.ID).GetLinkVerdict()
		response.Usability = s.registry.GetUsabilityVerdict(request.Server.ID)
		response.Probes = s.registry.TakeProbes(request.Server.ID, time.Now())
		response.Calls = s.config.Servers.ExchangeCalls(request.Server.ID, request.Replies)
	}
	return response
}

// RecordStartFailure implements protocol.ReportStartFailure.
func (s *Scheduler) RecordStartFailure(_ context.Context, failure *protocol.StartFailure) (*protocol.Empty, error) {
	if failure.Address == "" || failure.Directory == "" {
		return nil, errcode.InvalidArgument.Errorf("start failure has address %q and directory %q, expected both", failure.Address, failure.Directory)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// After a loss of the log, only the address books of other servers know the address.
	s.registerAbsentServer(failure.Address)
	s.registry.RecordStartFailure(failure, time.Now())
	s.wake.Notify()
	return &protocol.Empty{}, nil
}

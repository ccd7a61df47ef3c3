package master

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/httpapi"
	"github.com/bellhaven-photos/bellstore/internal/master/dashboard"
	"github.com/bellhaven-photos/bellstore/internal/master/scheduler"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/maptransfer"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/gossip"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// Replies to WatchMap leave at multiples of watchPeriodPerServer times the number of servers. So each
// covers several commits, and the watchers have equal cursors and share one encoding.
const watchPeriodPerServer = 400 * time.Microsecond

// registerMethods registers the RPC handlers. Long polls return when processCtx ends.
func (m *master) registerMethods(processCtx context.Context) {
	protocol.Lookup.Handle(m.server, m.handleLookup)
	protocol.ListVolumes.Handle(m.server, m.handleListVolumes)
	mapSender := maptransfer.NewSender(m.state.Map)
	protocol.WatchMap.Handle(m.server, func(ctx context.Context, call *transport.Call, cursor *clustermap.Cursor) (*protocol.Empty, error) {
		if err := m.waitForMapChanges(processCtx, *cursor); err != nil {
			return nil, err
		}
		return mapSender.HandleRequest(ctx, call, cursor)
	})
	protocol.ExchangeAddresses.Handle(m.server, func(_ context.Context, _ *transport.Call, request *protocol.AddressExchange) (*protocol.AddressExchange, error) {
		return gossip.BuildResponse(request, m.completeServers(request.Servers)), nil
	})
	protocol.Heartbeat.Handle(m.server, func(ctx context.Context, _ *transport.Call, request *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
		return m.receiveHeartbeat(ctx, m.address, request)
	})
	protocol.FindProxy.Handle(m.server, m.handleFindProxy)
	protocol.ForwardHeartbeat.Handle(m.server, m.handleForwardHeartbeat)
	handleOnLeader(m, protocol.ReportStartFailure, (*scheduler.Scheduler).RecordStartFailure)
	handleOnLeader(m, protocol.GetStatus, m.getLeaderStatus)
	handleOnLeader(m, protocol.StartOperation, m.startOperation)
	handleOnLeader(m, protocol.WaitForOperation, (*scheduler.Scheduler).WaitForOperation)
	handleOnLeader(m, protocol.SetJobShare, (*scheduler.Scheduler).SetJobShare)
	handleOnLeader(m, protocol.FindServer, (*scheduler.Scheduler).FindServer)
	handleOnLeader(m, protocol.CheckStop, m.checkStop)
	m.registerBackupMethods()
	handleOnLeader(m, protocol.ListSiteVolumes, m.listSiteVolumes)
	m.registerSiteMethods()
	handleOnLeader(m, protocol.GetCoverage, m.getCoverage)
}

// handleOnLeader registers a method that any other master answers with the addresses to try.
func handleOnLeader[Request, Response any](m *master, method transport.Method[Request, Response],
	handler func(*scheduler.Scheduler, context.Context, *Request) (*Response, error),
) {
	method.Handle(m.server, func(ctx context.Context, _ *transport.Call, request *Request) (*Response, error) {
		return runOnLeader(ctx, m, request, handler)
	})
}

func runOnLeader[Request, Response any](ctx context.Context, m *master, request *Request,
	handler func(*scheduler.Scheduler, context.Context, *Request) (*Response, error),
) (*Response, error) {
	if current := m.scheduler.Load(); current != nil {
		if response, err := handler(current, ctx, request); !errors.Is(err, errcode.NotLeader) {
			return response, err
		}
	}
	return nil, m.newRedirect("this master is not the leader")
}

func (m *master) newRedirect(message string) error {
	return &errcode.Error{Code: errcode.NotLeader, Message: message, Masters: m.consensus.ListMasters()}
}

// receiveHeartbeat answers a heartbeat that its server has sent to the node on firstHop.
func (m *master) receiveHeartbeat(ctx context.Context, firstHop string, request *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
	if err := transport.CheckCluster(m.config.Cluster, request.Cluster); err != nil {
		return nil, errcode.Conflict.Errorf("heartbeat of server %s: %v", request.Server.ID, err)
	}
	if !request.Info.CanImport && m.state.GetAnnouncedAttachment() != 0 {
		return nil, errcode.Conflict.Errorf("server %s runs an earlier release, which cannot join a cluster with a peer site", request.Server.Address)
	}
	m.addressBook.MergeServers(request.Server)
	if m.consensus.RecordServerReport(request.MasterSet) {
		return nil, &errcode.Error{Code: errcode.NotLeader, Message: "this master is behind the newest master set", Masters: request.MasterSet.Addresses}
	}
	m.paths.recordPath(heartbeatPath{request.Server.ID, firstHop})
	return runOnLeader(ctx, m, request, m.handleHeartbeat)
}

func (m *master) handleHeartbeat(current *scheduler.Scheduler, ctx context.Context, request *protocol.HeartbeatRequest) (*protocol.HeartbeatResponse, error) {
	response, err := current.HandleHeartbeat(ctx, request)
	if err == nil {
		m.monitor.recordServer(request.Server.ID, request.Info)
		response.Masters, response.MasterSet = m.consensus.ListMasters(), m.consensus.GetMasterSet()
		response.MayHaveVolumes = !current.IsSettled() || m.state.Map.CountVolumes() > 0
		response.IsOutOfSpace = current.IsOutOfSpace()
		// The permits of a deposed leader would outlast the wait of its successor.
		if permits := response.UploadPermits; permits != nil && len(permits.Durations) > 0 && m.consensus.PollFollowers(ctx) != nil {
			response.UploadPermits = nil
		}
		if request.NeedsCompleteMap && m.isMapComplete(ctx, current) {
			response.CompleteMapCursor = m.state.Map.Cursor()
		}
	}
	return response, err
}

// isMapComplete must precede the read of the map. It confirms the leadership, because a deposed leader lacks the newest volumes.
func (m *master) isMapComplete(ctx context.Context, current *scheduler.Scheduler) bool {
	return current != nil && current.HasKnownAllVolumes() && m.consensus.PollFollowers(ctx) == nil
}

func (m *master) getLeaderStatus(current *scheduler.Scheduler, ctx context.Context, request *protocol.StatusRequest) (*protocol.ClusterStatus, error) {
	status, err := current.GetStatus(ctx, request)
	if err == nil {
		status.Cluster, status.Leader, status.Masters = m.config.Cluster, m.address, m.consensus.ListMasters()
		status.Backup = m.getBackupStatus()
		m.addSiteStatus(status)
		m.monitor.completeStatus(ctx, status)
	}
	return status, err
}

// getStatus answers on any master.
func (m *master) getStatus(ctx context.Context, request *protocol.StatusRequest) (*protocol.ClusterStatus, error) {
	if current := m.scheduler.Load(); current != nil {
		return m.getLeaderStatus(current, ctx, request)
	}
	return leaderclient.Call(ctx, leaderclient.New(m.client, m.consensus.ListMasters()), protocol.GetStatus, request)
}

// handleLookup needs no leader: the answer is a hint, and an old address book still leads to the servers.
func (m *master) handleLookup(ctx context.Context, _ *transport.Call, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
	m.metrics.lookupCount.Inc()
	current := m.scheduler.Load()
	isMapComplete := request.OmitsAddressBook && m.isMapComplete(ctx, current)
	response := request.Select(m.state.Map)
	response.Cluster, response.IsMapComplete = m.config.Cluster, isMapComplete
	if !request.OmitsAddressBook {
		response.Servers = m.completeServers(response.Servers)
	}
	return response, nil
}

// handleListVolumes confirms the leadership before it reads the map, because a deposed leader lacks the newest volumes.
func (m *master) handleListVolumes(ctx context.Context, _ *transport.Call, _ *protocol.Empty) (*protocol.ListVolumesResponse, error) {
	var isComplete bool
	var incompleteReason string
	if current := m.scheduler.Load(); current != nil {
		err := current.VerifyVolumeSet(ctx, m.consensus.RecordServerReport)
		if err == nil {
			err = m.verifyMirrorSet(ctx)
		}
		if err != nil {
			incompleteReason = err.Error()
		} else {
			isComplete = m.consensus.VerifyLeader(ctx) == nil
		}
	}
	response := protocol.NewListVolumesResponse(m.config.Cluster, m.state.Map, m.consensus.ListMasters())
	response.IsComplete, response.IncompleteReason = isComplete, incompleteReason
	response.Servers = m.completeServers(response.Servers)
	return response, nil
}

func (m *master) waitForMapChanges(ctx context.Context, cursor clustermap.Cursor) error {
	if !m.consensus.IsCaughtUp() {
		return m.newRedirect("this master follows no leader")
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.WatchMapTimeout)
	defer cancel()
	m.state.Map.WaitForChange(ctx, cursor)
	period := time.Duration(m.state.Map.CountServers()) * watchPeriodPerServer
	wait.Sleep(ctx, time.Until(time.Now().Truncate(period).Add(period)))
	return nil
}

func (m *master) isReady() bool {
	current := m.scheduler.Load()
	return m.consensus.IsCaughtUp() && (current == nil || current.IsSettled())
}

func (m *master) newHTTPHandler() http.Handler {
	mux := httpapi.NewMux(m.metrics.registry, m.isReady)
	httpapi.RegisterCertificateExpiry(m.metrics.registry, m.config.Security.GetSecondsUntilExpiry)
	httpapi.RegisterProfiler(mux, m.server.AuthorizeHTTP)
	reader := router.New(router.Config{Transport: m.client, Bootstrap: m.consensus.ListMasters})
	dashboard.Register(mux, dashboard.Config{
		GetStatus: m.getStatus, Map: m.state.Map, ReadHeader: reader.ReadHeader, HasTombstone: m.hasTombstone, Authorize: m.server.AuthorizeHTTP,
	})
	return mux
}

func (m *master) hasTombstone(ctx context.Context, member transport.Peer, id photoid.ID) (bool, error) {
	hasTombstone, err := protocol.HasTombstone.Call(ctx, m.client, member, &protocol.PhotoRequest{ID: id})
	return err == nil && *hasTombstone, err
}

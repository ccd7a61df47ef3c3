// Package server is the storage server process. It wires the services together and obeys the leader.
package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/httpapi"
	"github.com/bellhaven-photos/bellstore/internal/router/fallback"
	"github.com/bellhaven-photos/bellstore/internal/rpc/datagram"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/maptransfer"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peersite"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/disks"
	"github.com/bellhaven-photos/bellstore/internal/server/filecheck"
	"github.com/bellhaven-photos/bellstore/internal/server/filedrop"
	"github.com/bellhaven-photos/bellstore/internal/server/gossip"
	"github.com/bellhaven-photos/bellstore/internal/server/journalsync"
	"github.com/bellhaven-photos/bellstore/internal/server/listing"
	"github.com/bellhaven-photos/bellstore/internal/server/masterlink"
	"github.com/bellhaven-photos/bellstore/internal/server/mirror"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/photocount"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice"
	"github.com/bellhaven-photos/bellstore/internal/server/replica"
	"github.com/bellhaven-photos/bellstore/internal/server/shardjob"
	"github.com/bellhaven-photos/bellstore/internal/server/shardoffer"
	"github.com/bellhaven-photos/bellstore/internal/server/shardstore"
	"github.com/bellhaven-photos/bellstore/internal/server/sitelink"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

type server struct {
	*node.Node
	registry *prometheus.Registry
	masters  *leaderclient.Client
	reporter *masterlink.Reporter
	gossip   *gossip.Service
	members  *journalsync.Table
	replicas *replica.Store
	shards   *shardstore.Store
	offers   *shardoffer.Service
	jobs     *shardjob.Runner
	drops    *filedrop.Service
	files    *filecheck.Checker
	disks    *disks.Service
	counter  *photocount.Counter
	photos   *photoservice.Service
	siteLink *sitelink.Link
	mirrors  *mirror.Service
	// renewalRequests is notified by each response with MustRenewID.
	renewalRequests wait.Signal
	// closers run in reverse order.
	closers []func() error
}

// Run serves until ctx ends, then drains the requests in flight.
func Run(ctx context.Context, config Config) error {
	for {
		err := runBoot(ctx, config)
		if isReadOnlyFailure(err) {
			// Each attempt renews the report to the leader, also without a supervisor.
			config.Logger.Error("repeating the start until a data directory is writable", "error", err)
			if !wait.Sleep(ctx, startRetryInterval) {
				return nil
			}
			continue
		}
		if !errors.Is(err, errReclaimNeedsRestart) && !errors.Is(err, errIDRenewed) {
			return err
		}
		if wait.IsClosed(ctx.Done()) {
			return nil
		}
	}
}

func runBoot(ctx context.Context, config Config) (err error) {
	if err := config.normalize(); err != nil {
		return err
	}
	listener, err := config.Network.Listen(config.Listen, config.Security)
	if err != nil {
		return err
	}
	defer listener.Close()
	if config.Advertise, err = transport.GetAdvertisedAddress(listener, config.Listen, config.Advertise); err != nil {
		return err
	}
	s := &server{registry: prometheus.NewRegistry(), renewalRequests: wait.NewSignal()}
	defer func() { err = errors.Join(err, s.close()) }()
	directories, err := openDirectories(ctx, &config, listener)
	if err != nil {
		return err
	}
	if err := s.openNode(&config, directories); err != nil {
		return err
	}
	s.openDatagrams(&config, listener)
	if s.gossip, err = gossip.Open(ctx, s.Node, s.masters, config.Advertise, config.Rack, config.ReclaimsID); err != nil {
		return err
	}
	if err := s.openServices(&config); err != nil {
		return err
	}
	s.registerRouting()
	s.registerOrders()
	s.reporter.ServePeers(s.Node)
	s.reporter.ListServers, s.reporter.ListRemovedServers = s.Map.ListServers, s.gossip.RemovedServers.ListIDs
	s.reporter.OnResponse = s.applyHeartbeatResponse
	return s.serve(ctx, listener, s.newHTTPHandler(&config), config.ReclaimsID)
}

func (s *server) openNode(config *Config, directories *datadir.Set) (err error) {
	if err := joinCluster(directories, config); err != nil {
		return errors.Join(err, directories.Close())
	}
	clusterMap := clustermap.NewMap()
	client := transport.NewClient(transport.ClientConfig{
		Security: config.Security, GetCluster: directories.Cluster, CheckBoot: clusterMap.CheckBoot, DialContext: config.Network.DialContext,
	})
	s.closers = append(s.closers, directories.Close, adaptCloser(client.Close))
	s.masters = leaderclient.New(client, config.Masters)
	s.reporter = masterlink.NewReporter(s.masters, config.Logger)
	pacer := ioscheduler.NewServerPacer()
	pacer.FollowQueueingDelay(client.Peers.GetQueueingDelay)
	controller := admission.New(admission.Config{
		MemoryLimit: config.TransferMemorySize, ExtraConnectionMemory: config.ExtraConnectionMemory,
		RecordForeground: pacer.RecordForeground, GetQueueingDelay: client.Peers.GetQueueingDelay,
	})
	s.Node = &node.Node{
		ID:          directories.GetCurrentID(),
		BootID:      clustermap.NewRandomID[clustermap.BootID](),
		Directories: directories,
		Map:         clusterMap,
		Client:      client,
		Server: transport.NewServer(transport.ServerConfig{
			Security:         config.Security,
			Address:          config.Advertise,
			ID:               directories.GetCurrentID(),
			GetCluster:       directories.Cluster,
			GetBoot:          func() (uint64, bool) { return s.Boot.GetVersion() },
			RequireReadToken: config.RequireReadToken,
			MaxBodySize:      config.MaxPhotoSize + needle.MaxHeaderSize,
			Admission:        controller,
			Logger:           config.Logger,
		}),
		Admission:   controller,
		Pacer:       pacer,
		Logger:      config.Logger,
		Metrics:     s.registry,
		MarkChanged: s.reporter.MarkChanged,
		QueueReport: s.reporter.QueueReport,

		Backup:          config.Backup,
		HasUploadPermit: s.reporter.HasUploadPermit,
	}
	s.PeerSite, err = peersite.Open(config.PeerSite, directories.Cluster(), config.Security)
	s.closers = append(s.closers, adaptCloser(s.PeerSite.Close))
	return err
}

// openDatagrams does not fail, because polls also work over TCP.
func (s *server) openDatagrams(config *Config, listener net.Listener) {
	socket, err := config.Network.ListenForDatagrams(listener)
	if err != nil {
		s.Logger.Warn("cannot open the UDP port of the listen address, so polls use TCP and reads cost more CPU", "error", err)
	}
	if socket != nil {
		s.Datagrams = datagram.NewEndpoint(datagram.Config{
			Socket: socket, Keys: config.Security.Keys, Cluster: s.Directories.Cluster(), ID: s.ID,
			GetBoot: func() (uint64, bool) { return s.Boot.GetVersion() },
		})
		s.closers = append(s.closers, adaptCloser(s.Datagrams.Close))
	}
}

func joinCluster(directories *datadir.Set, config *Config) error {
	switch stored := directories.Cluster(); {
	case stored == 0 && config.Cluster == 0:
		return errcode.InvalidArgument.Errorf(`the data directories have no cluster ID: set --cluster-id to the "cluster_id" of "bellstore status --json"`)
	case stored == 0:
		return directories.JoinCluster(config.Cluster)
	case config.Cluster != 0 && config.Cluster != stored:
		return errcode.InvalidArgument.Errorf("the data directories belong to cluster %s, but --cluster-id is %s", stored, config.Cluster)
	}
	return nil
}

func (s *server) openServices(config *Config) (err error) {
	if s.members, err = journalsync.Open(s.Node); err != nil {
		return err
	}
	s.closers = append(s.closers, s.members.Close)
	if s.siteLink, err = sitelink.Open(s.Node, s.members); err != nil {
		return err
	}
	s.replicas = replica.Open(s.Node, s.members, config.MaxPhotoSize)
	s.closers = append(s.closers, s.replicas.Close)
	if s.shards, err = shardstore.Open(s.Node); err != nil {
		return err
	}
	s.members.ExpectJournals(s.shards.ListVolumes())
	s.drops = filedrop.Open(filedrop.Config{Node: s.Node, Members: s.members, Replicas: s.replicas, Shards: s.shards, ApplyOrder: s.applyOrder})
	s.files = &filecheck.Checker{Node: s.Node, Stores: []filecheck.Store{s.shards, s.replicas}}
	s.counter = &photocount.Counter{Node: s.Node, Members: s.members, Replicas: s.replicas, Shards: s.shards}
	s.mirrors = mirror.Open(s.Node, s.members, s.replicas, s.shards)
	s.jobs = shardjob.New(s.Node, s.shards, s.members, s.replicas)
	s.closers = append(s.closers, s.shards.Close, adaptCloser(s.jobs.Close))
	s.disks = &disks.Service{Node: s.Node, Members: s.members, Replicas: s.replicas, Shards: s.shards, Jobs: s.jobs}
	s.disks.Register()
	(&listing.Service{Node: s.Node, Members: s.members, Replicas: s.replicas, Shards: s.shards}).Register()
	s.offers = shardoffer.New(s.Node, s.shards)
	photoConfig := photoservice.Config{ReconstructionCacheSize: config.ReconstructionCacheSize, GetMasters: s.masters.Addresses, ListOtherHolders: s.offers.ListHolders}
	if s.photos, err = photoservice.New(s.Node, s.members, s.replicas, s.shards, photoConfig); err != nil {
		return err
	}
	s.closers = append(s.closers, adaptCloser(s.photos.Close))
	return nil
}

func (s *server) applyHeartbeatResponse(response *protocol.HeartbeatResponse) {
	s.Map.IsOutOfSpace.Store(response.IsOutOfSpace)
	s.Pacer.SetSharePercent(response.JobSharePercent)
	for _, directory := range s.Directories.List() {
		directory.Scheduler.SetSharePercent(response.JobSharePercent)
	}
	s.gossip.RemovedServers.MergeIDs(response.RemovedServers...)
	s.gossip.Predecessor.RecordLeaderResponse()
	s.Boot.RecordEarlierVolumes(response.CompleteMapCursor)
	if response.MustRenewID {
		s.renewalRequests.Notify()
	}
}

func (s *server) newHTTPHandler(config *Config) http.Handler {
	mux := httpapi.NewMux(s.registry, s.isReady)
	httpapi.RegisterCertificateExpiry(s.registry, config.Security.GetSecondsUntilExpiry)
	httpapi.RegisterProfiler(mux, s.Server.AuthorizeHTTP)
	store := fallback.New(s.photos.Reader(), s.PeerSite, s.Admission, true)
	httpapi.RegisterPeerReads(s.registry, store.Peer)
	httpapi.Register(mux, httpapi.Config{
		Store:        store,
		Authorize:    s.Server.AuthorizeHTTP,
		Admission:    s.Admission,
		MaxPhotoSize: config.MaxPhotoSize,
		CacheMaxAge:  config.CacheMaxAge,
		Logger:       s.Logger,
		Metrics:      s.registry,
		OnReadError:  s.photos.RecordHTTPReadError,
		SetFilter:    s.Server.SetHTTPFilter,
	})
	return httpapi.AllowOrigins(mux, config.CORSOrigins)
}

func (s *server) isReady() bool {
	return s.hasCaughtUp() && s.reporter.IsUsable() && len(s.Directories.List()) > 0
}

// hasCaughtUp needs no complete map: one that has a volume also names servers, which a search asks for the others.
func (s *server) hasCaughtUp() bool {
	canRoute := s.Map.CountVolumes() > 0 || s.reporter.IsClusterEmpty()
	return canRoute && s.Boot.CheckCurrent() == nil && (s.reporter.HasResponse() || !s.isEmpty()) && s.members.IsReady() && s.replicas.CheckLoaded() == nil
}

func (s *server) serve(ctx context.Context, listener net.Listener, handler http.Handler, reclaimsID bool) error {
	// Draining requests need syncs, so the loops outlive ctx.
	loopCtx, stopLoops := context.WithCancel(context.WithoutCancel(ctx))
	var loops sync.WaitGroup
	defer loops.Wait()
	defer stopLoops()
	for _, run := range []func(context.Context){s.Directories.Run, s.gossip.Run, s.members.Run, s.shards.Run, s.files.Run, s.counter.Run, s.offers.Run, s.siteLink.Run} {
		loops.Go(func() { run(loopCtx) })
	}
	reportCtx, stopReports := context.WithCancel(loopCtx)
	failures := make(chan error, 4)
	loops.Go(func() { failures <- s.renewIDOnRequest(loopCtx) })
	loops.Go(func() { failures <- s.watchBoot(loopCtx, stopReports, reclaimsID) })
	// Full logs take seconds to scan, and shards, syncs and deletes do not need them.
	loops.Go(func() {
		if err := s.replicas.LoadLogs(); err != nil {
			failures <- err
			return
		}
		loops.Go(func() { s.replicas.Run(reportCtx) })
		loops.Go(func() { s.disks.Run(reportCtx) })
		loops.Go(func() { s.mirrors.Run(reportCtx) })
		s.reporter.Run(reportCtx, s)
	})
	loops.Go(func() {
		s.reporter.FollowMap(loopCtx, s.Client, maptransfer.Receiver{Map: s.Map})
	})

	s.Logger.Info("server started", "id", s.ID, "address", s.Self().Address, "rack", s.Self().Rack)
	go func() { failures <- s.Server.Serve(listener, handler) }()
	var failure error
	select {
	case failure = <-failures:
	case <-ctx.Done():
	}
	s.Server.Drain()
	return failure
}

func (s *server) close() error {
	var err error
	for _, closeService := range slices.Backward(s.closers) {
		err = errors.Join(err, closeService())
	}
	return err
}

func adaptCloser(closeService func()) func() error {
	return func() error {
		closeService()
		return nil
	}
}

// Package master is the master process. It wires Raft, the replicated state and the scheduler to the network.
package master

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/attachsync"
	"github.com/bellhaven-photos/bellstore/internal/master/backupsync"
	"github.com/bellhaven-photos/bellstore/internal/master/consensus"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/master/mirrorsync"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/master/scheduler"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peersite"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	shutdownTimeout = 5 * time.Second
	// schedulerRestartDelay gives Raft the time to report a lost leadership after a failed commit.
	schedulerRestartDelay = 200 * time.Millisecond
)

type master struct {
	config    Config
	address   string
	state     *masterstate.State
	consensus *consensus.Node
	client    *transport.Client
	server    *transport.Server
	// peerSite is nil unless the master has one.
	peerSite *peersite.Site
	// addressBook also has the servers that only a call has named. Through it, servers and readers find each other without a leader.
	addressBook *clustermap.Map
	// scheduler is nil unless this master is the leader.
	scheduler atomic.Pointer[scheduler.Scheduler]
	// attachment is nil unless this master is the leader, and has a peer site.
	attachment atomic.Pointer[attachsync.Coordinator]
	// mirroring is set under the same condition.
	mirroring atomic.Pointer[mirrorsync.Coordinator]
	// backup is nil unless this master is the leader, and has a backup URL.
	backup  atomic.Pointer[backupsync.Coordinator]
	monitor *nodeMonitor
	metrics *metrics
	samples registry.SampleHistory
	paths   heartbeatPaths
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	if err := config.loadCluster(); err != nil {
		return err
	}
	for {
		err := runMaster(ctx, config)
		if !errors.Is(err, consensus.ErrRestart) {
			return err
		}
		if wait.IsClosed(ctx.Done()) {
			return nil
		}
		config.Logger.Warn("restarting the master", "reason", err)
	}
}

func runMaster(ctx context.Context, config Config) error {
	listener, err := config.Network.Listen(config.Listen, config.Security)
	if err != nil {
		return err
	}
	defer listener.Close()
	address, err := transport.GetAdvertisedAddress(listener, config.Listen, config.Advertise)
	if err != nil {
		return err
	}
	m := &master{config: config, address: address, state: masterstate.New(), addressBook: clustermap.NewMap()}
	getCluster := func() clustermap.ClusterID { return config.Cluster }
	m.client = transport.NewClient(transport.ClientConfig{CheckBoot: m.state.Map.CheckBoot, Security: config.Security, GetCluster: getCluster, DialContext: config.Network.DialContext})
	m.server = transport.NewServer(transport.ServerConfig{
		Security: config.Security, Address: address, GetCluster: getCluster, RequireReadToken: config.RequireReadToken, Logger: config.Logger,
		Admission: admission.New(admission.Config{MemoryLimit: config.TransferMemorySize, ExtraConnectionMemory: config.ExtraConnectionMemory}),
	})
	defer m.client.Close()
	if m.peerSite, err = peersite.Open(config.PeerSite, config.Cluster, config.Security); err != nil {
		return err
	}
	defer m.peerSite.Close()
	if err := m.openConsensus(); err != nil {
		return err
	}
	ctx, endLongPolls := context.WithCancel(ctx)
	defer endLongPolls()
	group, ctx := errgroup.WithContext(ctx)
	m.monitor, m.metrics = newNodeMonitor(m.consensus), newMetrics(m)
	m.registerMethods(ctx)
	protocol.ListSamples.Handle(m.server, m.handleListSamples)
	group.Go(func() error { m.copySamples(ctx); return nil })
	config.Logger.Info("master is listening", "address", address)
	group.Go(func() error { return m.server.Serve(listener, m.newHTTPHandler()) })
	group.Go(func() error {
		err := m.consensus.Run(ctx, m.runSchedulers)
		// Shutdown closes the listener and waits for the long polls, which would delay a restart by shutdownTimeout.
		endLongPolls()
		shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
		defer cancel()
		return errors.Join(err, m.server.Shutdown(shutdownCtx))
	})
	return group.Wait()
}

func (m *master) openConsensus() (err error) {
	config, replayed := newStorageConfig(m.config.Directory, m.config.Cluster, m.config.Logger)
	config.Address, config.Peers, config.FSM, config.Client, config.Server = m.address, m.config.Peers, m.state, m.client, m.server
	config.ListServers = func() []clustermap.Server { return m.completeServers(listKnownServers(m.state)) }
	config.HasServerMajority = func() bool {
		current := m.scheduler.Load()
		return current != nil && current.HasServerMajority()
	}
	m.consensus, err = consensus.Open(config)
	// m.state lacks the entries after the snapshot until a leader commits them. Their servers can tell the master that it is replaced.
	m.addressBook.MergeServers(listKnownServers(replayed)...)
	return err
}

// completeServers merges servers into the address book, and returns all of its entries.
func (m *master) completeServers(servers []clustermap.Server) []clustermap.Server {
	m.addressBook.MergeServers(servers...)
	return m.addressBook.ListServers()
}

// runSchedulers leads until ctx ends.
func (m *master) runSchedulers(ctx context.Context, isRecovery bool) {
	config := scheduler.Config{
		Config: lifecycle.Config{
			LeaseDuration: readbarrier.LegacyLeaseDuration, RepairDelay: m.config.RepairDelay, ScrubInterval: m.config.ScrubInterval,
			GarbageThreshold: m.config.GarbageThreshold, MaxGarbageAge: m.config.MaxGarbageAge,
		},
		VolumeSize: m.config.VolumeSize, UploadPermitDuration: m.config.UploadPermitDuration, Samples: &m.samples, IsRecovery: isRecovery,
		PeerCluster: m.config.PeerSite.Cluster,
		Cluster:     m.config.Cluster, State: m.state, Log: m.consensus, Servers: scheduler.NewServerClient(m.client), Logger: m.config.Logger,
	}
	for {
		incarnation, current := m.state.Incarnation(), scheduler.New(config)
		m.scheduler.Store(current)
		err := m.runScheduler(ctx, current)
		m.scheduler.Store(nil)
		config.IsRecovery = config.IsRecovery && m.state.Incarnation() == incarnation
		for err != nil && wait.Sleep(ctx, schedulerRestartDelay) {
			m.config.Logger.Warn("restarting the scheduler", "error", err)
			if config.IsRecovery {
				// The failed command was an incarnation, and the next one must be one too.
				break
			}
			// The failed command may still commit. The next scheduler must start from the state after it.
			err = scheduler.CommitCommand(m.consensus, &masterstate.Command{})
		}
		if ctx.Err() != nil {
			return
		}
	}
}

func (m *master) runScheduler(ctx context.Context, current *scheduler.Scheduler) error {
	ctx, cancel := context.WithCancel(ctx)
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer cancel()
	monitor.Go(func() { m.monitor.run(ctx, current) })
	monitor.Go(func() { m.watchHeartbeatPaths(ctx) })
	monitor.Go(func() { m.runBackup(ctx, current) })
	monitor.Go(func() { m.runAttachment(ctx, current) })
	monitor.Go(func() { m.runMirroring(ctx, current) })
	return current.Run(ctx)
}

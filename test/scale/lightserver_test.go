package scale

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/masterlink"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

var discardLogger = slog.New(slog.DiscardHandler)

// lightServer runs the real heartbeats, map stream and orders over TCP, and stores only metadata.
type lightServer struct {
	cluster *lightCluster
	entry   clustermap.Server
	// stream and stopLoops belong to the benchmark's goroutine.
	stream    *mapStream
	stopLoops func()

	mutex sync.Mutex
	// reporter is nil while the server is stopped.
	reporter    *masterlink.Reporter
	bootID      clustermap.BootID
	incarnation uint64
	volumes     map[clustermap.VolumeID]lightVolume
}

type lightVolume struct {
	placement *clustermap.Placement
	// shards is immutable.
	shards []protocol.ShardReport
	isFull bool
}

func (s *lightServer) start() {
	listener, err := transport.Listen(s.entry.Address, transport.Security{})
	require.NoError(s.cluster.t, err)
	client := transport.NewClient(transport.ClientConfig{})
	server := transport.NewServer(transport.ServerConfig{ID: s.entry.ID, Logger: discardLogger})
	masters := leaderclient.New(client, s.cluster.masterAddresses)
	reporter := masterlink.NewReporter(masters, discardLogger)
	s.mutex.Lock()
	s.reporter, s.bootID = reporter, s.bootID+1
	s.mutex.Unlock()
	s.registerHandlers(server)

	ctx, cancel := context.WithCancel(context.Background())
	stream := &mapStream{deltas: &s.cluster.deltas, arrivalTimes: map[clustermap.VolumeID]time.Time{}}
	var loops sync.WaitGroup
	loops.Go(func() { _ = server.Serve(listener, nil) })
	loops.Go(func() { reporter.Run(ctx, s) })
	loops.Go(func() { reporter.FollowMap(ctx, client, stream) })
	s.stream, s.stopLoops = stream, func() {
		cancel()
		_ = server.Shutdown(ctx)
		client.Close()
		loops.Wait()
	}
}

func (s *lightServer) stop() {
	s.mutex.Lock()
	wasRunning := s.reporter != nil
	s.reporter = nil
	s.mutex.Unlock()
	if wasRunning {
		s.stopLoops()
	}
}

func (s *lightServer) registerHandlers(server *transport.Server) {
	protocol.Fence.Handle(server, s.handleFence)
	protocol.RunJob.Handle(server, s.handleJob)
	protocol.Drop.Handle(server, s.handleDrop)
	protocol.ApplyPlacements.Handle(server, func(_ context.Context, _ *transport.Call, orders *[]protocol.Order) (*protocol.Empty, error) {
		for _, order := range *orders {
			s.applyPlacement(order.Route.Placement)
		}
		return nil, nil
	})
	protocol.Sync.Handle(server, func(context.Context, *transport.Call, *protocol.SyncRequest) (*protocol.SyncResponse, error) {
		return &protocol.SyncResponse{GrantsAll: true}, nil
	})
}

func (s *lightServer) editVolume(id clustermap.VolumeID, edit func(*lightVolume) (hasChanged bool)) (hasChanged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	volume := s.volumes[id]
	if s.reporter == nil || !edit(&volume) {
		return false
	}
	s.volumes[id] = volume
	s.reporter.MarkChanged(id)
	return true
}

// applyPlacement passes a new placement on to the other members, as peer sync does.
func (s *lightServer) applyPlacement(placement *clustermap.Placement) {
	isMember := placement.HasMember(s.entry.ID)
	isNew := s.editVolume(placement.Volume, func(volume *lightVolume) bool {
		if volume.placement == nil && !isMember || volume.placement != nil && !placement.Epoch.IsAfter(volume.placement.Epoch) {
			return false
		}
		volume.placement, s.incarnation = placement, max(s.incarnation, placement.Epoch.Incarnation)
		return true
	})
	if isNew && placement.Epoch.Counter == 1 && placement.Replicas[0] == s.entry.ID {
		s.cluster.createdVolumeCount.Add(1)
	}
	if isNew && isMember {
		for _, member := range placement.Holders() {
			s.cluster.serversByID[member].applyPlacement(placement)
		}
	}
}

func (s *lightServer) handleFence(_ context.Context, _ *transport.Call, request *protocol.FenceRequest) (*protocol.FenceResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.incarnation = max(s.incarnation, request.Incarnation)
	response := &protocol.FenceResponse{Incarnation: s.incarnation}
	for _, volume := range request.Volumes {
		if placement := s.volumes[volume].placement; placement != nil {
			response.Placements = append(response.Placements, placement)
		}
	}
	return response, nil
}

func (s *lightServer) handleJob(ctx context.Context, _ *transport.Call, job *protocol.Job) (*protocol.JobStatus, error) {
	s.applyPlacement(job.Route.Placement)
	if wait.Sleep(ctx, time.Second); rand.N(s.cluster.meanJobSeconds.Load()) > 0 {
		return &protocol.JobStatus{}, nil
	}
	for _, target := range job.Targets {
		s.cluster.serversByID[target.Server.ID].editVolume(job.Route.Placement.Volume, func(volume *lightVolume) bool {
			volume.shards = append(slices.Clip(volume.shards), newShardReport(job.Generation, target.ShardIndex))
			return true
		})
	}
	return &protocol.JobStatus{IsDone: true}, nil
}

func newShardReport(generation clustermap.Generation, shardIndex int) protocol.ShardReport {
	return protocol.ShardReport{
		ShardCopy: protocol.ShardCopy{Generation: generation, ShardIndex: shardIndex, InstallID: clustermap.NewRandomID[clustermap.InstallID]()},
		FileBytes: volumeBytes / clustermap.DataShardCount, NeedleCount: needlesPerVolume, NeedleBytes: volumeBytes, IsVerified: true,
	}
}

func (s *lightServer) handleDrop(_ context.Context, _ *transport.Call, orders *[]protocol.DropOrder) (*protocol.Empty, error) {
	for _, order := range *orders {
		s.dropFiles(&order)
	}
	return nil, nil
}

func (s *lightServer) dropFiles(order *protocol.DropOrder) {
	s.applyPlacement(order.Route.Placement)
	s.editVolume(order.Route.Placement.Volume, func(volume *lightVolume) bool {
		volume.shards = slices.DeleteFunc(slices.Clone(volume.shards), func(shard protocol.ShardReport) bool {
			return slices.Contains(order.Shards, shard.ShardCopy)
		})
		if order.Journal {
			volume.placement = nil
		}
		return true
	})
}

func (s *lightServer) DescribeServer() *protocol.HeartbeatRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &protocol.HeartbeatRequest{
		Server: s.entry, Cluster: nodetest.Cluster, BootID: s.bootID, Incarnation: s.incarnation, IsReady: true,
		Directories: []clustermap.DirectoryReport{{Path: "/data", CapacityBytes: 8e12, FreeBytes: 3e12}},
	}
}

func (s *lightServer) ListVolumes() []clustermap.VolumeID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.volumes))
}

func (s *lightServer) BuildReport(id clustermap.VolumeID) protocol.VolumeReport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report := protocol.VolumeReport{Volume: id, Shards: s.volumes[id].shards}
	if placement := s.volumes[id].placement; placement != nil {
		report.Epoch, report.SyncedEpoch = placement.Epoch, placement.Epoch
		if placement.HasReplica(s.entry.ID) {
			report.Replica = &protocol.ReplicaReport{FileBytes: needleBytes, NeedleCount: 1, IsCaughtUp: true, NeedsSeal: s.volumes[id].isFull}
		}
	}
	return report
}

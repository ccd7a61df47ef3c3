// Package photoservice is the server side of the read path: it serves photos and shard ranges, and
// coordinates reconstructions and deletes.
package photoservice

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/requesttrace"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// Membership is the part of a journalsync.Table that the service uses.
type Membership interface {
	StartReadBarrier(volume clustermap.VolumeID) readbarrier.Read
	WaitForReadBarrier(ctx context.Context, read readbarrier.Read) error
	ListAwaitedPeers(read readbarrier.Read) []clustermap.ServerID
	WaitForFullSync(ctx context.Context, volume clustermap.VolumeID) error
	IsDeleted(id photoid.ID) (bool, error)
	CountJournalDrops(volume clustermap.VolumeID) int
	GetMemberEpoch(volume clustermap.VolumeID, slot int) clustermap.Epoch
	CheckQuorumIsReachable(ctx context.Context, volume clustermap.VolumeID) error
	Delete(ctx context.Context, volume clustermap.VolumeID, targets ...readbarrier.DeleteTarget) error
	CheckJournalCapacity(volume clustermap.VolumeID) error
	CheckAbsentCapacity(volume clustermap.VolumeID) error
	IsDeletedAsAbsent(id photoid.ID) (bool, error)
	ListLatePeers() []clustermap.ServerID
}

// Replicas is the part of a replica.Store that the service uses.
type Replicas interface {
	Find(id photoid.ID) (vfs.Section, error)
	VerifyNeedle(id photoid.ID)
}

// Shards is the part of a shardstore.Store that the service uses.
type Shards interface {
	HasShard(volume clustermap.VolumeID, generation clustermap.Generation, shardIndex int) bool
	Find(id photoid.ID, generation clustermap.Generation) (protocol.NeedleLocation, error)
	FindRecord(ctx context.Context, id photoid.ID, generation clustermap.Generation, maxLoadSize int64) (vfs.Section, error)
	GetSection(volume clustermap.VolumeID, shardIndex int, location protocol.NeedleLocation) (vfs.Section, error)
	VerifyRange(volume clustermap.VolumeID, shardIndex int, location protocol.NeedleLocation) error
}

// Config configures a Service.
type Config struct {
	// ReconstructionCacheSize is the memory for reconstructed photos in bytes. Zero disables the cache.
	ReconstructionCacheSize int64
	// GetMasters returns the bootstrap addresses of the service's reader.
	GetMasters func() []string
	// ListOtherHolders is that of reconstruct.Config.
	ListOtherHolders reconstruct.HolderLister
}

// Service answers Read, ReadRange, Stat, Delete and ReportCorruption on one server.
type Service struct {
	node     *node.Node
	members  Membership
	replicas Replicas
	shards   Shards

	reader        *router.Router
	reconstructor *reconstruct.Reconstructor
	traffic       *traffic
	// readLog and rangeLog have separate rate limits.
	readLog, rangeLog *requesttrace.Log

	cache      *recordCache
	popularity majorityVote
	// fetchCount is the number of records that the server is getting from other servers.
	fetchCount atomic.Int64
	// ctx bounds the shared reconstructions, which belong to no single request.
	ctx    context.Context
	cancel context.CancelFunc
}

// New registers the service's handlers on n.Server and its metrics on n.Metrics.
func New(n *node.Node, members Membership, replicas Replicas, shards Shards, config Config) (*Service, error) {
	s := &Service{node: n, members: members, replicas: replicas, shards: shards}
	if config.ReconstructionCacheSize < 0 {
		return nil, fmt.Errorf("reconstruction cache size is %d bytes, expected zero or more", config.ReconstructionCacheSize)
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.traffic = newTraffic(n.Metrics)
	s.registerQueueingDelay()
	s.readLog, s.rangeLog = requesttrace.NewLog(n.Logger, "read"), requesttrace.NewLog(n.Logger, "range read")
	s.cache = newRecordCache(config.ReconstructionCacheSize, s.traffic.cacheHits)
	s.reader = router.New(router.Config{
		Transport: n.Client, Bootstrap: config.GetMasters, ServerID: n.ID, Map: n.Map, Admission: n.Admission, ReadLocal: s.readLocal,
	})
	s.reconstructor = reconstruct.New(reconstruct.Config{
		Transport: n.Client, Planner: s.reader.Planner(), ServerID: n.ID, ReadLocalRange: s.readLocalRange, ListOtherHolders: config.ListOtherHolders,
	})

	protocol.Read.Handle(n.Server, s.HandleRead)
	protocol.FetchCopy.Handle(n.Server, s.handleFetchCopy)
	protocol.ReadRange.Handle(n.Server, s.handleReadRange)
	protocol.ReadShare.Handle(n.Server, s.handleReadShare)
	protocol.SumRanges.Handle(n.Server, s.handleSumRanges)
	handlePhotoMethod(s, protocol.Stat, s.statPhoto)
	handlePhotoMethod(s, protocol.HasTombstone, func(_ context.Context, id photoid.ID) (*bool, error) {
		isDeleted, err := members.IsDeleted(id)
		return &isDeleted, err
	})
	protocol.DeleteBatch.Handle(n.Server, s.handleDeleteBatch)
	handlePhotoMethod(s, protocol.ReportCorruption, s.verifyPhoto)
	return s, nil
}

func handlePhotoMethod[Response any](
	s *Service, method transport.Method[protocol.PhotoRequest, Response], handler func(context.Context, photoid.ID) (*Response, error),
) {
	method.Handle(s.node.Server, func(ctx context.Context, _ *transport.Call, request *protocol.PhotoRequest) (*Response, error) {
		response, err := handler(ctx, request.ID)
		return response, s.node.AttachRoute(request.ID.Volume, err)
	})
}

// Reader returns the reader that routes this server's HTTP requests. The content of its photos may be
// shared with the cache, and must not be modified.
func (s *Service) Reader() *router.Router { return s.reader }

// Close cancels the reconstructions in progress.
func (s *Service) Close() {
	s.cancel()
	s.cache.stopExpiry()
}

// getMemberView returns the server's view of volume, or errcode.Moved if the server is not a member.
func (s *Service) getMemberView(volume clustermap.VolumeID) (resolver.View, error) {
	placement := s.node.Map.GetPlacement(volume)
	if placement == nil || !placement.HasMember(s.node.ID) {
		return resolver.View{}, errcode.Moved.Errorf("server %s is not a member of volume %s", s.node.ID, volume)
	}
	return resolver.View{Placement: placement, Addresses: s.node}, nil
}

// checkJournal returns errcode.NotFound if id has a tombstone, and errcode.NotSynced if the journal cannot tell.
func (s *Service) checkJournal(id photoid.ID) error {
	if isDeleted, err := s.members.IsDeleted(id); !isDeleted {
		return err
	}
	s.cache.removeRecord(id)
	return errcode.NotFound.Errorf("photo %s is deleted", id.Redacted())
}

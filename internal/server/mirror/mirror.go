// Package mirror is a server's part in the mirroring between two sites. It lists its volumes to the peer site, and
// copies the uploads of the peer's writable volumes into its own mirrors. See journal/mirroring.md.
package mirror

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/journalsync"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/replica"
	"github.com/bellhaven-photos/bellstore/internal/server/shardstore"
	"github.com/bellhaven-photos/bellstore/internal/volumesource/peersource"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// scanInterval bounds the delay after which a server follows a new mirror.
	scanInterval  = 100 * time.Millisecond
	probeInterval = time.Second
	// maxCopyBytes bounds the needles that a server has in flight. It fills 200 MB/s at 60 ms and as much for the appends.
	maxCopyBytes = 24 << 20
	// minCopyCharge also bounds their number.
	minCopyCharge = maxCopyBytes / 64
)

// Service is safe for concurrent use.
type Service struct {
	node      *node.Node
	members   *journalsync.Table
	replicas  *replica.Store
	shards    *shardstore.Store
	peer      *peersource.Client
	copyBytes *semaphore.Weighted

	mutex     sync.Mutex
	followers map[clustermap.VolumeID]*follower
}

// Open registers the handlers. It returns nil if the server has no peer site.
func Open(n *node.Node, members *journalsync.Table, replicas *replica.Store, shards *shardstore.Store) *Service {
	if n.PeerSite == nil {
		return nil
	}
	s := &Service{
		node: n, members: members, replicas: replicas, shards: shards, peer: peersource.NewClient(n.PeerSite),
		copyBytes: semaphore.NewWeighted(maxCopyBytes), followers: map[clustermap.VolumeID]*follower{},
	}
	protocol.GetCatalog.Handle(n.Server, s.handleGetCatalog)
	protocol.ExportNeedle.Handle(n.Server, s.handleExportNeedle)
	protocol.FollowLog.Handle(n.Server, s.handleFollowLog)
	protocol.ConfirmMirror.Handle(n.Server, s.handleConfirmMirror)
	protocol.ListMirrorProgress.Handle(n.Server, s.handleListProgress)
	return s
}

// Run starts the followers, until ctx ends. It accepts a nil receiver.
func (s *Service) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	probes := rate.Sometimes{Interval: probeInterval}
	for s != nil && wait.Sleep(ctx, scanInterval) {
		probes.Do(s.probeReplicas)
		for _, volume := range s.replicas.ListVolumes() {
			if placement, _ := s.getFollowedPlacement(volume); placement == nil || s.getFollower(volume) != nil {
				continue
			}
			started := &follower{Service: s, volume: volume}
			s.mutex.Lock()
			s.followers[volume] = started
			s.mutex.Unlock()
			running.Go(func() {
				started.run(ctx)
				s.mutex.Lock()
				defer s.mutex.Unlock()
				delete(s.followers, volume)
			})
		}
	}
}

// probeReplicas finds a paused follower, to which the other replicas send nothing else.
func (s *Service) probeReplicas() {
	for _, volume := range s.replicas.ListVolumes() {
		if placement := s.members.GetPlacement(volume); placement != nil && placement.IsWritableMirror() {
			for _, id := range placement.Replicas {
				if address := s.node.GetPeer(id).Address; id != s.node.ID && address != "" {
					s.node.Client.Peers.StartProbe(address)
				}
			}
		}
	}
}

// getFollowedPlacement returns nil unless the server must copy the uploads of volume, which is the task of the first
// responsive replica. targets are the other responsive ones. Two followers at once only repeat each other's work.
func (s *Service) getFollowedPlacement(volume clustermap.VolumeID) (placement *clustermap.Placement, targets []transport.Peer) {
	placement = s.members.GetPlacement(volume)
	if placement == nil || !placement.IsWritableMirror() || !placement.Attachment.IsAttached() {
		return nil, nil
	}
	var responsive []transport.Peer
	for _, id := range placement.Replicas {
		if peer := s.node.GetPeer(id); id == s.node.ID || !s.node.Client.Peers.IsUnresponsive(peer.Address) {
			responsive = append(responsive, peer)
		}
	}
	if len(responsive) == 0 || responsive[0].ID != s.node.ID {
		return nil, nil
	}
	return placement, responsive[1:]
}

func (s *Service) getFollower(volume clustermap.VolumeID) *follower {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.followers[volume]
}

func (s *Service) handleConfirmMirror(ctx context.Context, _ *transport.Call, request *protocol.PhotoRequest) (*protocol.Empty, error) {
	id := request.ID
	return nil, wait.Retry(ctx, protocol.ConfirmMirrorTimeout, pollInterval, func() (bool, error) {
		if current := s.getFollower(id.Volume); current != nil && current.isInAllLogs(id) {
			return false, nil
		}
		if _, targets := s.getFollowedPlacement(id.Volume); len(targets) < clustermap.ReplicaCount-1 && s.members.GetPlacement(id.Volume) != nil {
			return false, errcode.Conflict.Errorf("the mirror of volume %s is frozen, or one of its replicas is down", id.Volume)
		}
		return true, errcode.Unavailable.Errorf("the mirror of volume %s lacks photo %s", id.Volume, id.Redacted())
	})
}

func (s *Service) handleListProgress(context.Context, *transport.Call, *protocol.Empty) (*[]protocol.MirrorProgress, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var progress []protocol.MirrorProgress
	for _, current := range s.followers {
		progress = append(progress, current.getProgress())
	}
	return &progress, nil
}

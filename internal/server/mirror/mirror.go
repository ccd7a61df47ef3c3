// Package mirror is a server's part in the mirroring between two sites. It lists its volumes to the peer site, and
// copies the uploads of the peer's writable volumes into its own mirrors. See journal/mirroring.md.
package mirror

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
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
	// takeoverDelay is the time without a working follower on an earlier replica after which a server starts its own.
	takeoverDelay = 3 * probeInterval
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
	// standbyTimes holds, for each writable mirror, when an earlier replica last had a working follower, or the first probe.
	standbyTimes map[clustermap.VolumeID]time.Time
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
	if s != nil {
		running.Go(func() { s.fillLogs(ctx) })
	}
	probes := rate.Sometimes{Interval: probeInterval}
	for s != nil && wait.Sleep(ctx, scanInterval) {
		probes.Do(func() { running.Go(func() { s.probeReplicas(ctx) }) })
		for _, volume := range s.replicas.ListVolumes() {
			if placement, _ := s.getFollowedPlacement(volume); placement == nil || s.getFollower(volume) != nil {
				continue
			}
			started := newFollower(s, volume)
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

// fillLogs returns when ctx ends.
func (s *Service) fillLogs(ctx context.Context) {
	for wait.Sleep(ctx, probeInterval) {
		for _, volume := range s.replicas.ListVolumes() {
			if placement := s.members.GetPlacement(volume); placement != nil && placement.IsWritableMirror() {
				s.replicas.FillMirrorLogs(ctx, placement)
			}
		}
	}
}

// probeReplicas finds a follower that is paused, to which the other replicas send nothing else, or cut off from the peer site.
func (s *Service) probeReplicas(ctx context.Context) {
	standbyTimes, earlierReplicas := map[clustermap.VolumeID]time.Time{}, map[clustermap.ServerID][]clustermap.VolumeID{}
	for _, volume := range s.replicas.ListVolumes() {
		placement := s.members.GetPlacement(volume)
		if placement == nil || !placement.IsWritableMirror() {
			continue
		}
		standbyTimes[volume] = time.Now()
		for index, id := range placement.Replicas {
			if address := s.node.GetPeer(id).Address; id != s.node.ID && address != "" {
				s.node.Client.Peers.StartProbe(address)
			}
			if index < slices.Index(placement.Replicas, s.node.ID) {
				earlierReplicas[id] = append(earlierReplicas[id], volume)
			}
		}
	}
	s.mutex.Lock()
	for volume, probeTime := range standbyTimes {
		standbyTimes[volume] = cmp.Or(s.standbyTimes[volume], probeTime)
	}
	s.standbyTimes = standbyTimes
	s.mutex.Unlock()
	for reply := range parallel.Stream(slices.Collect(maps.Keys(earlierReplicas)), func(id clustermap.ServerID) (*[]protocol.MirrorProgress, error) {
		return protocol.ListMirrorProgress.CallWithTimeout(ctx, probeInterval, s.node.Client, s.node.GetPeer(id), &protocol.Empty{})
	}) {
		if reply.Err != nil {
			continue
		}
		s.mutex.Lock()
		for _, progress := range *reply.Value {
			if !progress.IsStalled && slices.Contains(earlierReplicas[reply.Item], progress.Volume) {
				s.standbyTimes[progress.Volume] = time.Now()
			}
		}
		s.mutex.Unlock()
	}
}

// getFollowedPlacement returns nil unless the server must copy the uploads of volume, which is the task of the first responsive
// replica that reaches the peer site. targets are the other responsive ones. Two followers at once only repeat each other's work.
func (s *Service) getFollowedPlacement(volume clustermap.VolumeID) (placement *clustermap.Placement, targets []transport.Peer) {
	placement = s.members.GetPlacement(volume)
	if placement == nil || !placement.IsWritableMirror() || !placement.Attachment.IsAttached() || !placement.HasReplica(s.node.ID) {
		return nil, nil
	}
	for _, id := range placement.Replicas {
		if peer := s.node.GetPeer(id); id == s.node.ID && len(targets) > 0 && !s.isTakeoverDue(volume) {
			return nil, nil
		} else if id != s.node.ID && !s.node.Client.Peers.IsUnresponsive(peer.Address) {
			targets = append(targets, peer)
		}
	}
	return placement, targets
}

func (s *Service) isTakeoverDue(volume clustermap.VolumeID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	standbyTime, found := s.standbyTimes[volume]
	return found && time.Since(standbyTime) > takeoverDelay
}

func (s *Service) getFollower(volume clustermap.VolumeID) *follower {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.followers[volume]
}

func (s *Service) handleConfirmMirror(ctx context.Context, _ *transport.Call, request *protocol.PhotoRequest) (*protocol.Empty, error) {
	id := request.ID
	countReceivedBytes := func() int64 {
		if current := s.getFollower(id.Volume); current != nil {
			return current.countReceivedBytes(id)
		}
		return 0
	}
	initialBytes := countReceivedBytes()
	return nil, wait.Retry(ctx, protocol.ConfirmMirrorTimeout, pollInterval, func() (bool, error) {
		if current := s.getFollower(id.Volume); current != nil && current.isInAllLogs(id) {
			return false, nil
		}
		if _, targets := s.getFollowedPlacement(id.Volume); len(targets) < clustermap.ReplicaCount-1 && s.members.GetPlacement(id.Volume) != nil {
			return false, errcode.Conflict.Errorf("the mirror of volume %s is frozen, or one of its replicas is down", id.Volume)
		}
		err := errcode.Convert(errcode.Unavailable.Errorf("the mirror of volume %s lacks photo %s", id.Volume, id.Redacted()))
		if countReceivedBytes() > initialBytes {
			err.Reason = errcode.InTransfer
		}
		return true, err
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

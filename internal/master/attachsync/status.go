package attachsync

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// GetState implements protocol.GetSiteState. Masters on a backup from before a detach must not confirm the earlier number.
func (c *Coordinator) GetState(ctx context.Context, caller *clustermap.ClusterID) (*protocol.SiteState, error) {
	if *caller != c.Peer.Cluster {
		return nil, errcode.InvalidArgument.Errorf("the peer site of cluster %s is %s, not %s: check --peer-site-cluster-id", c.Cluster, c.Peer.Cluster, *caller)
	}
	if !c.IsMapComplete(ctx) {
		return nil, errIncompleteMap
	}
	state := c.getOwnState()
	state.IsIssued = c.State.GetAttachment() == state.Attachment
	return &state, nil
}

func (c *Coordinator) getOwnState() protocol.SiteState {
	c.mutex.Lock()
	state := c.counted
	c.mutex.Unlock()
	if state.Attachment != c.State.GetAnnouncedAttachment() {
		return c.countPendingVolumes()
	}
	return state
}

func (c *Coordinator) countPendingVolumes() protocol.SiteState {
	announced := c.State.GetAnnouncedAttachment()
	state := protocol.SiteState{Attachment: announced}
	state.PendingVolumeCount = c.countVolumes(func(placement *clustermap.Placement) bool { return placement.MergedAttachment != announced })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counted = state
	return state
}

func (c *Coordinator) countVolumes(matches func(*clustermap.Placement) bool) (count int) {
	for _, record := range c.State.ListRecords() {
		if !record.Placement.IsFenced() && matches(record.Placement) {
			count++
		}
	}
	return count
}

// countUnconfirmedServers ignores a server that does not answer, which the status shows otherwise.
func (c *Coordinator) countUnconfirmedServers(ctx context.Context) {
	var count atomic.Int64
	if issued := c.State.GetAttachment(); issued.IsAttached() {
		_ = parallel.RunAll(c.Scheduler.ListLiveServers(), maxConcurrentCallCount, func(server clustermap.Server) error {
			peer, err := protocol.GetPeerAttachment.CallWithTimeout(ctx, callTimeout, c.Client, transport.NewPeer(server), &c.Peer.Cluster)
			if err == nil && *peer < issued || errors.Is(err, errcode.InvalidArgument) {
				count.Add(1)
			}
			return nil
		})
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unconfirmedServerCount = int(count.Load())
}

// GetStatus returns the state after the last polls.
func (c *Coordinator) GetStatus() *protocol.SiteStatus {
	own := c.getOwnState()
	status := &protocol.SiteStatus{PeerCluster: c.Peer.Cluster, Attachment: own.Attachment, PendingVolumeCount: own.PendingVolumeCount, TokenExpiryTime: c.Peer.GetTokenExpiry()}
	if mirror := c.GetMirrorStatus(); mirror != nil {
		status.Mirror = *mirror
	}
	isIssued := c.State.GetAttachment() == own.Attachment
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.peerErr != nil {
		status.PeerFailure = c.peerErr.Error()
	}
	if own.Attachment.IsAttached() {
		status.UnconfirmedServerCount = c.unconfirmedServerCount
	}
	if c.waitErr != nil {
		status.WaitReason = c.waitErr.Error()
	}
	switch {
	case !own.Attachment.IsAttached() && own.PendingVolumeCount > 0:
		status.Phase = protocol.SiteDetaching
	case !own.Attachment.IsAttached():
		status.Phase = protocol.SiteDetached
	case c.peer.Attachment > own.Attachment && !c.peer.Attachment.IsAttached():
		status.Phase = protocol.SiteDetachedByPeer
	default:
		status.Phase, status.PendingVolumeCount = protocol.SiteAttached, own.PendingVolumeCount+c.peer.PendingVolumeCount
		if !isIssued || status.PendingVolumeCount > 0 || c.peerErr == nil && c.peer.Attachment != own.Attachment {
			status.Phase = protocol.SiteAttaching
		}
	}
	return status
}

package attachsync

import (
	"context"
	"errors"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/attachment"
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
	state.IsIssued, state.Masters = c.State.GetAttachment() == state.Attachment, c.ListMasters()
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

// pollServers counts the unconfirmed servers, and returns the highest number of the peer that any knows. It ignores a
// server that does not answer, which the status shows otherwise.
func (c *Coordinator) pollServers(ctx context.Context) (highestKnown clustermap.Attachment) {
	unconfirmedCount := 0
	issued := c.State.GetAttachment()
	if issued.IsAttached() {
		for reply := range parallel.Stream(c.Scheduler.ListLiveServers(), func(server clustermap.Server) (*clustermap.Attachment, error) {
			return protocol.GetPeerAttachment.CallWithTimeout(ctx, serverCallTimeout, c.Client, transport.NewPeer(server), &c.Peer.Cluster)
		}) {
			if reply.Err == nil {
				highestKnown = max(highestKnown, *reply.Value)
			}
			if reply.Err == nil && *reply.Value < issued || errors.Is(reply.Err, errcode.InvalidArgument) {
				unconfirmedCount++
			}
		}
	}
	c.recordPeerAttachment(highestKnown)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unconfirmedServerCount, c.isUnconfirmed = unconfirmedCount, unconfirmedCount > 0 && highestKnown < issued
	return highestKnown
}

// ListWithheldVolumes returns, in order, the volumes that this site does not serve, because they may lack deletes of the peer.
func (c *Coordinator) ListWithheldVolumes() (volumes []clustermap.VolumeID) {
	peer := c.State.GetAttachment()
	c.mutex.Lock()
	servesNone := c.isUnconfirmed || c.State.GetSupersededAttachment() == peer
	c.mutex.Unlock()
	if !peer.IsAttached() || !servesNone && c.getOwnState().PendingVolumeCount == 0 {
		return nil
	}
	if servesNone {
		peer = 0
	}
	for _, record := range c.State.ListRecords() {
		if !record.Placement.IsFenced() && !attachment.AllowsReads(record.Placement, peer) {
			volumes = append(volumes, record.Volume)
		}
	}
	slices.Sort(volumes)
	return volumes
}

// GetStatus returns the state after the last polls.
func (c *Coordinator) GetStatus() *protocol.SiteStatus {
	own := c.getOwnState()
	status := &protocol.SiteStatus{PeerCluster: c.Peer.Cluster, Attachment: own.Attachment, PendingVolumeCount: own.PendingVolumeCount, TokenExpiryTime: c.Peer.GetTokenExpiry()}
	if mirror := c.GetMirrorStatus(); mirror != nil {
		status.Mirror = *mirror
	}
	status.WithheldVolumeCount = len(c.ListWithheldVolumes())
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
	case c.State.GetSupersededAttachment() == own.Attachment && (c.peer.Attachment <= own.Attachment || !c.peer.Attachment.IsAttached()):
		status.Phase = protocol.SiteDetachedByPeer
	default:
		status.Phase, status.PendingVolumeCount = protocol.SiteAttached, own.PendingVolumeCount+c.peer.PendingVolumeCount
		if !isIssued || status.PendingVolumeCount > 0 || c.peerErr == nil && c.peer.Attachment != own.Attachment {
			status.Phase = protocol.SiteAttaching
		}
	}
	return status
}

package attachsync

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/scheduler"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/attachment"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// attachRetryWindow covers the time in which the leaders of sites that have just started learn their volumes.
const attachRetryWindow = 5 * time.Second

var errIncompleteMap = errcode.Unavailable.Errorf("the leader does not know every volume yet: see bellstore status")

var errEarlierPeer = errcode.InvalidArgument.Errorf("the older site is still attached to an earlier peer: stop that peer, and run bellstore site detach at the older site")

// isReplacement reports whether a site has never attached, although the other has issued an attachment. Servers of
// the other may then still forward their deletes to a third cluster.
func isReplacement(site, other clustermap.Attachment, isIssued bool) bool {
	return site == 0 && other.IsAttached() && isIssued
}

// Attach implements protocol.AttachSite.
func (c *Coordinator) Attach(ctx context.Context, _ *protocol.Empty) (*protocol.SiteStatus, error) {
	err := wait.Retry(ctx, attachRetryWindow, pollInterval, func() (bool, error) {
		err := c.requestAttachment(ctx)
		return errors.Is(err, errcode.Unavailable), err
	})
	if err != nil {
		return nil, err
	}
	return c.GetStatus(), nil
}

func (c *Coordinator) requestAttachment(ctx context.Context) error {
	peer, err := c.fetchPeerState(ctx)
	if err != nil {
		return errcode.Unavailable.Errorf("call the leader of the peer site: %v", err)
	}
	own := c.State.GetAnnouncedAttachment()
	if isReplacement(peer.Attachment, own, own == c.State.GetAttachment()) {
		return errEarlierPeer
	}
	if next := attachment.GetNext(own, peer.Attachment); next != own {
		return c.announce(ctx, next, peer, "an operator has requested it")
	}
	return nil
}

func (c *Coordinator) announce(ctx context.Context, next clustermap.Attachment, peer *protocol.SiteState, reason string) error {
	if isReplacement(c.State.GetAnnouncedAttachment(), peer.Attachment, peer.IsIssued) {
		return errEarlierPeer
	}
	if !c.IsMapComplete(ctx) {
		return errIncompleteMap
	}
	if err := c.CheckNodes(ctx); err != nil {
		return err
	}
	if err := c.checkVolumeIDs(ctx); err != nil {
		return err
	}
	return c.Scheduler.CommitAttachment(func() (scheduler.AttachmentChange, error) {
		return scheduler.AttachmentChange{Announced: next, Message: "attaching to the peer site", Reason: reason}, nil
	})
}

// checkVolumeIDs fails if the sites have given one ID to two volumes before they had a peer, whose deletes would be mixed.
func (c *Coordinator) checkVolumeIDs(ctx context.Context) error {
	for page := (&protocol.ListSiteVolumesResponse{HasMore: true}); page.HasMore; {
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		next, err := leaderclient.Call(callCtx, c.Peer.Leader, protocol.ListSiteVolumes, &page.Next)
		if cancel(); err != nil {
			return errcode.Unavailable.Errorf("list the volumes of the peer site: %v", err)
		}
		page = next
		for _, peer := range page.Volumes {
			if local := c.State.GetRecord(peer.Volume); local != nil && local.Placement.GetOrigin(c.Cluster) != peer.Origin {
				return errcode.InvalidArgument.Errorf("volume %s is from cluster %s here, and from cluster %s at the peer site: attach an empty cluster instead",
					peer.Volume, local.Placement.GetOrigin(c.Cluster), peer.Origin)
			}
		}
	}
	return nil
}

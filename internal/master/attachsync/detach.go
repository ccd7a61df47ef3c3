package attachsync

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/scheduler"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/attachment"
)

// Detach implements protocol.DetachSite.
func (c *Coordinator) Detach(ctx context.Context, request *protocol.DetachSiteRequest) (*protocol.SiteStatus, error) {
	if !c.State.GetAnnouncedAttachment().IsAttached() {
		return c.GetStatus(), nil
	}
	if err := c.checkPeerIsStopped(ctx); err != nil {
		return nil, err
	}
	if !c.IsMapComplete(ctx) {
		return nil, errIncompleteMap
	}
	highestKnown := c.pollServers(ctx)
	err := c.Scheduler.CommitAttachment(func() (scheduler.AttachmentChange, error) {
		own := c.State.GetAnnouncedAttachment()
		if err := c.checkForMissedDeletes(own, highestKnown); err != nil && !request.AcceptsMissedDeletes {
			return scheduler.AttachmentChange{}, errcode.InvalidArgument.Errorf(
				"%v, so this site could return deleted photos: start the peer site and attach, or pass --accept-missed-deletes", err)
		}
		next := attachment.GetDetached(own)
		return scheduler.AttachmentChange{Announced: next, Issued: next, Message: "deletes need only this site", Reason: "an operator has declared that the peer site is stopped"}, nil
	})
	if err != nil {
		return nil, err
	}
	return c.GetStatus(), nil
}

// checkPeerIsStopped fails if any known node of the peer answers, even with a refusal of the token. Silence proves nothing.
func (c *Coordinator) checkPeerIsStopped(ctx context.Context) error {
	running := make(chan string, 1)
	go func() { running <- c.findRunningPeerNode(ctx) }()
	switch peer, err := c.fetchPeerState(ctx); {
	case err == nil && peer.Attachment == 0:
		// A peer that has never attached has no copy of any photo.
		return nil
	case err == nil:
		return errcode.InvalidArgument.Errorf("the leader of the peer site answers: stop its servers and masters first")
	}
	if address := <-running; address != "" {
		return errcode.InvalidArgument.Errorf("node %s of the peer site answers: stop its servers and masters first", address)
	}
	return nil
}

// findRunningPeerNode returns an address, or "". The local servers know those of the peer, also after a change of leader.
func (c *Coordinator) findRunningPeerNode(ctx context.Context) string {
	addresses := c.Peer.Leader.Addresses()
	for reply := range parallel.Stream(c.Scheduler.ListLiveServers(), func(server clustermap.Server) (*[]string, error) {
		return protocol.ListPeerAddresses.CallWithTimeout(ctx, serverCallTimeout, c.Client, transport.NewPeer(server), &protocol.Empty{})
	}) {
		if reply.Err == nil {
			addresses = append(addresses, *reply.Value...)
		}
	}
	slices.Sort(addresses)
	for probe := range parallel.Stream(slices.Compact(addresses), func(address string) (struct{}, error) {
		return struct{}{}, c.Peer.Transport.Probe(ctx, address, callTimeout)
	}) {
		if probe.Err == nil || errors.Is(probe.Err, errcode.Unauthorized) {
			return probe.Item
		}
	}
	return ""
}

// checkForMissedDeletes takes the highest number of the peer that a live server knows.
func (c *Coordinator) checkForMissedDeletes(own, highestKnown clustermap.Attachment) error {
	if highestKnown > own || c.State.GetSupersededAttachment() == own {
		return errors.New("the peer site has detached")
	}
	if count := c.countVolumes(func(placement *clustermap.Placement) bool { return attachment.MayLackDeletes(placement, own) }); count > 0 {
		return fmt.Errorf("%d volumes have not imported the deletes of the peer site", count)
	}
	// A correct detach of the peer leaves no running process here, so only one that has heard own rules it out.
	if own == c.State.GetAttachment() && highestKnown != own {
		return errors.New("no server has heard from the peer site since its start, and the peer may have detached meanwhile")
	}
	return nil
}

// recordPeerAttachment commits that the peer has left the current attachment, if peer proves it. A later leader may never reach the peer.
func (c *Coordinator) recordPeerAttachment(peer clustermap.Attachment) {
	if own := c.State.GetAnnouncedAttachment(); own.IsAttached() && peer > own && c.State.GetSupersededAttachment() < own {
		// A failure ends the term, and the next leader asks the servers.
		_ = c.Scheduler.CommitAttachment(func() (scheduler.AttachmentChange, error) {
			return scheduler.AttachmentChange{Superseded: own, Message: "this site may lack deletes", Reason: "the peer site has detached"}, nil
		})
	}
}

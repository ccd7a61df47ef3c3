// Package attachsync is the leader's part of the attachment of two sites: it announces a number, and issues it to the volumes.
package attachsync

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/master/scheduler"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peersite"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/attachment"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	pollInterval = 500 * time.Millisecond
	// callTimeout covers a new TLS connection to the other site, and an unresponsive first address.
	callTimeout = 3 * time.Second
	// serverCallTimeout keeps a paused local server from delaying a detach.
	serverCallTimeout = time.Second
	// serverPollInterval spaces the counts of the unconfirmed servers.
	serverPollInterval = 2 * time.Second
	// maxConcurrentCallCount bounds the calls to the local servers.
	maxConcurrentCallCount = 64
)

// Config configures a Coordinator.
type Config struct {
	Cluster   clustermap.ClusterID
	Peer      *peersite.Site
	State     *masterstate.State
	Scheduler *scheduler.Scheduler
	// Client calls the local servers.
	Client *transport.Client
	// IsMapComplete confirms the leadership, and that State has every placement, even if the log is from a backup.
	IsMapComplete func(context.Context) bool
	// CheckNodes fails while a node would drop the fields of the attachment from a placement.
	CheckNodes func(context.Context) error
	// ListMasters returns the addresses of the local masters.
	ListMasters func() []string
	// GetMirrorStatus may return nil.
	GetMirrorStatus func() *protocol.MirrorStatus
}

// Coordinator lives for one term of leadership. It is safe for concurrent use.
type Coordinator struct {
	Config

	// mutex guards the fields below.
	mutex sync.Mutex
	// counted is the last result of countPendingVolumes, and peer the last answer of the peer's leader.
	counted, peer protocol.SiteState
	// peerErr is the error of the last call to the peer's leader, and waitErr that of the last step.
	peerErr, waitErr       error
	unconfirmedServerCount int
	// isUnconfirmed is set if no server had heard the issued number from the peer at the last poll.
	isUnconfirmed bool
}

// New returns a coordinator. Call Run next.
func New(config Config) *Coordinator {
	return &Coordinator{Config: config, counted: protocol.SiteState{PendingVolumeCount: config.State.Map.CountVolumes()}}
}

// Run follows the peer and issues announced numbers until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	var counter sync.WaitGroup
	defer counter.Wait()
	counter.Go(func() {
		for c.countPendingVolumes(); wait.Sleep(ctx, pollInterval); {
			c.countPendingVolumes()
		}
	})
	counter.Go(func() {
		for interval := pollInterval; wait.Sleep(ctx, interval); {
			// The end of an outage of all reads is reported sooner.
			if interval = serverPollInterval; c.pollServers(ctx) < c.State.GetAttachment() && c.State.GetAttachment().IsAttached() {
				interval = pollInterval
			}
		}
	})
	for {
		var err error
		if peer, peerErr := c.fetchPeerState(ctx); peerErr == nil {
			err = c.runStep(ctx, peer)
		}
		c.mutex.Lock()
		c.waitErr = err
		c.mutex.Unlock()
		if !wait.Sleep(ctx, pollInterval) {
			return
		}
	}
}

func (c *Coordinator) fetchPeerState(ctx context.Context) (*protocol.SiteState, error) {
	callCtx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	state, err := leaderclient.Call(callCtx, c.Peer.Leader, protocol.GetSiteState, &c.Cluster)
	if err == nil {
		c.Peer.Leader.AddAddresses(state.Masters)
		c.recordPeerAttachment(state.Attachment)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.peerErr = err; err == nil {
		c.peer = *state
	}
	return state, err
}

func (c *Coordinator) runStep(ctx context.Context, peer *protocol.SiteState) error {
	if attachment.ShouldFollow(c.State.GetAnnouncedAttachment(), peer.Attachment) {
		if err := c.announce(ctx, peer.Attachment, peer, "the peer site attaches"); err != nil {
			return err
		}
	}
	announced := c.State.GetAnnouncedAttachment()
	if announced == c.State.GetAttachment() {
		return nil
	}
	if err := c.checkConfirmations(ctx, announced); err != nil {
		return err
	}
	return c.Scheduler.CommitAttachment(func() (scheduler.AttachmentChange, error) {
		return scheduler.AttachmentChange{Issued: announced, Message: "deletes need both sites", Reason: "every live server knows that the peer site attaches"}, nil
	})
}

// checkConfirmations keeps the epochs of an attachment from interrupting the reads of a server that has yet to learn of it.
func (c *Coordinator) checkConfirmations(ctx context.Context, announced clustermap.Attachment) error {
	return parallel.RunUntilError(ctx, c.Scheduler.ListLiveServers(), maxConcurrentCallCount, func(ctx context.Context, server clustermap.Server) error {
		peer, err := protocol.GetPeerAttachment.CallWithTimeout(ctx, callTimeout, c.Client, transport.NewPeer(server), &c.Peer.Cluster)
		if err != nil {
			return fmt.Errorf("server %s: %w", server.Address, err)
		}
		if *peer != announced {
			return fmt.Errorf("server %s has not heard from the peer site that it attaches", server.Address)
		}
		return nil
	})
}

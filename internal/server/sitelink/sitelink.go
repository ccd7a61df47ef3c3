// Package sitelink learns the attachment number of the peer site for a server, and exchanges deletes with that site.
package sitelink

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/journalsync"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// pollInterval is the time within which a running server learns of a detach. The first polls of local servers are more
	// frequent, because no read of an attached volume is answered before one succeeds.
	pollInterval, firstPollInterval = time.Second, 20 * time.Millisecond
	leaderPollTimeout               = 5 * time.Second
	warningInterval                 = time.Minute
)

// Link is safe for concurrent use.
type Link struct {
	node      *node.Node
	members   *journalsync.Table
	forwarder forwarder
}

// Open registers the handlers. It returns nil if the server has no peer site.
func Open(n *node.Node, members *journalsync.Table) (*Link, error) {
	if n.PeerSite == nil {
		protocol.GetPeerAttachment.Handle(n.Server, func(context.Context, *transport.Call, *clustermap.ClusterID) (*clustermap.Attachment, error) {
			return nil, errcode.InvalidArgument.Errorf("it has no --peer-site-endpoints")
		})
		return nil, nil
	}
	l := &Link{node: n, members: members, forwarder: newForwarder(n.PeerSite)}
	protocol.GetPeerAttachment.Handle(n.Server, l.handleGetPeerAttachment)
	protocol.ForwardDeletes.Handle(n.Server, l.handleForwardDeletes)
	protocol.ListPeerAddresses.Handle(n.Server, func(context.Context, *transport.Call, *protocol.Empty) (*[]string, error) {
		return new(n.PeerSite.ListServerAddresses()), nil
	})
	members.SetForwarder(l.forwarder.forwardDeletes)
	return l, n.Directories.RecordPeerSite()
}

// Run polls until ctx ends. It accepts a nil receiver.
func (l *Link) Run(ctx context.Context) {
	if l == nil {
		return
	}
	var polls sync.WaitGroup
	defer polls.Wait()
	polls.Go(func() { l.pollPeerLeader(ctx) })
	polls.Go(func() { l.keepConnectionsOpen(ctx) })
	for interval := firstPollInterval; ; interval = min(interval*3/2, pollInterval) {
		polls.Go(func() { l.pollLocalServer(ctx) })
		if !wait.Sleep(ctx, interval) {
			return
		}
	}
}

func (l *Link) pollPeerLeader(ctx context.Context) {
	warnings, cluster := rate.Sometimes{Interval: warningInterval}, l.node.Directories.Cluster()
	for {
		callCtx, cancel := context.WithTimeout(ctx, leaderPollTimeout)
		state, err := leaderclient.Call(callCtx, l.node.PeerSite.Leader, protocol.GetSiteState, &cluster)
		if cancel(); err == nil {
			l.node.PeerSite.Leader.AddAddresses(state.Masters)
			l.recordAttachment(state.Attachment)
		} else if ctx.Err() == nil && l.members.GetPeerAttachment() == 0 {
			warnings.Do(func() {
				l.node.Logger.Warn("the leader of the peer site has not answered since the start", "error", err)
			})
		}
		if !wait.Sleep(ctx, pollInterval) {
			return
		}
	}
}

// pollLocalServer lets servers restart while the peer is unreachable. An answer proves that this site has had a running
// process since the peer reported the number, so no correct detach has happened since.
func (l *Link) pollLocalServer(ctx context.Context) {
	servers := l.node.Map.ListServers()
	if len(servers) == 0 {
		return
	}
	server := transport.NewPeer(servers[rand.IntN(len(servers))])
	if peer, err := protocol.GetPeerAttachment.CallWithTimeout(ctx, pollInterval, l.node.Client, server, &l.node.PeerSite.Cluster); err == nil {
		l.recordAttachment(*peer)
	}
}

func (l *Link) recordAttachment(peer clustermap.Attachment) {
	if l.members.RecordPeerAttachment(peer) {
		l.node.Logger.Info("learned the attachment of the peer site", "attachment", peer, "is_attached", peer.IsAttached())
	}
}

func (l *Link) handleGetPeerAttachment(_ context.Context, _ *transport.Call, cluster *clustermap.ClusterID) (*clustermap.Attachment, error) {
	if *cluster != l.node.PeerSite.Cluster {
		return nil, errcode.InvalidArgument.Errorf("its --peer-site-cluster-id is %s, expected %s", l.node.PeerSite.Cluster, *cluster)
	}
	return new(l.members.GetPeerAttachment()), nil
}

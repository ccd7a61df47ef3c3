package sitelink

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// connectionRefreshInterval is well below the time after which the transport closes an unused connection.
	connectionRefreshInterval = 4 * time.Minute
	// connectionGap spreads the TLS handshakes of a pass.
	connectionGap = 100 * time.Millisecond
)

// keepConnectionsOpen saves a delete the round trips of a dial, because a coordinator calls each server of a large peer site only rarely.
func (l *Link) keepConnectionsOpen(ctx context.Context) {
	for delay := pollInterval; wait.Sleep(ctx, delay); {
		switch {
		case !l.members.GetPeerAttachment().IsAttached():
			// The first pass precedes the end of an attach.
			delay = connectionGap
		case l.callPeerServers(ctx):
			delay = connectionRefreshInterval
		default:
			delay = pollInterval
		}
	}
}

// callPeerServers reports whether the peer site has listed its servers.
func (l *Link) callPeerServers(ctx context.Context) bool {
	site := l.node.PeerSite
	listCtx, cancel := context.WithTimeout(ctx, leaderPollTimeout)
	defer cancel()
	listing, err := leaderclient.Call(listCtx, site.Leader, protocol.Lookup, &protocol.LookupRequest{AllServers: true})
	if err != nil {
		return false
	}
	rand.Shuffle(len(listing.Servers), func(i, j int) { listing.Servers[i], listing.Servers[j] = listing.Servers[j], listing.Servers[i] })
	var addresses []string
	for _, server := range listing.Servers {
		addresses = append(addresses, server.Address)
	}
	site.SetServerAddresses(addresses)
	// The reader learns the addresses too.
	_ = l.forwarder.peer.CheckReachability(listCtx)
	for _, server := range listing.Servers {
		go func() {
			// A failure costs only the later dial.
			_, _ = protocol.Lookup.CallWithTimeout(ctx, leaderPollTimeout, site.Transport, transport.NewPeer(server), &protocol.LookupRequest{OmitsAddressBook: true})
		}()
		if !wait.Sleep(ctx, connectionGap) {
			break
		}
	}
	return true
}

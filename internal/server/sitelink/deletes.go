package sitelink

import (
	"context"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peersite"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
)

// forwarder routes deletes to the members of the peer site.
type forwarder struct{ peer *router.Router }

func newForwarder(site *peersite.Site) forwarder {
	return forwarder{router.New(router.Config{Transport: site.Transport, Bootstrap: site.ListBootstrapAddresses})}
}

func (f forwarder) forwardDeletes(ctx context.Context, targets []readbarrier.DeleteTarget) error {
	deletes := make([]protocol.ForwardedDelete, len(targets))
	for index, target := range targets {
		deletes[index] = protocol.ForwardedDelete{ID: target.ID, RecordSize: target.RecordSize, IsAbsent: target.IsAbsent}
	}
	return f.peer.ForwardDeletes(ctx, deletes)
}

// handleForwardDeletes accepts deletes under any attachment, because an earlier tombstone never does harm.
func (l *Link) handleForwardDeletes(ctx context.Context, _ *transport.Call, request *[]protocol.ForwardedDelete) (*protocol.Empty, error) {
	deletes := *request
	if len(deletes) == 0 || len(deletes) > protocol.MaxDeleteBatchSize ||
		slices.ContainsFunc(deletes, func(other protocol.ForwardedDelete) bool { return other.ID.Volume != deletes[0].ID.Volume }) {
		return nil, errcode.InvalidArgument.Errorf("batch has %d IDs, expected 1 to %d of one volume", len(deletes), protocol.MaxDeleteBatchSize)
	}
	targets := make([]readbarrier.DeleteTarget, len(deletes))
	for index, forwarded := range deletes {
		targets[index] = readbarrier.DeleteTarget{ID: forwarded.ID, RecordSize: forwarded.RecordSize, IsAbsent: forwarded.IsAbsent}
	}
	volume := deletes[0].ID.Volume
	return nil, l.node.AttachRoute(volume, l.members.DeleteAtThisSite(ctx, volume, targets...))
}

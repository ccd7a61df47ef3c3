package router

import (
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// forwardTimeout bounds ForwardDeletes. It leaves the caller of a delete the time for a second coordinator, which may have a better link.
const forwardTimeout = 1800 * time.Millisecond

// isPeerSiteFailing reports whether err ends a delete, because more than one coordinator has had the time to reach the peer site.
func (r *deleteRace) isPeerSiteFailing(err error) bool {
	return errors.Is(err, errcode.PeerUnconfirmed) && time.Until(r.Deadline) < deleteRetryWindow-forwardTimeout*5/4
}

// ForwardDeletes returns nil once the cluster of r has acknowledged deletes, which are one batch of a coordinator at its peer site.
func (r *Router) ForwardDeletes(ctx context.Context, deletes []protocol.ForwardedDelete) error {
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	// The batch has a single result, so its first delete stands for all.
	pending := &pendingDelete{id: deletes[0].ID, done: make(chan struct{})}
	r.runDeleteBatch(ctx, &deleteBatch{deletes: []*pendingDelete{pending}, forwarded: deletes})
	return pending.err
}

func (r *deleteRace) sendBatch(ctx context.Context, coordinator transport.Peer, request *protocol.DeleteBatchRequest) (*protocol.DeleteBatchResponse, error) {
	if r.batch.forwarded == nil {
		return protocol.DeleteBatch.CallWithTimeout(ctx, admission.DefaultTimeout, r.config.Transport, coordinator, request)
	}
	_, err := protocol.ForwardDeletes.CallWithTimeout(ctx, admission.DefaultTimeout, r.config.Transport, coordinator, &r.batch.forwarded)
	return &protocol.DeleteBatchResponse{Errors: []*errcode.Error{nil}}, err
}

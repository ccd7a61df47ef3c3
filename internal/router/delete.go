package router

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// defaultDeleteTimeout applies if the context has no deadline.
	defaultDeleteTimeout = 30 * time.Second
	// deleteRetryWindow is the time after which a delete starts no new attempt.
	deleteRetryWindow = 6 * time.Second
)

// Delete returns nil once no later read can return the photo id. Repeating it succeeds. A photo that
// was never stored is errcode.NotFound. After any other error the delete may still take effect.
func (r *Reader) Delete(ctx context.Context, id photoid.ID) error {
	if err := validateID(id); err != nil {
		return err
	}
	ctx, cancel := applyDefaultTimeout(ctx, defaultDeleteTimeout)
	defer cancel()
	isAttempted := map[transport.Peer]bool{}
	isCandidate := func(peer transport.Peer) bool { return !isAttempted[peer] && !r.planner.Peers.IsSilent(peer.Address) }
	retryCount := 0
	var failure error
	for startTime := time.Now(); ctx.Err() == nil && time.Since(startTime) < deleteRetryWindow; {
		// The direct sources come first, because they can check that the photo exists without a request.
		view := r.Routes().GetView(id.Volume)
		members := append(view.AppendSources(nil, id.Key), view.RankCoordinators(id.Key)...)
		if index := slices.IndexFunc(members, isCandidate); index >= 0 {
			if failure = r.deleteOnMember(ctx, id, view, members[index], retryCount); failure == nil || isFinal(failure) {
				return failure
			}
			if isAttempted[members[index]] = true; errors.Is(failure, errcode.Unreachable) {
				retryCount++
				r.watchMembers(view)
			}
			continue
		}
		if err := r.resolver.StartRefresh(id.Volume, view.Placement).Wait(ctx); isFinal(err) {
			return err
		} else if err != nil {
			failure = cmp.Or(failure, err)
			wait.Sleep(ctx, maxRetryInterval)
			clear(isAttempted)
		}
	}
	return describeFailure(ctx, "delete photo "+id.Redacted(), cmp.Or(failure, ctx.Err(), errNoMember))
}

// deleteOnMember waits while member answers probes. A member bounds each step of a delete itself, and
// another one would repeat all of its calls and its wait for the leases.
func (r *Reader) deleteOnMember(ctx context.Context, id photoid.ID, view resolver.View, member transport.Peer, retryCount int) error {
	err := r.callWatched(ctx, []transport.Peer{member}, retryCount, func(ctx context.Context) error {
		_, err := protocol.Delete.Call(ctx, r.config.Transport, member, &protocol.PhotoRequest{ID: id})
		return err
	})
	r.resolver.ApplyCorrection(view.Placement, member, err)
	return err
}

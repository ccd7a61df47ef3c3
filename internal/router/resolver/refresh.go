package resolver

import (
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// sampleSize is the number of answers that a search may always collect. The newest of that many is
	// trusted even if it is older than the entry that it replaces.
	sampleSize = 3
	// Further answers are limited to searchAnswerRate per second. One burst covers the largest cluster.
	searchAnswerRate  = 100
	searchAnswerBurst = 1000
)

// ErrUnknownVolume means that servers answered and none knew the volume. That does not prove that the
// volume does not exist, so its class is errcode.Unavailable.
var ErrUnknownVolume = errcode.Unavailable.Errorf("no server that answered knows the volume")

// ErrFencedVolume means that the volume will never have members again. Its photos were not deleted, so
// its class is errcode.Unavailable.
var ErrFencedVolume = errcode.Unavailable.Errorf("it lost its quorum, and any photo that was saved has a new ID")

// StartRefresh searches for a route of volume that differs from the cached one, which has failed or is
// missing. It joins the search in flight, if there is one. The task succeeds if the cache has changed.
func (r *Resolver) StartRefresh(volume clustermap.VolumeID, failed *clustermap.Placement) *Task {
	return r.refreshes.startOrJoin(volume, func() error { return r.refreshRoute(volume, failed) })
}

func (r *Resolver) refreshRoute(volume clustermap.VolumeID, failed *clustermap.Placement) error {
	view := r.Routes.GetView(volume)
	if view.Placement != nil && view.Placement.IsFenced() {
		return fmt.Errorf("volume %s is %s: %w", volume, view.Placement.State, ErrFencedVolume)
	}
	if view.Placement != nil && (failed == nil || view.Placement.Epoch != failed.Epoch) {
		return nil
	}
	r.follower.missCount.Add(1)
	limiter := r.knownVolumeLimiter
	if failed == nil {
		limiter = r.unknownVolumeLimiter
		if limiter.Tokens() < searchAnswerRate && r.isUnknownToSample(volume) && r.Routes.GetPlacement(volume) == nil {
			return fmt.Errorf("volume %s: %w", volume, ErrUnknownVolume)
		}
	}
	failedMembers := view.ListMembers()
	hasChanged, areMapsPartial := false, true
	query := &search{request: protocol.LookupRequest{Volume: volume, OmitsAddressBook: failed == nil}, acceptsBootstrapRoute: true}
	query.handleAnswer = func(response *protocol.LookupResponse) bool {
		areMapsPartial = areMapsPartial && response.IsMapPartial
		if route := extractRoute(volume, response); route != nil {
			r.Routes.CorrectRoute(view.Placement, route)
		} else if failed != nil {
			r.Routes.MergeEntries(response.Servers)
		}
		current := r.Routes.GetView(volume)
		hasChanged = !slices.Equal(current.ListMembers(), failedMembers) || current.Placement != nil && current.Placement.IsFenced()
		if query.answerCount < sampleSize {
			return hasChanged && (failed == nil || !failed.Epoch.IsAfter(current.Placement.Epoch))
		}
		return hasChanged || !limiter.Allow()
	}
	switch err := r.runSearch(context.Background(), query); {
	case err != nil || hasChanged:
		return err
	case areMapsPartial:
		return errcode.Unavailable.Errorf("volume %s: no server that answered has received the map since its start", volume)
	case query.unansweredCount >= clustermap.QuorumSize:
		// They may be the members of a new volume, behind a partition that is about to end.
		return errcode.Unavailable.Errorf("volume %s: %d servers did not answer a lookup", volume, query.unansweredCount)
	case r.Routes.GetPlacement(volume) == nil:
		return fmt.Errorf("volume %s: %w", volume, ErrUnknownVolume)
	}
	return errcode.Unavailable.Errorf("no server knows other members of volume %s", volume)
}

// FetchRoute returns the newest route of volume that a sample of servers reports now, its members
// preferred. The result holds no cached entry.
func (r *Resolver) FetchRoute(ctx context.Context, volume clustermap.VolumeID) (*clustermap.Route, error) {
	if r.Routes.GetPlacement(volume) == nil {
		if err := r.StartRefresh(volume, nil).Wait(ctx); err != nil {
			return nil, err
		}
	}
	reported := clustermap.NewMap()
	query := &search{request: protocol.LookupRequest{Volume: volume}, preferred: r.Routes.GetView(volume).ListMembers()}
	query.handleAnswer = func(response *protocol.LookupResponse) bool {
		if route := extractRoute(volume, response); route != nil {
			reported.MergeRoute(route)
		}
		// Any 5 of the 14 members include one of the 10 that hold the last established epoch.
		return query.answerCount > clustermap.ParityShardCount && (reported.GetPlacement(volume) != nil || !r.knownVolumeLimiter.Allow())
	}
	if err := r.runSearch(ctx, query); err != nil {
		return nil, err
	}
	route := reported.GetRoute(volume)
	if route == nil {
		return nil, fmt.Errorf("volume %s: %w", volume, ErrUnknownVolume)
	}
	r.Routes.MergeEntries(route.Servers, route.Placement)
	return route, nil
}

func extractRoute(volume clustermap.VolumeID, response *protocol.LookupResponse) *clustermap.Route {
	for _, placement := range response.Placements {
		if placement != nil && placement.Volume == volume {
			return &clustermap.Route{Placement: placement, Servers: response.Servers}
		}
	}
	return nil
}

package resolver

import (
	"context"
	"fmt"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// sampleSize is the number of answers whose newest is trusted, even if it is older than the entry that it replaces.
const sampleSize = 3

// ErrUnknownVolume means that servers answered and none knew the volume. That does not prove that the
// volume does not exist, so its class is errcode.Unavailable.
var ErrUnknownVolume = errcode.Unavailable.Errorf("no server that answered knows the volume")

// ErrFencedVolume means that the volume is retired. Its photos were not deleted, so
// its class is errcode.Unavailable.
var ErrFencedVolume = errcode.Unavailable.Errorf("it lost its quorum, and an operator has given it up")

// StartRefresh searches for a route of volume that differs from the cached one, which has failed or is
// missing. It joins the search in flight, if there is one. The task succeeds if the cache has changed.
func (r *Resolver) StartRefresh(volume clustermap.VolumeID, failed *clustermap.Placement) *Task {
	return r.refreshes.startOrJoin(volume, func() error { return r.refreshRoute(volume, failed) })
}

func (r *Resolver) refreshRoute(volume clustermap.VolumeID, failed *clustermap.Placement) error {
	view := r.Routes.GetView(volume)
	if view.Placement != nil && view.Placement.State == clustermap.Retired {
		// A salvage or the peer site may have reopened it since it was cached. A server's map shows that by itself.
		r.follower.missCount.Add(1)
		if r.config.Map == nil && (failed == nil || failed.Epoch == view.Placement.Epoch) {
			if _, err := r.FetchRoute(context.Background(), volume); err == nil && !r.Routes.GetPlacement(volume).IsFenced() {
				return nil
			}
		}
		return fmt.Errorf("volume %s is %s: %w", volume, view.Placement.State, ErrFencedVolume)
	}
	if view.Placement != nil && (failed == nil || view.Placement.Epoch != failed.Epoch) {
		return nil
	}
	r.follower.missCount.Add(1)
	query := &routeQuery{routes: r.Routes, volume: volume, failed: failed, cached: view.Placement, members: view.ListMembers(), result: make(chan error, 1)}
	if failed != nil {
		return r.runInBatch(&r.failedRoutes, query)
	}
	// A reader without the whole map misses ordinary volumes. Any server knows those, so they wait for no unknown volume.
	if r.config.Map == nil && r.follower.cursor.Load() == nil {
		if err := r.runFirstSearch(query); err == nil || !query.wasAnswered {
			return err
		}
	}
	return r.runInBatch(&r.unknownVolumes, query)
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
		return query.answerCount.Load() > clustermap.ParityShardCount && reported.GetPlacement(volume) != nil
	}
	if err := r.runSearch(ctx, query, r.Routes); err != nil {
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

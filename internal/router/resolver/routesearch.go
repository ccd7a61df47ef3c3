package resolver

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// maxSearchedCacheCount bounds the caches whose servers one search lists. The clones of a resolver know mostly the same servers.
const maxSearchedCacheCount = 4

// routeQuery asks for a route of volume that differs from the one in routes.
type routeQuery struct {
	routes *Cache
	volume clustermap.VolumeID
	// failed is nil for an unknown volume. cached and members are what routes held at the start.
	failed, cached *clustermap.Placement
	members        []transport.Peer
	// result receives one value per search: nil if routes has changed.
	result chan error
	// wasAnswered is valid after an error in result. It is set if any server has answered that search.
	wasAnswered bool
}

func (q *routeQuery) hasRouteChanged() bool {
	current := q.routes.GetView(q.volume)
	return !slices.Equal(current.ListMembers(), q.members) || current.Placement != nil && current.Placement.State == clustermap.Retired
}

// routeSearch is one search for queries that either all have a failed route, or all have none.
type routeSearch struct {
	search
	pending []*routeQuery
	// resolved is closed once every query has succeeded, and ended once every query has its result.
	resolved, ended chan struct{}
	// hasMap is set once a node that has received the map has answered.
	hasMap, isMapComplete bool
}

// startRouteSearch takes ownership of queries. Unless isBatch is set, the search ends at its first answer.
func (s *sharedState) startRouteSearch(queries []*routeQuery, isBatch bool) *routeSearch {
	volumes, caches := make([]clustermap.VolumeID, len(queries)), map[*Cache]bool{}
	for index, query := range queries {
		if volumes[index] = query.volume; len(caches) < maxSearchedCacheCount {
			caches[query.routes] = true
		}
	}
	slices.Sort(volumes)
	started, areUnknown := &routeSearch{pending: queries, resolved: make(chan struct{}), ended: make(chan struct{})}, queries[0].failed == nil
	started.request = protocol.LookupRequest{Volume: volumes[0], OtherVolumes: slices.Compact(volumes)[1:], OmitsAddressBook: areUnknown}
	started.acceptsBootstrapRoute = true
	started.handleAnswer = func(response *protocol.LookupResponse) bool { return started.applyAnswer(response) || !isBatch }
	if isBatch {
		// The queue bounds the rate of batches. With an empty budget, one would ask the servers one at a time.
		started.planner = &attempt.Planner{Peers: s.config.Planner.Peers}
	}
	// Only the members of a new volume may know it, so all servers must answer unless the leader does.
	if areUnknown && s.config.Map != nil {
		if masters := s.config.Bootstrap(); len(masters) > 0 && !s.config.Planner.Peers.IsUnresponsive(masters[0]) {
			started.preferred = []transport.Peer{{Address: masters[0]}}
		}
	}
	go func() {
		defer close(started.ended)
		err := s.runSearch(context.Background(), &started.search, slices.Collect(maps.Keys(caches))...)
		if len(started.pending) == 0 {
			close(started.resolved)
		}
		for _, query := range started.pending {
			query.wasAnswered = started.answerCount.Load() > 0
			query.result <- started.getResult(query, err)
		}
	}()
	return started
}

// applyAnswer corrects the caches, and ends the queries that need no further answer.
func (s *routeSearch) applyAnswer(response *protocol.LookupResponse) (isDone bool) {
	s.hasMap, s.isMapComplete = s.hasMap || !response.IsMapPartial, response.IsMapComplete
	reported := clustermap.NewMap()
	reported.MergeServers(response.Servers...)
	for _, placement := range response.Placements {
		reported.MergeRoute(&clustermap.Route{Placement: placement})
	}
	s.pending = slices.DeleteFunc(s.pending, func(query *routeQuery) bool {
		if route := reported.GetRoute(query.volume); route != nil {
			query.routes.CorrectRoute(query.cached, route)
		} else if query.failed != nil {
			query.routes.MergeEntries(response.Servers)
		} else {
			return false
		}
		isResolved := query.hasRouteChanged() &&
			(query.failed == nil || s.answerCount.Load() >= sampleSize || !query.failed.Epoch.IsAfter(query.routes.GetPlacement(query.volume).Epoch))
		if isResolved {
			query.result <- nil
		}
		return isResolved
	})
	return len(s.pending) == 0 || s.isMapComplete
}

// getResult returns the result of a query that no answer has ended.
func (s *routeSearch) getResult(query *routeQuery, searchErr error) error {
	switch {
	case searchErr != nil || query.hasRouteChanged():
		return searchErr
	case !s.hasMap && !s.isMapComplete:
		return errcode.Unavailable.Errorf("volume %s: no server that answered has received the map since its start", query.volume)
	case s.unansweredCount >= clustermap.QuorumSize && !s.isMapComplete:
		// They may be the members of a new volume, behind a partition that is about to end.
		return errcode.Unavailable.Errorf("volume %s: %d servers did not answer a lookup", query.volume, s.unansweredCount)
	case query.routes.GetPlacement(query.volume) == nil:
		return fmt.Errorf("volume %s: %w", query.volume, ErrUnknownVolume)
	}
	return errcode.Unavailable.Errorf("no server knows other members of volume %s", query.volume)
}

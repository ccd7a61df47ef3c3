// Package resolver keeps a reader's route cache fresh: it applies the corrections in error replies,
// searches the servers for routes, and follows the whole map once that is cheaper.
package resolver

import (
	"errors"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// Config configures a Resolver.
type Config struct {
	Transport *transport.Client
	Planner   *attempt.Planner
	// Bootstrap returns the addresses, of masters or servers, to ask when the known servers do not answer.
	// In a server, the first is the presumed leader.
	Bootstrap func() []string
	// Map is the map of the server that the resolver runs in, or nil in a client.
	Map *clustermap.Map
}

// Resolver owns one route cache. It is safe for concurrent use, and has no goroutine while idle.
type Resolver struct {
	*sharedState
	// Routes is the cache that the resolver fills.
	Routes *Cache

	refreshes taskGroup[clustermap.VolumeID]
	follower  mapFollower
	writable  atomic.Pointer[writablePool]
}

// sharedState is common to a resolver and its clones.
type sharedState struct {
	config   Config
	counters counters
	// Unknown volumes have their own queue, so that invented IDs cannot delay the recovery of failed routes.
	unknownVolumes, failedRoutes queryQueue
	firstSearches                firstSearchQueue
	// fetchSlots has an element for each running fetch of the map.
	fetchSlots chan struct{}

	bootstraps         taskGroup[struct{}]
	repeatedBootstraps taskGroup[int64]
	seeds              atomic.Pointer[seedList]
	identified         atomic.Pointer[identification]
}

// New returns a resolver with an empty cache.
func New(config Config) *Resolver {
	shared := &sharedState{config: config, fetchSlots: make(chan struct{}, maxFetchCount)}
	shared.identified.Store(new(identification))
	return shared.Clone()
}

// Clone returns a resolver with an empty cache. It shares the counters, the searches for routes and the
// result of the bootstrap.
func (s *sharedState) Clone() *Resolver {
	return &Resolver{sharedState: s, Routes: NewCache(s.config.Map, s.config.Planner.Peers.IsUnresponsive)}
}

// ApplyCorrection updates the cache from the error of a call to peer, which was chosen from placement.
// It returns the route that err carries, or nil.
func (r *Resolver) ApplyCorrection(placement *clustermap.Placement, peer transport.Peer, err error) *clustermap.Route {
	reply, found := errors.AsType[*errcode.Error](err)
	if !found {
		return nil
	}
	if reply.Code == errcode.WrongServer {
		r.Routes.DisproveAddress(peer)
	}
	route := reply.Route
	if route == nil || route.Placement == nil {
		return nil
	}
	r.counters.addMapBytes(route)
	if reply.Code == errcode.Moved {
		r.counters.redirectCount.Add(1)
		r.follower.missCount.Add(1)
		r.Routes.CorrectRoute(placement, route)
	} else {
		r.Routes.MergeEntries(route.Servers, route.Placement)
	}
	return route
}

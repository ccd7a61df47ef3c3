package resolver

import (
	"maps"
	"slices"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// Cache is safe for concurrent use.
type Cache struct {
	// base, if not nil, supplies each entry that the cache lacks or has in an older version.
	base           *clustermap.Map
	isUnresponsive func(address string) bool

	mutex      sync.RWMutex
	placements map[clustermap.VolumeID]*clustermap.Placement
	servers    map[clustermap.ServerID]clustermap.Server
}

// NewCache returns an empty cache over base, which may be nil and is never written. An address for which
// isUnresponsive returns true counts as disproved.
func NewCache(base *clustermap.Map, isUnresponsive func(address string) bool) *Cache {
	return &Cache{
		base:           base,
		isUnresponsive: isUnresponsive,
		placements:     map[clustermap.VolumeID]*clustermap.Placement{},
		servers:        map[clustermap.ServerID]clustermap.Server{},
	}
}

// GetPlacement returns the placement of volume, or nil.
func (c *Cache) GetPlacement(volume clustermap.VolumeID) *clustermap.Placement {
	c.mutex.RLock()
	cached := c.placements[volume]
	c.mutex.RUnlock()
	if c.base == nil {
		return cached
	}
	return selectNewer(c.base.GetPlacement(volume), cached)
}

// selectNewer returns current unless candidate is newer. Either may be nil.
func selectNewer(current, candidate *clustermap.Placement) *clustermap.Placement {
	if current == nil || candidate != nil && candidate.Epoch.IsAfter(current.Epoch) {
		return candidate
	}
	return current
}

// GetPeer returns the destination of calls to id. Its address is empty if id is unknown.
func (c *Cache) GetPeer(id clustermap.ServerID) transport.Peer {
	c.mutex.RLock()
	server := c.servers[id]
	c.mutex.RUnlock()
	if c.base != nil {
		if committed, found := c.base.GetServer(id); found && committed.Version >= server.Version {
			server = committed
		}
	}
	return transport.Peer{ID: id, Address: server.Address}
}

// ListServers returns every known address book entry. An ID may occur with two addresses.
func (c *Cache) ListServers() []clustermap.Server {
	var servers []clustermap.Server
	if c.base != nil {
		servers = c.base.ListServers()
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.AppendSeq(slices.Grow(servers, len(c.servers)), maps.Values(c.servers))
}

// MergeEntries stores the entries that are newer than the cached ones or replace a disproved address.
func (c *Cache) MergeEntries(servers []clustermap.Server, placements ...*clustermap.Placement) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.mergeEntries(servers, placements...)
}

// CorrectRoute merges route. If the cache still holds disproved, the placement of route replaces it
// whatever its epoch. The comparison is by pointer, so a late reply cannot undo a newer correction.
func (c *Cache) CorrectRoute(disproved *clustermap.Placement, route *clustermap.Route) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if volume := route.Placement.Volume; c.placements[volume] == disproved {
		delete(c.placements, volume)
	}
	c.mergeEntries(route.Servers, route.Placement)
}

// DisproveAddress records that another server listens on the address of peer, so that any other
// report of its address is accepted.
func (c *Cache) DisproveAddress(peer transport.Peer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if server, found := c.servers[peer.ID]; found && server.Address == peer.Address {
		server.Version = 0
		c.servers[peer.ID] = server
	}
}

// OverwriteRoute stores every entry of route unconditionally. Fault tests inject wrong routes with it.
func (c *Cache) OverwriteRoute(route *clustermap.Route) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.placements[route.Placement.Volume] = route.Placement
	for _, server := range route.Servers {
		c.servers[server.ID] = server
	}
}

func (c *Cache) mergeEntries(servers []clustermap.Server, placements ...*clustermap.Placement) {
	for _, server := range servers {
		cached := c.servers[server.ID]
		if server.Version >= cached.Version || server.Address != cached.Address && c.isUnresponsive(cached.Address) {
			c.servers[server.ID] = server
		}
	}
	for _, placement := range placements {
		if placement != nil {
			c.placements[placement.Volume] = selectNewer(c.placements[placement.Volume], placement)
		}
	}
}

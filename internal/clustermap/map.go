package clustermap

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// Map holds the newest known placement of each volume and the address book. Entries only advance,
// so it must be fed from committed placements alone. It is safe for concurrent use.
type Map struct {
	// IsOutOfSpace is the leader's last word that no volume takes uploads for lack of space. No delta carries it.
	IsOutOfSpace atomic.Bool

	// addressDigest is ComputeAddressDigest of servers, and is written with mutex held.
	addressDigest atomic.Uint64

	mutex      sync.RWMutex
	placements map[VolumeID]*Placement
	writable   map[VolumeID]*Placement
	servers    map[ServerID]Server
	changes    changeLog
}

// NewMap returns an empty map.
func NewMap() *Map {
	return &Map{
		placements: map[VolumeID]*Placement{},
		writable:   map[VolumeID]*Placement{},
		servers:    map[ServerID]Server{},
		changes:    changeLog{advanced: make(chan struct{})},
	}
}

// GetPlacement returns the placement of volume, or nil.
func (m *Map) GetPlacement(volume VolumeID) *Placement {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.placements[volume]
}

// GetServer returns the address book entry of id.
func (m *Map) GetServer(id ServerID) (server Server, found bool) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	server, found = m.servers[id]
	return server, found
}

// CheckBoot fails if the address book has a later boot of server id than the one with version.
func (m *Map) CheckBoot(id ServerID, version uint64) error {
	if known, _ := m.GetServer(id); known.Version > version {
		return fmt.Errorf("the process of server %s is superseded by a later start on %s", id, known.Address)
	}
	return nil
}

// ListServers returns the address book in no particular order.
func (m *Map) ListServers() []Server {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.AppendSeq(make([]Server, 0, len(m.servers)), maps.Values(m.servers))
}

// GetAddressDigest returns ComputeAddressDigest of the address book. It takes no lock.
func (m *Map) GetAddressDigest() uint64 { return m.addressDigest.Load() }

// ComputeAddressDigest covers the IDs and versions of servers, in any order. The IDs are random, so no hash is needed.
func ComputeAddressDigest(servers ...Server) (digest uint64) {
	for _, server := range servers {
		digest += (uint64(server.ID) | 1) * server.Version
	}
	return digest
}

// ListWritable returns the placements that take uploads, in no particular order.
func (m *Map) ListWritable() []*Placement {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return slices.Collect(maps.Values(m.writable))
}

// GetRoute returns the route of volume, or nil.
func (m *Map) GetRoute(volume VolumeID) *Route {
	placement := m.GetPlacement(volume)
	if placement == nil {
		return nil
	}
	return m.BuildRoute(placement)
}

// BuildRoute returns placement with the address book entries of the servers that it names.
func (m *Map) BuildRoute(placement *Placement) *Route {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	route := &Route{Placement: placement, Servers: make([]Server, 0, ShardCount+1)}
	addServer := func(id ServerID) {
		if server, found := m.servers[id]; found {
			route.Servers = append(route.Servers, server)
		}
	}
	for _, id := range placement.Holders() {
		addServer(id)
	}
	for _, id := range placement.Replicas {
		if !placement.HasMember(id) {
			addServer(id)
		}
	}
	return route
}

// MergeRoute stores the entries of route that are newer than the map's. The cursor does not move.
func (m *Map) MergeRoute(route *Route) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.mergeServers(route.Servers)
	m.mergePlacement(route.Placement)
}

// MergeServers stores the entries that are newer than the map's. The cursor does not move.
func (m *Map) MergeServers(servers ...Server) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.mergeServers(servers)
}

func (m *Map) mergeServers(servers []Server) {
	for _, server := range servers {
		if current, found := m.servers[server.ID]; !found || server.Version > current.Version {
			m.servers[server.ID] = server
			m.addressDigest.Add(ComputeAddressDigest(server) - ComputeAddressDigest(current))
		}
	}
}

func (m *Map) mergePlacement(placement *Placement) {
	if placement == nil {
		return
	}
	if current := m.placements[placement.Volume]; current != nil && !placement.Epoch.IsAfter(current.Epoch) {
		return
	}
	m.placements[placement.Volume] = placement
	if placement.State == Writable && placement.Origin == 0 {
		m.writable[placement.Volume] = placement
	} else {
		delete(m.writable, placement.Volume)
	}
}

// CountVolumes returns the number of known volumes.
func (m *Map) CountVolumes() int {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return len(m.placements)
}

// CountServers returns the number of address book entries.
func (m *Map) CountServers() int {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return len(m.servers)
}

package protocol

import (
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// MapMethod requests the map changes after a cursor. They are the body of the reply; see package maptransfer.
type MapMethod = transport.Method[clustermap.Cursor, Empty]

var (
	// Lookup is answered from the local map by servers and by every master. A master counts it in
	// bellstore_master_lookups_total.
	Lookup = transport.Method[LookupRequest, LookupResponse]{ID: 10, Name: "Lookup", Scope: auth.ScopeRead, IsLatencySampled: true, IsMultiplexed: true}
	// GetMap returns a server's map changes after a cursor, without waiting.
	GetMap = MapMethod{ID: 11, Name: "GetMap", Scope: auth.ScopeRead}
	// WatchMap is the map stream: a master that follows a leader, or is one, replies when it has changes
	// after the cursor, or with an empty delta after WatchMapTimeout.
	WatchMap = MapMethod{ID: 12, Name: "WatchMap", Scope: auth.ScopeNode}
	// ExchangeAddresses merges address book entries between a server and another node.
	ExchangeAddresses = transport.Method[AddressExchange, AddressExchange]{ID: 13, Name: "ExchangeAddresses", Scope: auth.ScopeNode, SkipsFailureMark: true, IsMultiplexed: true}
)

// WatchMapTimeout is the longest time that a master holds a WatchMap request.
const WatchMapTimeout = 5 * time.Second

// MaxLookupVolumeCount bounds the volumes of one LookupRequest.
const MaxLookupVolumeCount = 2048

// LookupRequest selects map entries.
type LookupRequest struct {
	// Volume, if nonzero, selects the placement of that volume.
	Volume clustermap.VolumeID `cbor:"1,keyasint,omitempty"`
	// Writable selects the placements of the writable volumes.
	Writable bool `cbor:"2,keyasint,omitempty"`
	// AllServers selects the whole address book, also if Volume is known.
	AllServers bool `cbor:"3,keyasint,omitempty"`
	// OmitsAddressBook selects no entry for an unknown volume, so that an invented ID costs the same in any cluster.
	OmitsAddressBook bool `cbor:"4,keyasint,omitempty"`
	// OtherVolumes selects further placements.
	OtherVolumes []clustermap.VolumeID `cbor:"5,keyasint,omitempty"`
	// RemovedServers selects the removed IDs that a server knows.
	RemovedServers bool `cbor:"20,keyasint,omitempty"`
}

// LookupResponse holds the selected placements that the node knows. Servers holds the entries that
// the placements name if the request named only known volumes, and otherwise the whole address book.
type LookupResponse struct {
	Placements []*clustermap.Placement `cbor:"1,keyasint,omitempty"`
	Servers    []clustermap.Server     `cbor:"2,keyasint,omitempty"`
	// IsMapPartial is set if the node lacks a volume, and has received no map with volumes since its start.
	IsMapPartial bool `cbor:"3,keyasint,omitempty"`
	// Cluster is that of the node, or zero if it has joined none.
	Cluster clustermap.ClusterID `cbor:"4,keyasint,omitempty"`
	// IsMapComplete is set, for a request with OmitsAddressBook, by a leader that knows every volume.
	IsMapComplete bool `cbor:"5,keyasint,omitempty"`
	// IsOutOfSpace is that of the map, if the request selected the writable volumes.
	IsOutOfSpace   bool                  `cbor:"10,keyasint,omitempty"`
	RemovedServers []clustermap.ServerID `cbor:"20,keyasint,omitempty"`
}

// CheckLimits is called by the transport.
func (r *LookupRequest) CheckLimits() error {
	if count := 1 + len(r.OtherVolumes); count > MaxLookupVolumeCount {
		return errcode.TooLarge.Errorf("the lookup names %d volumes, expected at most %d", count, MaxLookupVolumeCount)
	}
	return nil
}

// Select answers r from clusterMap.
func (r *LookupRequest) Select(clusterMap *clustermap.Map) *LookupResponse {
	if r.Writable {
		return &LookupResponse{Placements: clusterMap.ListWritable(), Servers: clusterMap.ListServers(), IsOutOfSpace: clusterMap.IsOutOfSpace.Load()}
	}
	response, volumes := new(LookupResponse), append([]clustermap.VolumeID{r.Volume}, r.OtherVolumes...)
	slices.Sort(volumes)
	volumes = slices.Compact(volumes)
	servers := map[clustermap.ServerID]clustermap.Server{}
	for _, volume := range volumes {
		if route := clusterMap.GetRoute(volume); route != nil {
			response.Placements = append(response.Placements, route.Placement)
			for _, server := range route.Servers {
				servers[server.ID] = server
			}
		}
	}
	lacksVolume := len(response.Placements) < len(volumes)
	response.IsMapPartial = lacksVolume && (clusterMap.Cursor() == clustermap.Cursor{} || clusterMap.CountVolumes() == 0)
	if response.Servers = slices.Collect(maps.Values(servers)); r.AllServers || lacksVolume && !r.OmitsAddressBook {
		response.Servers = clusterMap.ListServers()
	}
	return response
}

// AddressExchange carries address book entries. The reply holds the whole address book if the
// request's Digest differs from the receiver's.
type AddressExchange struct {
	Digest  uint64              `cbor:"2,keyasint,omitempty"`
	Servers []clustermap.Server `cbor:"3,keyasint,omitempty"`
	// MasterSet, in a message of a server, is the newest that it knows.
	MasterSet MasterSet `cbor:"5,keyasint,omitzero"`
}

package router

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
)

// Placement describes where a photo is stored. Its JSON form is part of the public interface.
type Placement struct {
	// Volume is the hexadecimal ID of the photo's volume.
	Volume string `json:"volume"`
	// State is "writable", "sealing" or "sealed".
	State string `json:"state"`
	// ShardIndex is the data shard that holds the photo once the volume is sealed.
	ShardIndex int `json:"shard_index"`
	// Members has one element per shard, in shard order.
	Members []Member `json:"members"`
	// Replicas lists the addresses of the servers that hold the volume's log, the primary first.
	Replicas []string `json:"replicas"`
}

// Member is the server that holds one shard of a volume.
type Member struct {
	ShardIndex int `json:"shard_index"`
	// Server is the hexadecimal ID of the server.
	Server  string `json:"server"`
	Address string `json:"address"`
}

// Locate returns the placement that the servers report now for the volume of id. It does not check
// that the photo exists.
func (r *Router) Locate(ctx context.Context, id photoid.ID) (*Placement, error) {
	if err := validateID(id); err != nil {
		return nil, err
	}
	route, err := r.resolver.FetchRoute(ctx, id.Volume)
	if err != nil {
		return nil, describeFailure(ctx, "locate photo "+id.Redacted(), err)
	}
	return BuildPlacement(id, route), nil
}

// BuildPlacement returns the placement of the photo id, whose volume has the given route.
func BuildPlacement(id photoid.ID, route *clustermap.Route) *Placement {
	addresses := resolver.NewView(route).Addresses
	placement := &Placement{
		Volume:     id.Volume.String(),
		State:      route.Placement.State.String(),
		ShardIndex: id.Key.ShardIndex(),
		Replicas:   []string{},
	}
	for shardIndex, server := range route.Placement.Members {
		placement.Members = append(placement.Members, Member{shardIndex, server.String(), addresses.GetPeer(server).Address})
	}
	for _, server := range route.Placement.Replicas {
		placement.Replicas = append(placement.Replicas, addresses.GetPeer(server).Address)
	}
	return placement
}

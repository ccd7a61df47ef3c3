package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// OfferShards tells a member of the sender's shards of volumes in which the sender has no slot.
var OfferShards = transport.Method[OfferShardsRequest, Empty]{ID: 27, Name: "OfferShards", Scope: auth.ScopeNode, IsMultiplexed: true}

// OfferShardsRequest replaces the earlier offers of Sender.
type OfferShardsRequest struct {
	Sender clustermap.Server `cbor:"1,keyasint"`
	Offers []ShardOffer      `cbor:"2,keyasint,omitempty"`
}

// ShardOffer names an intact shard.
type ShardOffer struct {
	Volume     clustermap.VolumeID   `cbor:"1,keyasint"`
	Generation clustermap.Generation `cbor:"2,keyasint"`
	ShardIndex int                   `cbor:"3,keyasint"`
}

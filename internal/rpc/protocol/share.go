package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// ReadShare replies with one of 10 shares of a needle record as its body. Their XOR is the record if all come from members of
// one epoch. Any fewer are pseudorandom, so they reveal neither that photo nor those in the other shards. A tombstone is errcode.NotFound.
var ReadShare = transport.Method[ReadShareRequest, Empty]{ID: 8, Name: "ReadShare", Scope: auth.ScopeRead}

// ReadShareRequest asks the holder of the shard ShardIndexes[Position].
type ReadShareRequest struct {
	ID photoid.ID `cbor:"1,keyasint"`
	// ShardIndexes is in ascending order.
	ShardIndexes [clustermap.DataShardCount]int `cbor:"2,keyasint"`
	Position     int                            `cbor:"3,keyasint"`
}

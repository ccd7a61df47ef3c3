package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/auth"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/transport"
)

// ReadRange replies with exactly the requested bytes of a shard as its body, for a reconstruction.
// A tombstone is errcode.NotFound. A server that lacks the shard replies errcode.Moved with its route.
var ReadRange = transport.Method[ReadRangeRequest, ReadRangeResponse]{ID: 20, Name: "ReadRange", Scope: auth.ScopeShards}

// ReadRangeRequest asks one source for the range of a needle.
type ReadRangeRequest struct {
	// ID is the needle that is being reconstructed. A tombstone for it vetoes the reconstruction.
	ID         photoid.ID     `cbor:"1,keyasint"`
	ShardIndex int            `cbor:"2,keyasint"`
	Location   NeedleLocation `cbor:"3,keyasint"`
	// Verify makes the source check its block checksums first. On a mismatch it replies errcode.Corrupt
	// and requests repair. The caller sets it after a decoded photo has failed verification.
	Verify bool `cbor:"4,keyasint,omitempty"`
}

// ReadRangeResponse precedes the bytes of a range.
type ReadRangeResponse struct {
	// MemberEpoch is the source's committed epoch if the source holds the slot of the shard under it and
	// its journal is intact. Otherwise it is zero, and only a lease holder may use the bytes.
	MemberEpoch clustermap.Epoch `cbor:"1,keyasint"`
}

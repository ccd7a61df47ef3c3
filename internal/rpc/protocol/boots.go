package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// ConfirmBoots asks a member of a volume which boots of its replicas are current.
var ConfirmBoots = transport.Method[BootRequest, BootResponse]{ID: 14, Name: "ConfirmBoots", Scope: auth.ScopeNode, IsMultiplexed: true}

// BootRequest names the replicas of a volume.
type BootRequest struct {
	Replicas []clustermap.ServerID `cbor:"1,keyasint"`
	// Claim is the sender's entry, if it is a replica. The receiver persists it, or a later one, before it replies.
	Claim *clustermap.Server `cbor:"2,keyasint,omitempty"`
}

// BootResponse holds the responder's address book entries of the replicas.
type BootResponse struct {
	Replicas []clustermap.Server `cbor:"1,keyasint,omitempty"`
}

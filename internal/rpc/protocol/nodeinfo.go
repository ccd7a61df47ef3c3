package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/buildinfo"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// NodeInfo shows how far an upgrade or a key rotation has come. It is empty for a node that has not reported to the current leader.
type NodeInfo struct {
	ProgramVersion string `json:"version,omitempty"`
	// SigningKeyID is empty without a cluster key.
	SigningKeyID string `json:"signing_key_id,omitempty"`
	// CanImport is set if the node keeps and obeys the fields that a restore adds to a placement.
	CanImport bool `cbor:"can_import,omitempty" json:"-"`
}

// GetNodeInfo describes the node that calls through client.
func GetNodeInfo(client *transport.Client) NodeInfo {
	return NodeInfo{ProgramVersion: buildinfo.GetVersion(), SigningKeyID: client.GetSigningKeyID(), CanImport: true}
}

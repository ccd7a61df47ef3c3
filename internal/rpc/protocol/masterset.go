package protocol

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// GetMasterSet asks a server for the newest MasterSet that it has received.
var GetMasterSet = transport.Method[Empty, MasterSetReport]{ID: 72, Name: "GetMasterSet", Scope: auth.ScopeNode, SkipsFailureMark: true}

// MasterSet is a Raft configuration with a version. A term cannot order two configurations, because
// replaced masters that elect a leader among themselves get the highest one.
type MasterSet struct {
	// Cluster is set only in messages. The versions of two clusters are unrelated.
	Cluster clustermap.ClusterID `cbor:"1,keyasint,omitempty"`
	// Version is zero until a leader has issued the set.
	Version uint64 `cbor:"2,keyasint,omitempty"`
	// Addresses is sorted.
	Addresses []string `cbor:"3,keyasint,omitempty"`
	// FormerAddresses holds the masters of earlier sets that Addresses omits, the most recently replaced one last.
	FormerAddresses []string `cbor:"4,keyasint,omitempty"`
}

// Contains reports whether s has the master on address.
func (s MasterSet) Contains(address string) bool { return slices.Contains(s.Addresses, address) }

// MayBeAbandonedFor reports whether an operator may have given s up for group, although one of its masters answers. A shorter list
// may be a forgotten flag, and a group with a former address and no current one may be replaced masters that have returned.
func (s MasterSet) MayBeAbandonedFor(group []string) bool {
	mayHaveReturned := !slices.ContainsFunc(group, s.Contains) && slices.ContainsFunc(s.FormerAddresses, MasterSet{Addresses: group}.Contains)
	return !mayHaveReturned && len(group) >= len(s.Addresses)
}

// MasterSetReport is what a server knows of the masters.
type MasterSetReport struct {
	MasterSet MasterSet `cbor:"1,keyasint"`
	// HasLeader is set while a leader of MasterSet answers the server's heartbeats.
	HasLeader bool `cbor:"2,keyasint,omitempty"`
}

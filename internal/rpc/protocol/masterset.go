package protocol

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// ExchangeMasterSet offers a set to a server, and returns the newest one that the node knows.
var ExchangeMasterSet = transport.Method[MasterSet, MasterSetReport]{ID: 72, Name: "ExchangeMasterSet", Scope: auth.ScopeNode, SkipsFailureMark: true}

// LeaderReportDuration is the time after a response of a leader for which a server sets MasterSetReport.HasLeader.
const LeaderReportDuration = 2 * HeartbeatInterval

// maxLineageLength bounds the changes of a configuration through Raft, each of which raises the version by 1. A larger
// difference of two versions shows a new lineage, which only "master init" and "master recover" start.
const maxLineageLength = 1 << 20

// MasterSet is a Raft configuration with a version. A term cannot order two configurations, because
// replaced masters that elect a leader among themselves get the highest one.
type MasterSet struct {
	// Cluster is set only in messages. The versions of two clusters are unrelated.
	Cluster clustermap.ClusterID `cbor:"1,keyasint,omitempty"`
	// Version is zero until a leader has issued the set.
	Version uint64 `cbor:"2,keyasint,omitempty"`
	// Addresses is sorted.
	Addresses []string `cbor:"3,keyasint,omitempty"`
}

// Contains reports whether s has the master on address.
func (s MasterSet) Contains(address string) bool { return slices.Contains(s.Addresses, address) }

// IsNewerThan is a total order, so that all nodes prefer the same one of two groups that started from copies of one directory.
func (s MasterSet) IsNewerThan(other MasterSet) bool {
	return s.Version > other.Version || s.Version == other.Version && s.Version != 0 && slices.Compare(s.Addresses, other.Addresses) > 0
}

// StartsAfter reports whether s descends from a recovery that was declared after other.
func (s MasterSet) StartsAfter(other MasterSet) bool {
	return s.Version > other.Version && s.Version-other.Version > maxLineageLength
}

// GetNextLineageVersion returns a version that starts after version, and after every change that may follow it in its lineage.
func GetNextLineageVersion(version uint64) uint64 { return version + 2*maxLineageLength }

// MasterSetReport is what a node knows of the masters.
type MasterSetReport struct {
	MasterSet MasterSet `cbor:"1,keyasint"`
	// HasLeader is set while a leader of MasterSet answers the server's heartbeats, or leads the master.
	HasLeader bool `cbor:"2,keyasint,omitempty"`
}

package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// The methods between masters, beside Raft's own.
var (
	// GetMasterState tells a starting master whether a leader exists to catch up from.
	GetMasterState = transport.Method[Empty, MasterState]{ID: 70, Name: "GetMasterState", Scope: auth.ScopeNode}
	// JoinMasters asks the leader to add the sender to the Raft configuration.
	JoinMasters = transport.Method[JoinMastersRequest, Empty]{ID: 71, Name: "JoinMasters", Scope: auth.ScopeNode}
)

// MasterState is a master's part in the consensus.
type MasterState struct {
	// Address is the master's own name in the Raft configuration.
	Address   string
	Cluster   clustermap.ClusterID
	IsLeader  bool
	HasLeader bool
	// IsCaughtUp is set if the master's log is known not to be an old copy.
	IsCaughtUp bool
	// LastIndex is zero for an empty log.
	LastIndex uint64
	// Term is the current Raft term.
	Term uint64
	// Masters is the Raft configuration.
	Masters []string
	Info    NodeInfo
	// Peers is the sorted configuration that the master was started with.
	Peers []string
	// MasterSet is the last set in which the master was caught up.
	MasterSet MasterSet
	// IsExcluded is set if the master is replaced, or has not checked that yet.
	IsExcluded bool
	// SnapshotIndex and SnapshotTerm describe the last entry of the stored snapshot.
	SnapshotIndex, SnapshotTerm uint64
}

// MasterRole is the state of a master as the leader sees it.
type MasterRole string

// A master is down if it has not answered the leader lately, or belongs to another cluster.
const (
	RoleLeader     MasterRole = "leader"
	RoleFollower   MasterRole = "follower"
	RoleCatchingUp MasterRole = "catching_up"
	RoleDown       MasterRole = "down"
)

// MasterStatus describes one master of the Raft configuration.
type MasterStatus struct {
	Address    string     `json:"address"`
	Role       MasterRole `json:"state"`
	DownReason string     `json:"down_reason,omitempty"`
	NodeInfo
}

// JoinMastersRequest adds a master.
type JoinMastersRequest struct {
	Address string
	// Peers is the configuration that the sender was started with. It replaces unreachable masters outside it.
	Peers []string
}

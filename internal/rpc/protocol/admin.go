package protocol

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// The operator methods of the leader. Other masters, and servers, reply errcode.NotLeader.
var (
	// GetStatus summarizes the cluster.
	GetStatus = transport.Method[StatusRequest, ClusterStatus]{ID: 60, Name: "GetStatus", Scope: auth.ScopeAdmin}
	// StartOperation commits an operation. Repeating it with the same ID starts nothing new.
	StartOperation = transport.Method[Operation, OperationStatus]{ID: 61, Name: "StartOperation", Scope: auth.ScopeAdmin}
	// WaitForOperation replies when the operation with the given ID ends, or with its progress after JobPollTimeout.
	WaitForOperation = transport.Method[uint64, OperationStatus]{ID: 62, Name: "WaitForOperation", Scope: auth.ScopeAdmin}
	// CheckStop tells whether every volume stays readable if the given servers stop now.
	CheckStop = transport.Method[CheckStopRequest, CheckStopResponse]{ID: 63, Name: "CheckStop", Scope: auth.ScopeAdmin}
)

// OperationKind selects what an Operation does.
type OperationKind string

// Each operation kind is the command of the same name.
const (
	OperationSeal           OperationKind = "seal"
	OperationMove           OperationKind = "move"
	OperationRebalance      OperationKind = "rebalance"
	OperationDrain          OperationKind = "drain"
	OperationScrub          OperationKind = "scrub"
	OperationCompact        OperationKind = "compact"
	OperationSalvage        OperationKind = "salvage"
	OperationRetire         OperationKind = "retire"
	OperationAcknowledge    OperationKind = "acknowledge"
	OperationRestore        OperationKind = "restore"
	OperationConfirmServers OperationKind = "confirm-servers"
	OperationAcceptRollback OperationKind = "accept-rollback"
)

const (
	// OperationCancelDrain ends the drains of a server, and lets it take slots again, under a new ID if a drain has finished.
	OperationCancelDrain OperationKind = "cancel-drain"
	// operationFinishSalvage occurs only in the stored operations of earlier releases.
	operationFinishSalvage OperationKind = "finish-salvage"
)

// Operation is an operator's request. It survives a leader change.
type Operation struct {
	// ID is random and chosen by the caller.
	ID   uint64
	Kind OperationKind
	// All selects every volume that the kind applies to, in place of Volumes.
	All        bool
	Volumes    []clustermap.VolumeID
	ShardIndex int
	// Server is the ID or address of the target of a move, or of the server to drain.
	Server string
	// Fraction is the share of all shards that a rebalance moves. Zero moves as many as balance needs.
	Fraction float64
	// IsForced allows the retirement of a volume without a quorum, and lets an
	// acknowledgement drop damaged files.
	IsForced bool
	// AreOldMembersDestroyed and TrustsRestartedMembers are an operator's statements for a restore or a salvage.
	AreOldMembersDestroyed bool `cbor:",omitempty"`
	TrustsRestartedMembers bool `cbor:",omitempty"`
	// AcceptsLostDeletes lets a salvage, or a restore from the peer site, serve a volume whose journals may lack acknowledged tombstones.
	AcceptsLostDeletes bool `cbor:",omitempty"`
	// AreReplacedIDsDeleted lets a salvage reopen a volume that an earlier release has fenced. Its last members
	// have a tombstone for each photo that has a new ID.
	AreReplacedIDsDeleted bool `cbor:",omitempty"`
	// IsFromPeer makes a restore read the peer site instead of the backup.
	IsFromPeer bool `cbor:",omitempty"`
}

// OperationStatus is the progress of an operation, counted in volumes or shard moves.
type OperationStatus struct {
	IsDone     bool `json:"done"`
	DoneCount  int  `json:"done_count"`
	TotalCount int  `json:"total_count"`
	// CorruptFileCount is the number of damaged files that a scrub found.
	CorruptFileCount int `json:"corrupt_file_count,omitempty"`
	// CoveredTime is a time before which a restore has every upload and delete. It is zero if that is unknown.
	CoveredTime time.Time `json:"covered_time,omitzero"`
	// CommonCoveredTime is set instead if the time is unknown only for some volumes.
	CommonCoveredTime time.Time `json:"common_covered_time,omitzero"`
	// Failure is the reason why the operation ended unfinished, or empty.
	Failure string `json:"failure,omitempty"`
}

// CheckStopRequest selects servers by ID or address, and by rack.
type CheckStopRequest struct {
	Servers []string
	Racks   []string
}

// CheckStopResponse lists the volumes that the stop would make unreadable.
type CheckStopResponse struct {
	ServerCount       int                   `json:"server_count"`
	UnreadableVolumes []clustermap.VolumeID `json:"unreadable_volumes"`
	// FailureTolerance is the number of further server failures that every volume would survive.
	FailureTolerance int `json:"failure_tolerance"`
}

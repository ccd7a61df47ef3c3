// Package lifecycle decides what the master does next for one volume: seal, move, repair, compact,
// scrub or drop files. It is level-triggered and deterministic, and uses no I/O and no clock.
package lifecycle

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// Record is the committed state of a volume. It is immutable once shared: change a copy.
type Record struct {
	// Keys 9, 14 and 15 stay unused, because earlier releases have stored them.

	Volume    clustermap.VolumeID   `cbor:"1,keyasint"`
	Placement *clustermap.Placement `cbor:"2,keyasint,omitempty"`
	Intents   []Intent              `cbor:"3,keyasint,omitempty"`
	// ScrubTime is the end of the last scrub, or the creation time of the record.
	ScrubTime time.Time `cbor:"4,keyasint,omitzero"`
	// GarbageTime is when a deleted photo was first seen in the current files, or zero.
	GarbageTime time.Time `cbor:"5,keyasint,omitzero"`
	// AcknowledgedGeneration is the incomplete generation that an operator last acknowledged, or zero.
	// It is 1, the lowest generation, if the volume had lost all replicas before its first encode.
	AcknowledgedGeneration clustermap.Generation `cbor:"6,keyasint,omitempty"`
	// AbsentReplicas keeps Placement.Replicas if the volume might lack photos when that was cleared.
	AbsentReplicas []clustermap.ServerID `cbor:"8,keyasint,omitempty"`
	// KeepsHolders is set if Placement is known to have every holder of the previous epoch.
	KeepsHolders bool `cbor:"20,keyasint,omitempty"`
	// LateReplicaWait is the time for which leaders have kept the logs for a late replica.
	LateReplicaWait time.Duration `cbor:"17,keyasint,omitempty"`
	// UndiscardedServers has the servers that have reported photos of the retired volume since an operator last gave
	// its files up, in ascending order. A server stays in it while it is down.
	UndiscardedServers []clustermap.ServerID `cbor:"30,keyasint,omitempty"`
	// RestoreCoveredTime is the earliest covered time of the restores from the backup since the volume was last lost, or zero.
	RestoreCoveredTime time.Time `cbor:"31,keyasint,omitzero"`
	// RestoredGeneration is the result of the last restore from the backup that has succeeded, and so has reported what it may lack.
	RestoredGeneration clustermap.Generation `cbor:"32,keyasint,omitempty"`
}

// Intent is requested work on one volume. It stays in the record until it has an Outcome.
type Intent struct {
	Operation uint64                 `cbor:"1,keyasint"`
	Kind      protocol.OperationKind `cbor:"2,keyasint"`
	// Slot, Source and Target describe a move. Only protocol.OperationMove requires Target: the other
	// kinds use the placement policy if Target is zero or unusable. That kind gets its Source with IsCommitted.
	Slot   int                 `cbor:"3,keyasint,omitempty"`
	Source clustermap.ServerID `cbor:"4,keyasint,omitempty"`
	Target clustermap.ServerID `cbor:"5,keyasint,omitempty"`
	// IsCommitted is set with the placement that completes a move or a compaction. Only drops remain.
	IsCommitted bool `cbor:"6,keyasint,omitempty"`
	// Generation is the incomplete one of an acknowledge intent. It becomes Record.AcknowledgedGeneration
	// only once the files are dropped, so that an intent that fails acknowledges nothing.
	Generation clustermap.Generation `cbor:"7,keyasint,omitempty"`
	// WaitsForTarget is set for an operator's drain or rebalance, which no later operation repeats. Its target may only be restarting.
	WaitsForTarget bool `cbor:"12,keyasint,omitempty"`
	// IsFromPeer is that of the protocol.Operation of a restore.
	IsFromPeer bool `cbor:"13,keyasint,omitempty"`
}

func (i Intent) isPendingMove() bool {
	isMove := i.Kind == protocol.OperationMove || i.Kind == protocol.OperationRebalance || i.Kind == protocol.OperationDrain
	return isMove && !i.IsCommitted
}

// Outcome ends an intent.
type Outcome struct {
	Operation uint64
	// Failure is the reason why the intent cannot finish, or empty.
	Failure          string
	CorruptFileCount int
}

// Report is what one server stores of a volume.
type Report struct {
	Server clustermap.ServerID
	protocol.VolumeReport
}

// hasLog is false for a listed replica that has not created its file, which reports a zero ReplicaReport.
func (r *Report) hasLog() bool { return r.Replica != nil && *r.Replica != protocol.ReplicaReport{} }

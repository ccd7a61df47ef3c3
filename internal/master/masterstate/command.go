// Package masterstate is the state machine that the masters replicate: volume records, the address
// book, operations and events.
package masterstate

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// The first byte of a log entry and of a snapshot is formatVersion, or restrictedFormatVersion if a master that
// knows only formatVersion must not apply it. Both have the same layout.
const formatVersion, restrictedFormatVersion = 1, 2

// version1OperationKinds is frozen: a master that knows only formatVersion cannot decode any other kind.
var version1OperationKinds = []protocol.OperationKind{
	"", "seal", "move", "rebalance", "drain", "scrub", "compact", "salvage", "retire", "acknowledge", "cancel-drain", "finish-salvage",
}

// Command replaces the entries that it holds, and leaves the others. A snapshot is a Command that
// holds every entry. The leader builds one command at a time, from the state after the previous one.
type Command struct {
	Cluster     clustermap.ClusterID `cbor:"1,keyasint,omitempty"`
	Incarnation uint64               `cbor:"2,keyasint,omitempty"`
	Servers     []Server             `cbor:"3,keyasint,omitempty"`
	// Volumes may hold records without a placement. Those keep the current one.
	Volumes    []*lifecycle.Record `cbor:"4,keyasint,omitempty"`
	Operations []Operation         `cbor:"5,keyasint,omitempty"`
	Events     []protocol.Event    `cbor:"6,keyasint,omitempty"`
	// Revision is set only in a snapshot, to the revision of the map.
	Revision uint64 `cbor:"7,keyasint,omitempty"`
	// ConfirmedIncarnation is the MergedIncarnation of every server so far. Only logs of earlier releases have it.
	ConfirmedIncarnation uint64 `cbor:"20,keyasint,omitempty"`
	// Recovery is ignored if the state has a later one.
	Recovery *Recovery `cbor:"21,keyasint,omitempty"`
	Backup   Backup    `cbor:"30,keyasint,omitzero"`
	// JobSharePercent is the setting of protocol.SetJobShare.
	JobSharePercent int `cbor:"50,keyasint,omitempty"`
	// Attachment is for the volumes, and AnnouncedAttachment for the peer site. Each is ignored if the state has a higher one.
	AnnouncedAttachment clustermap.Attachment `cbor:"61,keyasint,omitempty"`
	Attachment          clustermap.Attachment `cbor:"60,keyasint,omitempty"`
	// SupersededAttachment is a number of this site that the peer is known to have left. The highest is kept.
	SupersededAttachment clustermap.Attachment `cbor:"62,keyasint,omitempty"`
}

// IsEmpty reports whether c changes nothing.
func (c *Command) IsEmpty() bool {
	return c.Cluster == 0 && c.Incarnation == 0 && c.ConfirmedIncarnation == 0 && c.Recovery == nil && c.JobSharePercent == 0 &&
		c.Attachment == 0 && c.AnnouncedAttachment == 0 && c.SupersededAttachment == 0 &&
		c.Backup == Backup{} && len(c.Servers)+len(c.Volumes)+len(c.Operations)+len(c.Events) == 0
}

// Server is the committed state of a server.
type Server struct {
	Entry clustermap.Server `cbor:"1,keyasint"`
	// DownTime is when the server stopped being live, or zero. It carries a grace period to the next leader.
	DownTime   time.Time `cbor:"2,keyasint,omitzero"`
	IsDraining bool      `cbor:"3,keyasint,omitempty"`
	// IsReplaced is set if a new, empty server has taken the address.
	IsReplaced bool `cbor:"4,keyasint,omitempty"`
	// Fault and FaultReason say why the server is not live. The next leader starts from that verdict.
	Fault       protocol.ServerFault `cbor:"5,keyasint,omitempty"`
	FaultReason string               `cbor:"6,keyasint,omitempty"`
	// IsRemoved is set once the ID never gets a slot again. It implies IsDraining. Key 7 is reserved.
	IsRemoved bool `cbor:"8,keyasint,omitempty"`
	// IsRenewalRequested is set if the server of a removed ID must return to service under a new one.
	IsRenewalRequested bool `cbor:"9,keyasint,omitempty"`
	// MergedIncarnation is the last incarnation under which the log had every volume of the server. It never decreases.
	MergedIncarnation uint64 `cbor:"10,keyasint,omitempty"`
	// IsRenewed is set once the server of a removed ID has taken a new one.
	IsRenewed bool `cbor:"11,keyasint,omitempty"`
	// UnusableDirectory is the path in a recent protocol.StartFailure, or empty.
	UnusableDirectory string `cbor:"20,keyasint,omitempty"`
}

// Operation is the progress of a protocol.Operation. Its work is stored as intents in the volume records.
type Operation struct {
	ID   uint64                 `cbor:"1,keyasint"`
	Kind protocol.OperationKind `cbor:"2,keyasint"`
	// Server is the server that a drain empties.
	Server clustermap.ServerID `cbor:"3,keyasint,omitempty"`
	// MoveCount is the number of moves of a rebalance with a fraction.
	MoveCount   int  `cbor:"4,keyasint,omitempty"`
	IsAutomatic bool `cbor:"5,keyasint,omitempty"`
	// PendingCount is the number of intents without an outcome.
	PendingCount     int `cbor:"6,keyasint,omitempty"`
	DoneCount        int `cbor:"7,keyasint,omitempty"`
	CorruptFileCount int `cbor:"8,keyasint,omitempty"`
	// FailedCount and Failure describe the failed intents of the current round.
	FailedCount      int    `cbor:"9,keyasint,omitempty"`
	Failure          string `cbor:"10,keyasint,omitempty"`
	RoundCount       int    `cbor:"11,keyasint,omitempty"`
	FailedRoundCount int    `cbor:"12,keyasint,omitempty"`
	// EndTime is zero while the operation runs.
	EndTime time.Time `cbor:"13,keyasint,omitzero"`
	// CoveredTime and CommonCoveredTime are those of protocol.OperationStatus.
	CoveredTime       time.Time `cbor:"30,keyasint,omitzero"`
	CommonCoveredTime time.Time `cbor:"31,keyasint,omitzero"`
}

// GetStatus returns the progress of o as operators see it.
func (o *Operation) GetStatus() *protocol.OperationStatus {
	status := &protocol.OperationStatus{
		IsDone: !o.EndTime.IsZero(), DoneCount: o.DoneCount, CorruptFileCount: o.CorruptFileCount, CoveredTime: o.CoveredTime, CommonCoveredTime: o.CommonCoveredTime,
		TotalCount: max(o.MoveCount, o.DoneCount+o.FailedCount+o.PendingCount),
	}
	if status.IsDone {
		status.Failure = o.Failure
	}
	return status
}

// Encode returns the stored form of c.
func (c *Command) Encode() ([]byte, error) {
	mode, err := cbor.EncOptions{Time: cbor.TimeRFC3339NanoUTC}.EncMode()
	if err != nil {
		return nil, err
	}
	body, err := mode.Marshal(c)
	if c.isRestricted() {
		return append([]byte{restrictedFormatVersion}, body...), err
	}
	return append([]byte{formatVersion}, body...), err
}

// isRestricted reports whether a master that knows only formatVersion would fail to decode c, or would issue
// placements without the attachment.
func (c *Command) isRestricted() bool {
	hasLaterIntent := func(record *lifecycle.Record) bool {
		return slices.ContainsFunc(record.Intents, func(intent lifecycle.Intent) bool { return !slices.Contains(version1OperationKinds, intent.Kind) })
	}
	return c.Attachment != 0 || c.AnnouncedAttachment != 0 || slices.ContainsFunc(c.Volumes, hasLaterIntent) ||
		slices.ContainsFunc(c.Operations, func(operation Operation) bool { return !slices.Contains(version1OperationKinds, operation.Kind) })
}

// IsRestricted reports whether the log entry or snapshot in data must keep earlier releases from opening its file.
func IsRestricted(data []byte) bool { return len(data) > 0 && data[0] == restrictedFormatVersion }

func decodeCommand(data []byte) (*Command, error) {
	if len(data) == 0 || data[0] != formatVersion && data[0] != restrictedFormatVersion {
		return nil, fmt.Errorf("master state has format version %v, expected %d or %d", data[:min(len(data), 1)], formatVersion, restrictedFormatVersion)
	}
	// The default limit on arrays is near the volume count of a large cluster, and a reason may quote
	// a path that is not UTF-8.
	mode, err := cbor.DecOptions{MaxArrayElements: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
	if err != nil {
		return nil, err
	}
	command := &Command{}
	return command, mode.Unmarshal(data[1:], command)
}

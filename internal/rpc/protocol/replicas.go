package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// These methods are answered by any server that has the volume's log, member or not. They ignore tombstones.
var (
	// ListNeedles lists a log after every append in progress has finished.
	ListNeedles = transport.Method[ListNeedlesRequest, ListNeedlesResponse]{ID: 30, Name: "ListNeedles", Scope: auth.ScopeNode}
	// FetchNeedle replies with a needle record, or a range of it, as its body. The caller verifies it.
	FetchNeedle = transport.Method[FetchNeedleRequest, Empty]{ID: 31, Name: "FetchNeedle", Scope: auth.ScopeNode}
	// ProbeLog is ListNeedles without the needles and without the wait.
	ProbeLog = transport.Method[ListNeedlesRequest, ListNeedlesResponse]{ID: 32, Name: "ProbeLog", Scope: auth.ScopeNode}
)

// ListLogPage lists a part of a log. It waits for no append, and proves no absence by itself.
var ListLogPage = transport.Method[LogPageRequest, LogPage]{ID: 34, Name: "ListLogPage", Scope: auth.ScopeNode}

// LogPageRequest selects the first MaxCount needles of the data shard of Start, from Start on. A MaxCount of zero selects only Start.
type LogPageRequest struct {
	Start    photoid.ID `cbor:"1,keyasint"`
	MaxCount int        `cbor:"2,keyasint,omitempty"`
}

// LogPage answers a LogPageRequest.
type LogPage struct {
	IDs []photoid.ID `cbor:"1,keyasint,omitempty"`
	// IsCaughtUp is that of ListNeedlesResponse.
	IsCaughtUp bool `cbor:"2,keyasint,omitempty"`
}

// Replicate takes the content of a photo as its body, and returns once the secondary has synced it.
// A frozen volume is errcode.Conflict.
var Replicate = transport.Method[ReplicateRequest, Empty]{ID: 33, Name: "Replicate", Scope: auth.ScopeNode}

// ReplicateRequest precedes the content of a needle that the primary has written.
type ReplicateRequest struct {
	ID          photoid.ID `cbor:"1,keyasint"`
	ContentType string     `cbor:"2,keyasint"`
	// Primary and PrimaryVersion name the boot of the sender.
	Primary        clustermap.ServerID `cbor:"3,keyasint"`
	PrimaryVersion uint64              `cbor:"4,keyasint"`
}

// FetchNeedleRequest names a range of a needle record. A Length of zero selects the whole record.
type FetchNeedleRequest struct {
	ID     photoid.ID        `cbor:"1,keyasint"`
	Offset uint32            `cbor:"2,keyasint,omitempty"`
	Length uint32            `cbor:"3,keyasint,omitempty"`
	Class  ioscheduler.Class `cbor:"4,keyasint,omitempty"`
}

// FindRange returns the requested part of the record that findRecord returns.
func (r *FetchNeedleRequest) FindRange(findRecord func(photoid.ID) (vfs.Section, error)) (vfs.Section, error) {
	record, err := findRecord(r.ID)
	record.Class = r.Class
	if err != nil || r.Length == 0 {
		return record, err
	}
	if end := int64(r.Offset) + int64(r.Length); end > record.Length {
		return vfs.Section{}, errcode.Corrupt.Errorf("needle %s has %d bytes, expected at least %d", r.ID.Redacted(), record.Length, end)
	}
	return vfs.Section{File: record.File, Offset: record.Offset + int64(r.Offset), Length: int64(r.Length), Class: r.Class}, nil
}

// ListNeedlesRequest names a log.
type ListNeedlesRequest struct {
	// Route is committed. The receiver persists it first, so a state other than Writable freezes the log.
	Route *clustermap.Route
}

// ListNeedlesResponse lists the needles of a log.
type ListNeedlesResponse struct {
	// BootID is that of the log. It changes with each start, and when a failed directory's log is replaced.
	BootID clustermap.BootID
	// Route holds the placement in the server's journal, which is its freeze mark. It is nil without a journal.
	Route *clustermap.Route
	// IsCaughtUp is set if the log is known to hold every acknowledged upload.
	IsCaughtUp bool
	// IsMarked is set if the server has detected that it lost the log or a part of it.
	IsMarked bool
	// IsRolledBack is set if the log has not caught up since its server detected a rollback of its directories.
	IsRolledBack bool
	// IsNew is set if the log has never caught up, also before a restart.
	IsNew bool
	// Needles is in file order.
	Needles []NeedleSummary
}

// NeedleSummary describes one needle of a log.
type NeedleSummary struct {
	_          struct{} `cbor:",toarray"`
	ID         photoid.ID
	RecordSize uint32
}

// Package protocol declares every RPC between clients, servers and masters.
// Method IDs, CBOR keys and the names of untagged fields are part of the wire format.
package protocol

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/requesttrace"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// Empty is a message with no fields.
type Empty struct{}

// The photo methods of a server. Errors other than NotFound and Overloaded carry the server's route
// for the volume, if it has one.
var (
	// Read replies with the needle record as its body. The caller verifies it.
	Read = transport.Method[ReadRequest, ReadResponse]{ID: 1, Name: "Read", Scope: auth.ScopeRead}
	// Upload takes the content as its body, and is answered by the volume's primary. A volume that is full,
	// frozen or waiting for its members is errcode.Conflict.
	Upload = transport.Method[UploadRequest, UploadResponse]{ID: 2, Name: "Upload", Scope: auth.ScopeUpload}
	// Stat looks a photo up in the member's own index or log. It checks neither the journal nor the
	// sync, so success does not prove that the photo is undeleted.
	Stat = transport.Method[PhotoRequest, NeedleLocation]{ID: 4, Name: "Stat", Scope: auth.ScopeShards, IsMultiplexed: true}
	// ReportCorruption makes a server verify its own copy of a photo, and request repair if it is damaged.
	ReportCorruption = transport.Method[PhotoRequest, Empty]{ID: 5, Name: "ReportCorruption", Scope: auth.ScopeRead}
	// CancelUpload makes one member persist a cancellation. A server that is no member replies errcode.Moved.
	CancelUpload = transport.Method[CancelUploadRequest, Empty]{ID: 6, Name: "CancelUpload", Scope: auth.ScopeWrite}
	// HasTombstone tells whether the member's journal has a tombstone of the photo. It waits for no sync.
	HasTombstone = transport.Method[PhotoRequest, bool]{ID: 7, Name: "HasTombstone", Scope: auth.ScopeShards, IsMultiplexed: true}
	// FetchCopy replies with a record that a coordinator has cached or is loading, and is errcode.Unavailable for any other.
	// It passes no read barrier, so the caller needs its own, and verifies the record.
	FetchCopy = transport.Method[PhotoRequest, Empty]{ID: 9, Name: "FetchCopy", Scope: auth.ScopeNode}
)

// PhotoRequest names one photo.
type PhotoRequest struct {
	ID photoid.ID `cbor:"1,keyasint"`
}

// ReadRequest asks for one photo.
type ReadRequest struct {
	ID photoid.ID
	// RequestID, if it is set, appears in the server's log, and asks for ReadResponse.Timing.
	RequestID requesttrace.ID
	// Reconstruct asks a member that lacks the photo to act as its reconstruction coordinator.
	Reconstruct bool
	// KnownSources lists the owners and replicas that the caller has tried or skipped. A coordinator
	// that knows another one replies errcode.Moved. If it is empty, the coordinator never redirects.
	// An entry without an address is that of AddCopyHolder.
	KnownSources []transport.Peer
	// MaxDuration is nonzero in a hedge, and is the lag of the attempt that it would replace. A coordinator replies errcode.Overloaded
	// if congestion explains that lag, or if the read IsOptional and a reconstruction would take longer.
	MaxDuration time.Duration
	// MaxRecordSize is nonzero in a hedge whose caller does not know the size. A larger record is refused with
	// errcode.TooLarge and its size, for which the caller then plans anew.
	MaxRecordSize int
	// MayDecline lets a coordinator that is reconstructing another photo reply errcode.Busy.
	MayDecline bool
	// IsHeaderOnly lets the receiver reply with a prefix of the record that holds the needle header.
	IsHeaderOnly bool
	// Range, unless it is nil, asks for those bytes of the record alone, which nobody has verified. A range outside the record
	// is errcode.InvalidArgument, and so is any range on a server of commit f728bdf.
	Range *planner.ByteRange
}

// maxKnownSourceCount far exceeds the holders that a photo can have during one read.
const maxKnownSourceCount = 256

// CheckLimits is called by the transport.
func (r *ReadRequest) CheckLimits() error {
	if len(r.KnownSources) > maxKnownSourceCount {
		return errcode.InvalidArgument.Errorf("the read names %d known sources, expected at most %d", len(r.KnownSources), maxKnownSourceCount)
	}
	return nil
}

// AddCopyHolder names another coordinator of the photo, whose copy costs a tenth of a reconstruction. It needs KnownSources,
// in which a server of an earlier release ignores the entry. Such a server would refuse a new field.
func (r *ReadRequest) AddCopyHolder(holder clustermap.ServerID) {
	r.KnownSources = append(slices.Clip(r.KnownSources), transport.Peer{ID: holder})
}

// GetCopyHolder returns the argument of AddCopyHolder, or zero.
func (r *ReadRequest) GetCopyHolder() clustermap.ServerID {
	if count := len(r.KnownSources); count > 0 && r.KnownSources[count-1].Address == "" {
		return r.KnownSources[count-1].ID
	}
	return 0
}

// IsOptional reports whether r hedges an attempt that has not stalled.
func (r *ReadRequest) IsOptional() bool {
	return r.MaxDuration > 0 && r.MaxDuration < planner.StallTimeout
}

// ReadResponse precedes a needle record.
type ReadResponse struct {
	// MapCursor is the position of the server's map.
	MapCursor clustermap.Cursor
	// VolumeCount is the size of the server's map, from which a reader estimates the cost of fetching it.
	VolumeCount int
	// IsPopular means that the photo fits a coordinator's cache, and gets most of the server's reads or is in its cache.
	// The caller may then spread its reads over the members.
	IsPopular bool
	// LatePeers lists servers that have yet to answer a poll. The caller may probe them before it needs them.
	LatePeers []clustermap.ServerID
	// Timing is nil unless ReadRequest.RequestID is set, because a reader that sends none refuses surplus bytes.
	Timing *requesttrace.Timing
}

// GetTiming lets the transport add r.Timing to the trace of the call.
func (r *ReadResponse) GetTiming() *requesttrace.Timing { return r.Timing }

// UploadRequest precedes the content of a photo.
type UploadRequest struct {
	Volume      clustermap.VolumeID `cbor:"1,keyasint"`
	ContentType string              `cbor:"2,keyasint"`
	// Checksum is the CRC-32C of the content.
	Checksum uint32 `cbor:"3,keyasint"`
	// Cookie is that of the new ID, and is random for each transmission. Zero makes the primary choose it.
	Cookie uint64 `cbor:"4,keyasint,omitempty"`
}

// CancelUploadRequest names an UploadRequest whose ID the caller has not received and will never use.
type CancelUploadRequest struct {
	// ID has no key.
	ID         photoid.ID `cbor:"1,keyasint"`
	RecordSize uint32     `cbor:"2,keyasint"`
}

// UploadResponse acknowledges that all replicas have synced the photo.
type UploadResponse struct {
	ID photoid.ID `cbor:"1,keyasint"`
}

// NeedleLocation is the range of a needle record in its data shard.
type NeedleLocation struct {
	// Generation and Offset are zero if the needle was found in a log.
	Generation clustermap.Generation `cbor:"1,keyasint,omitempty"`
	Offset     int64                 `cbor:"2,keyasint,omitempty"`
	RecordSize uint32                `cbor:"3,keyasint"`
}

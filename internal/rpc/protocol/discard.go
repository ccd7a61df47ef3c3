package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// RecordDiscard persists a record on a server that has files of the volume. Only an operator's command calls it,
// so no master can release the files of a retired volume. Method 83 stays unused.
var RecordDiscard = transport.Method[RecordDiscardRequest, Empty]{ID: 84, Name: "RecordDiscard", Scope: auth.ScopeAdmin}

// RecordDiscardRequest replaces the server's record of a volume, unless that is from a later fence.
type RecordDiscardRequest struct {
	Volume clustermap.VolumeID
	Record DiscardRecord
}

// DiscardRecord states that an operator has given up the files of a retired volume. A nil record releases no file.
type DiscardRecord struct {
	// CoversAll is clear only in a stored record of an earlier release, which then releases no file.
	CoversAll bool `cbor:"4,keyasint,omitempty"`
	// IsLocal limits the record to the server that stores it. It is set for an unsealed volume, whose absent members
	// may form a quorum and acknowledge further uploads.
	IsLocal bool `cbor:"9,keyasint,omitempty"`
	// RetiredEpoch is set only by earlier releases. The files stay until a later epoch.
	RetiredEpoch clustermap.Epoch `cbor:"13,keyasint,omitzero"`
	// FenceEpoch is that of the retired placement.
	FenceEpoch clustermap.Epoch `cbor:"14,keyasint,omitzero"`
}

// BelongsTo reports whether the record is from the fence of placement. Any other fence was superseded, and its volume has
// served and taken photos since.
func (r *DiscardRecord) BelongsTo(placement *clustermap.Placement) bool {
	return r != nil && placement.IsFenced() && (placement.FenceEpoch == clustermap.Epoch{} || placement.FenceEpoch == r.FenceEpoch)
}

// ReleasesOwnFiles reports whether the server that stores the record may erase every file of the volume of placement.
func (r *DiscardRecord) ReleasesOwnFiles(placement *clustermap.Placement) bool {
	return r.BelongsTo(placement) && r.CoversAll && placement.State == clustermap.Retired && placement.Epoch.IsAfter(r.RetiredEpoch)
}

// ReleasesAllFiles reports whether ReleasesOwnFiles holds for every server.
func (r *DiscardRecord) ReleasesAllFiles(placement *clustermap.Placement) bool {
	return r.ReleasesOwnFiles(placement) && !r.IsLocal
}

// SelectLater returns the one of two stored copies that was written last. r may be nil.
func (r *DiscardRecord) SelectLater(other *DiscardRecord) *DiscardRecord {
	if r == nil || other.FenceEpoch.IsAfter(r.FenceEpoch) || other.FenceEpoch == r.FenceEpoch && other.CoversAll && (!r.CoversAll || r.RetiredEpoch.IsAfter(other.RetiredEpoch)) {
		return other
	}
	return r
}

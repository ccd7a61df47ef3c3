package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// The methods between the members of a volume. The receiver first persists the routes of the request.
var (
	// Sync returns the placements and tombstones that the sender lacks.
	Sync = transport.Method[SyncRequest, SyncResponse]{ID: 40, Name: "Sync", Scope: auth.ScopeNode, IsMultiplexed: true, IsLatencySampled: true}
	// StoreTombstones delivers one round of each of several batches of deletes.
	StoreTombstones = transport.Method[[]TombstoneRequest, []TombstoneResult]{ID: 41, Name: "StoreTombstones", Scope: auth.ScopeNode, IsMultiplexed: true}
)

// SyncRequest polls a peer for all the volumes that the two share.
type SyncRequest struct {
	Sender clustermap.Server `cbor:"1,keyasint"`
	BootID clustermap.BootID `cbor:"2,keyasint"`
	// Digest covers the ID, epoch and tombstones of every shared volume.
	Digest uint64 `cbor:"3,keyasint"`
	// Queries are answered only if Digest differs from the receiver's.
	Queries []JournalQuery `cbor:"4,keyasint,omitempty"`
	// ClaimsBoot asks the receiver to persist Sender, whose version is final.
	ClaimsBoot bool `cbor:"5,keyasint,omitempty"`
}

// JournalQuery describes the sender's journal of one volume.
type JournalQuery struct {
	Volume clustermap.VolumeID `cbor:"1,keyasint"`
	Epoch  clustermap.Epoch    `cbor:"2,keyasint"`
	// Route is set if the receiver may lack Epoch.
	Route          *clustermap.Route `cbor:"3,keyasint,omitempty"`
	IsCaughtUp     bool              `cbor:"4,keyasint,omitempty"`
	TombstoneCount uint32            `cbor:"5,keyasint,omitempty"`
	// PrefixDigests are the digests of some prefixes of the sender's tombstone log, longest first.
	PrefixDigests []uint64 `cbor:"6,keyasint,omitempty"`
	// Cursor is that of the last delta from the receiver under Epoch.
	Cursor JournalCursor `cbor:"7,keyasint,omitzero"`
	// IsAwaited is set if a read waits for the grant. The receiver then catches up or persists Route first.
	IsAwaited bool `cbor:"8,keyasint,omitempty"`
	// VersionSum is the sum of the versions that the sender knows of the holders. It is zero if IsCaughtUp is set.
	VersionSum uint64 `cbor:"9,keyasint,omitempty"`
}

// JournalCursor names a prefix of the tombstone log of a responder. Only that interprets it.
type JournalCursor struct {
	Digest uint64 `cbor:"1,keyasint"`
	Index  uint32 `cbor:"2,keyasint"`
}

// SyncResponse answers a poll. Key 1 is reserved.
type SyncResponse struct {
	// GrantsAll is set if the digests are equal and the responder has claimed its slot of every shared volume.
	GrantsAll bool           `cbor:"2,keyasint,omitempty"`
	Deltas    []JournalDelta `cbor:"3,keyasint,omitempty"`
	// Fence is the lowest master incarnation whose orders the responder accepts.
	Fence uint64 `cbor:"4,keyasint,omitempty"`
	// Successor is a later entry of the sender's ID. The response is then no grant.
	Successor *clustermap.Server `cbor:"5,keyasint,omitempty"`
	BootID    clustermap.BootID  `cbor:"6,keyasint,omitempty"`
	// IsSenderUnstored is set if the request has ClaimsBoot, and its Sender is not durable yet.
	IsSenderUnstored bool `cbor:"7,keyasint,omitempty"`
	// Servers has the holders of the volumes whose VersionSum differs from the responder's.
	Servers []clustermap.Server `cbor:"8,keyasint,omitempty"`
	// AddressDigest is that of the responder's address book.
	AddressDigest uint64 `cbor:"9,keyasint,omitempty"`
}

// JournalDelta answers a JournalQuery.
type JournalDelta struct {
	Volume clustermap.VolumeID `cbor:"1,keyasint"`
	// Epoch is zero unless both servers are members of the responder's placement.
	Epoch clustermap.Epoch `cbor:"2,keyasint,omitzero"`
	// Route is set if the responder's placement is newer than the query's.
	Route *clustermap.Route `cbor:"3,keyasint,omitempty"`
	// Tombstones holds the encoded log entries that end at Cursor.
	Tombstones []byte        `cbor:"4,keyasint,omitempty"`
	Cursor     JournalCursor `cbor:"5,keyasint,omitzero"`
	// IsTruncated is set if the log continues after Cursor.
	IsTruncated bool `cbor:"6,keyasint,omitempty"`
	IsCaughtUp  bool `cbor:"7,keyasint,omitempty"`
	// IsDamaged is set if the journal may lack tombstones that it once confirmed.
	IsDamaged bool `cbor:"8,keyasint,omitempty"`
	// IsCatchUpBlocked is set if the responder has lately failed to write the journal, or if its own polls reach no quorum.
	IsCatchUpBlocked bool `cbor:"9,keyasint,omitempty"`
	// IsRolledBack is set if the journal has not caught up since the responder detected a rollback of its directories.
	IsRolledBack bool `cbor:"10,keyasint,omitempty"`
	// IsUnclaimed is set if the responder has yet to claim its slot. A grant then counts only toward a full sync.
	IsUnclaimed bool `cbor:"11,keyasint,omitempty"`
}

// TombstoneRequest asks a member to persist tombstones of the volume of Route.
type TombstoneRequest struct {
	Route *clustermap.Route `cbor:"1,keyasint"`
	// Tombstones is a result of tombstone.EncodeList.
	Tombstones []byte `cbor:"2,keyasint"`
	// Unanswered lists the members that do not reply to the sender. The receiver probes them in the background.
	Unanswered []clustermap.ServerID `cbor:"3,keyasint,omitempty"`
	// ReportsStall asks for an error in place of a late reply, which tells a stalled disk from a broken link. The write continues.
	ReportsStall bool `cbor:"4,keyasint,omitempty"`
}

// TombstoneResponse is read after the tombstones are durable. Keys 4 and 5 are reserved.
type TombstoneResponse struct {
	BootID clustermap.BootID `cbor:"1,keyasint"`
	// Epoch is the epoch under which the responder confirms. It is zero unless it is a member that has caught up and taken over its slot.
	Epoch clustermap.Epoch `cbor:"2,keyasint,omitzero"`
	// Route is set if the responder's placement is newer than the request's.
	Route *clustermap.Route `cbor:"3,keyasint,omitempty"`
	// Unresponsive lists the members of the request's Unanswered that the responder cannot reach either.
	Unresponsive []clustermap.ServerID `cbor:"6,keyasint,omitempty"`
	// Versions has the latest boot that the responder knows of each holder under Epoch, in the order of Placement.Holders.
	// Its own element is the version of the confirming process.
	Versions []uint64 `cbor:"7,keyasint,omitempty"`
}

package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// The methods with which a server verifies a DropOrder. No reply depends on a master.
var (
	// GetDropEvidence omits a volume whose files the server is erasing under another placement than its journal's.
	GetDropEvidence = transport.Method[[]clustermap.VolumeID, []DropEvidence]{ID: 80, Name: "GetDropEvidence", Scope: auth.ScopeNode}
	// FindMissingNeedles compares needles with the server's journal, and with its index or its log.
	FindMissingNeedles = transport.Method[FindMissingNeedlesRequest, FindMissingNeedlesResponse]{ID: 81, Name: "FindMissingNeedles", Scope: auth.ScopeNode}
	// MergeTombstones returns once the tombstones of a former member are durable.
	// It is errcode.Conflict unless the server is a member of the volume.
	MergeTombstones = transport.Method[MergeTombstonesRequest, Empty]{ID: 82, Name: "MergeTombstones", Scope: auth.ScopeNode}
)

// DropEvidence describes what one server's disks hold of a volume.
type DropEvidence struct {
	// Placement is that of the journal, or nil. It is read before the other fields.
	Placement *clustermap.Placement
	// Report describes no log.
	Report          VolumeReport
	TombstoneDigest uint64
}

// FindMissingNeedlesRequest lists the needles of a file that is about to be erased.
type FindMissingNeedlesRequest struct {
	Volume clustermap.VolumeID
	// Generation selects the index. Zero selects the log.
	Generation clustermap.Generation
	Needles    []photoid.ID
}

// FindMissingNeedlesResponse classifies the needles of a request.
type FindMissingNeedlesResponse struct {
	// Missing lists the needles that are neither stored nor deleted.
	Missing []photoid.ID
	// StoredCount counts the needles that the index or the log lists.
	StoredCount int
}

// MergeTombstonesRequest holds the journal of a former member.
type MergeTombstonesRequest struct {
	Volume clustermap.VolumeID
	// Tombstones is a result of tombstone.EncodeList.
	Tombstones []byte
}

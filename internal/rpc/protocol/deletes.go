package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// MaxDeleteBatchSize keeps a DeleteBatchRequest within the size limit of a client's message.
	MaxDeleteBatchSize = 512
	// MaxPendingDeleteCount bounds the deletes that one process routes, and those that it coordinates, at a time.
	MaxPendingDeleteCount = 1 << 16
)

// DeleteBatch makes any member of a volume coordinate deletes. An error applies to all of them.
var DeleteBatch = transport.Method[DeleteBatchRequest, DeleteBatchResponse]{ID: 42, Name: "DeleteBatch", Scope: auth.ScopeWrite}

// DeleteBatchRequest names 1 to MaxDeleteBatchSize photos of one volume.
type DeleteBatchRequest struct {
	IDs []photoid.ID `cbor:"1,keyasint"`
}

// DeleteBatchResponse answers a DeleteBatchRequest.
type DeleteBatchResponse struct {
	// Errors has an element for each ID, which is nil if its delete is acknowledged. A photo that was never
	// stored is errcode.NotFound.
	Errors []*errcode.Error `cbor:"1,keyasint"`
}

// TombstoneResult answers one TombstoneRequest of a call. Response is zero if Error is set.
type TombstoneResult struct {
	Response TombstoneResponse `cbor:"1,keyasint"`
	Error    *errcode.Error    `cbor:"2,keyasint,omitempty"`
	// HasWorkingDirectory is set with Error if the responder may still store the tombstones of other volumes.
	HasWorkingDirectory bool `cbor:"3,keyasint,omitempty"`
	// StalledVolumes is set with HasWorkingDirectory if the write has stalled. It lists the journals of that directory.
	StalledVolumes []clustermap.VolumeID `cbor:"4,keyasint,omitempty"`
}

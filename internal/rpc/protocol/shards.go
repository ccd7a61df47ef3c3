package protocol

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
)

// ReadRange replies with exactly the requested bytes of a shard as its body, for a reconstruction.
// A tombstone is errcode.NotFound. A server that lacks the shard replies errcode.Moved with its route.
var ReadRange = transport.Method[ReadRangeRequest, ReadRangeResponse]{ID: 20, Name: "ReadRange", Scope: auth.ScopeShards, IsLatencySampled: true}

// ReadRangeRequest asks one source for the range of a needle.
type ReadRangeRequest struct {
	// ID is the needle that is being reconstructed. A tombstone for it vetoes the reconstruction.
	ID         photoid.ID
	ShardIndex int
	Location   NeedleLocation
	// Verify makes the source check its block checksums first. On a mismatch it replies errcode.Corrupt
	// and requests repair. The caller sets it after a decoded photo has failed verification.
	Verify bool
}

// ReadRangeResponse precedes the bytes of a range.
type ReadRangeResponse struct {
	// MemberEpoch is the source's committed epoch if the source holds the slot of the shard under it and
	// its journal is intact. Otherwise it is zero, and the range does not count toward a read barrier.
	MemberEpoch clustermap.Epoch
}

// SumRanges replies with the sum of the ranges of several shards, each times its coefficient, as its body.
// A tombstone on any source is errcode.NotFound.
var SumRanges = transport.Method[SumRangesRequest, SumRangesResponse]{ID: 19, Name: "SumRanges", Scope: auth.ScopeNode}

// SumRangesRequest describes a part of the reconstruction of a needle.
type SumRangesRequest struct {
	ID       photoid.ID     `cbor:"1,keyasint"`
	Location NeedleLocation `cbor:"2,keyasint"`
	Terms    []Term         `cbor:"3,keyasint"`
}

// SumRangesResponse precedes a sum.
type SumRangesResponse struct {
	// Witnesses has an element for each term whose source has reported an epoch to the sender.
	Witnesses []Witness `cbor:"1,keyasint,omitempty"`
}

// Witness is the source of a range, which had no tombstone for the needle after it received the request.
type Witness struct {
	_          struct{} `cbor:",toarray"`
	ShardIndex int
	// MemberEpoch is that of ReadRangeResponse.
	MemberEpoch clustermap.Epoch
}

// Term is one product of a sum.
type Term struct {
	_           struct{} `cbor:",toarray"`
	Source      transport.Peer
	ShardIndex  int
	Coefficient byte
}

// The methods with which a job reads shard files. A server that lacks the file replies errcode.Moved.
var (
	// GetManifest returns the manifest of any local shard of a generation.
	GetManifest = transport.Method[GetManifestRequest, shard.Manifest]{ID: 21, Name: "GetManifest", Scope: auth.ScopeNode}
	// ReadBlocks replies with blocks of a shard file's body as its body. It ignores tombstones.
	ReadBlocks = transport.Method[ReadBlocksRequest, ReadBlocksResponse]{ID: 22, Name: "ReadBlocks", Scope: auth.ScopeNode}
)

// The methods with which a job writes a shard file. A transfer that has ended or expired is errcode.Conflict.
var (
	// BeginTransfer creates a temporary file. It is errcode.Conflict if the server has the generation
	// with another manifest.
	BeginTransfer = transport.Method[BeginTransferRequest, Empty]{ID: 23, Name: "BeginTransfer", Scope: auth.ScopeNode}
	// WriteBlocks takes blocks as its body. An empty body only postpones the expiry of the transfer.
	WriteBlocks = transport.Method[WriteBlocksRequest, WriteBlocksResponse]{ID: 24, Name: "WriteBlocks", Scope: auth.ScopeNode}
	// CommitTransfer durably installs the file if it has every block, and ends the transfer in any case.
	CommitTransfer = transport.Method[TransferRequest, Empty]{ID: 25, Name: "CommitTransfer", Scope: auth.ScopeNode}
	// AbortTransfer removes the temporary file.
	AbortTransfer = transport.Method[TransferRequest, Empty]{ID: 26, Name: "AbortTransfer", Scope: auth.ScopeNode}
)

// GetManifestRequest names a generation.
type GetManifestRequest struct {
	Volume     clustermap.VolumeID   `cbor:"1,keyasint"`
	Generation clustermap.Generation `cbor:"2,keyasint"`
}

// ReadBlocksRequest names at most shard.ChunkSize bytes of whole blocks.
type ReadBlocksRequest struct {
	Volume     clustermap.VolumeID   `cbor:"1,keyasint"`
	Generation clustermap.Generation `cbor:"2,keyasint"`
	ShardIndex int                   `cbor:"3,keyasint"`
	Offset     int64                 `cbor:"4,keyasint"`
	Length     int64                 `cbor:"5,keyasint"`
	// Verify has the same meaning as in ReadRangeRequest.
	Verify bool              `cbor:"6,keyasint,omitempty"`
	Class  ioscheduler.Class `cbor:"7,keyasint"`
	// BodyOffset, if set, is the file offset of the body. The reply then has no checksums, and the file may be
	// truncated or have a damaged header.
	BodyOffset int64 `cbor:"8,keyasint,omitempty"`
}

// ReadBlocksResponse precedes the blocks.
type ReadBlocksResponse struct {
	// Checksums are those stored in the file. The caller verifies the blocks against them.
	Checksums []byte `cbor:"1,keyasint"`
	// DiskWait is the time that the request has waited for the disk, which the job does not count as its own cost.
	DiskWait time.Duration `cbor:"2,keyasint,omitempty"`
}

// BeginTransferRequest describes a new shard file.
type BeginTransferRequest struct {
	// InstallID is chosen by the sender, and also identifies the transfer.
	InstallID clustermap.InstallID `cbor:"1,keyasint"`
	Header    shard.Header         `cbor:"2,keyasint"`
}

// WriteBlocksRequest precedes at most shard.ChunkSize bytes of whole blocks.
type WriteBlocksRequest struct {
	InstallID clustermap.InstallID `cbor:"1,keyasint"`
	Offset    int64                `cbor:"2,keyasint"`
	Checksums []byte               `cbor:"3,keyasint"`
	Class     ioscheduler.Class    `cbor:"4,keyasint"`
}

// WriteBlocksResponse acknowledges blocks.
type WriteBlocksResponse struct {
	// DiskWait is as in ReadBlocksResponse.
	DiskWait time.Duration `cbor:"2,keyasint,omitempty"`
}

// TransferRequest names a transfer.
type TransferRequest struct {
	InstallID clustermap.InstallID `cbor:"1,keyasint"`
}

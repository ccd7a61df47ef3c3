package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/requesttrace"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// The messages of Read and ReadRange are compact. The order of their fields is part of the wire format.

func codePhotoID(c *transport.FieldCoder, id *photoid.ID) {
	transport.CodeInteger(c, &id.Volume)
	transport.CodeInteger(c, &id.Key)
	transport.CodeInteger(c, &id.Cookie)
	transport.CodeInteger(c, &id.Checksum)
	c.Require(id.Key.ShardIndex() < clustermap.DataShardCount)
}

func codePeer(c *transport.FieldCoder, peer *transport.Peer) {
	transport.CodeInteger(c, &peer.ID)
	c.CodeString(&peer.Address)
}

// CodeFields encodes or decodes r.
func (r *ReadRequest) CodeFields(c *transport.FieldCoder) {
	codePhotoID(c, &r.ID)
	transport.CodeInteger(c, &r.RequestID)
	transport.CodeInteger(c, &r.MaxDuration)
	transport.CodeInteger(c, &r.MaxRecordSize)
	c.CodeFlags(&r.Reconstruct, &r.MayDecline, &r.IsHeaderOnly)
	transport.CodeList(c, &r.KnownSources, codePeer)
	transport.CodeOptional(c, &r.Range, codeByteRange)
}

func codeByteRange(c *transport.FieldCoder, byteRange *planner.ByteRange) {
	transport.CodeInteger(c, &byteRange.Offset)
	transport.CodeInteger(c, &byteRange.Size)
	c.Require(byteRange.Offset >= 0 && byteRange.Size > 0 && byteRange.GetEnd() > 0)
}

// CodeFields encodes or decodes r.
func (r *ReadResponse) CodeFields(c *transport.FieldCoder) {
	transport.CodeInteger(c, &r.MapCursor.Incarnation)
	transport.CodeInteger(c, &r.MapCursor.Revision)
	transport.CodeInteger(c, &r.VolumeCount)
	c.CodeFlags(&r.IsPopular)
	transport.CodeList(c, &r.LatePeers, transport.CodeInteger)
	transport.CodeOptional(c, &r.Timing, codeTiming)
}

func codeTiming(c *transport.FieldCoder, timing *requesttrace.Timing) {
	transport.CodeInteger(c, &timing.Queue)
	transport.CodeInteger(c, &timing.Barrier)
	transport.CodeInteger(c, &timing.Disk)
	transport.CodeInteger(c, &timing.Reconstruction)
}

// CodeFields encodes or decodes r.
func (r *ReadRangeRequest) CodeFields(c *transport.FieldCoder) {
	codePhotoID(c, &r.ID)
	transport.CodeInteger(c, &r.ShardIndex)
	transport.CodeInteger(c, &r.Location.Generation)
	transport.CodeInteger(c, &r.Location.Offset)
	transport.CodeInteger(c, &r.Location.RecordSize)
	c.CodeFlags(&r.Verify)
}

// CodeFields encodes or decodes r.
func (r *ReadRangeResponse) CodeFields(c *transport.FieldCoder) {
	transport.CodeInteger(c, &r.MemberEpoch.Incarnation)
	transport.CodeInteger(c, &r.MemberEpoch.Counter)
}

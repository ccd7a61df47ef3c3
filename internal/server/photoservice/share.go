package photoservice

import (
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/erasure"
)

func validateShareRequest(request *protocol.ReadShareRequest) error {
	indexes := request.ShardIndexes[:]
	isAscending := slices.IsSorted(indexes) && len(slices.Compact(slices.Clone(indexes))) == len(indexes)
	if !isAscending || indexes[0] < 0 || indexes[len(indexes)-1] >= clustermap.ShardCount || uint(request.Position) >= uint(len(indexes)) ||
		request.ID.Key.ShardIndex() >= clustermap.DataShardCount {
		return errcode.InvalidArgument.Errorf("position %d among the shards %v is no share of needle %s", request.Position, indexes, request.ID.Redacted())
	}
	return nil
}

// handleReadShare sends the server's term of the decode, hidden by two masks. Each mask is also applied by a neighbor in the ring of the 10 sources.
func (s *Service) handleReadShare(ctx context.Context, call *transport.Call, request *protocol.ReadShareRequest) (*protocol.Empty, error) {
	if err := validateShareRequest(request); err != nil {
		return nil, err
	}
	view, err := s.getMemberView(request.ID.Volume)
	if err != nil {
		return nil, s.node.AttachRoute(request.ID.Volume, err)
	}
	// The caller names no offset, or it could decode another photo. Without a barrier, the index proves no absence.
	location, err := s.shards.Find(request.ID, view.Placement.Generation)
	if err != nil {
		return nil, errcode.Unavailable.Errorf("look up needle %s: %v", request.ID.Redacted(), err)
	}
	if err := call.GetReplyReservation().GrowTo(ctx, 2*int64(location.RecordSize)); err != nil {
		return nil, err
	}
	response, contents, err := s.readLocalRange(ctx, &protocol.ReadRangeRequest{ID: request.ID, ShardIndex: request.ShardIndexes[request.Position], Location: location, Verify: true})
	if err != nil {
		return nil, err
	}
	defer contents.Release()
	if response.MemberEpoch == (clustermap.Epoch{}) {
		return nil, errcode.NotSynced.Errorf("server %s has no complete journal of volume %s", s.node.ID, request.ID.Volume)
	}
	coefficients, err := erasure.ComputeCoefficients(request.ShardIndexes, request.ID.Key.ShardIndex())
	if err != nil {
		return nil, err
	}
	share := buffer.Get(len(contents.Bytes))
	clear(share.Bytes)
	erasure.AddProduct(share.Bytes, coefficients[request.Position], contents.Bytes)
	for _, position := range [...]int{request.Position, (request.Position + 1) % len(request.ShardIndexes)} {
		// With the epoch in the label, the masks cancel only among the witnesses of one read barrier.
		call.ApplyMask(share.Bytes, fmt.Sprintf("%x %d %d %d %d", request.ID.Append(nil), response.MemberEpoch, location, request.ShardIndexes, position))
	}
	call.Reply.Parts, call.Reply.Release = [][]byte{share.Bytes}, share.Release
	return nil, nil
}

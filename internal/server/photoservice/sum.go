package photoservice

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// handleSumRanges serves an inner node of a reconstruction's tree.
func (s *Service) handleSumRanges(ctx context.Context, call *transport.Call, request *protocol.SumRangesRequest) (*protocol.SumRangesResponse, error) {
	reservation := s.node.Admission.NewReservation(admission.PeerPool)
	defer reservation.Release()
	// The sum, the local range and the other ranges of a group are in memory together.
	if err := reservation.GrowTo(ctx, (reconstruct.TreeFanOut+1)*int64(request.Location.RecordSize)); err != nil {
		return nil, err
	}
	response, sum, err := s.reconstructor.SumRanges(ctx, request)
	if err != nil {
		return nil, err
	}
	s.traffic.partialSums.Inc()
	call.Reply.Parts, call.Reply.Release = [][]byte{sum.Bytes}, sum.Release
	return response, nil
}

package photoservice

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// HandleSumsWithoutWitnesses makes s answer protocol.SumRanges with an empty message.
func (s *Service) HandleSumsWithoutWitnesses() {
	method := transport.Method[protocol.SumRangesRequest, protocol.Empty]{ID: protocol.SumRanges.ID, Scope: protocol.SumRanges.Scope}
	method.Handle(s.node.Server, func(ctx context.Context, call *transport.Call, request *protocol.SumRangesRequest) (*protocol.Empty, error) {
		_, err := s.handleSumRanges(ctx, call, request)
		return nil, err
	})
}

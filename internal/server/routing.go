package server

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/maptransfer"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// registerRouting lets a caller find any volume, and the leader, through any server.
func (s *server) registerRouting() {
	protocol.Lookup.Handle(s.Server, func(_ context.Context, _ *transport.Call, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		response := request.Select(s.Map)
		response.Cluster = s.Directories.Cluster()
		return response, nil
	})
	protocol.ListVolumes.Handle(s.Server, func(context.Context, *transport.Call, *protocol.Empty) (*protocol.ListVolumesResponse, error) {
		return protocol.NewListVolumesResponse(s.Directories.Cluster(), s.Map, s.masters.Addresses()), nil
	})
	protocol.GetMap.Handle(s.Server, maptransfer.NewSender(s.Map).HandleRequest)
	redirectToMasters(s, protocol.GetStatus)
	redirectToMasters(s, protocol.StartOperation)
	redirectToMasters(s, protocol.WaitForOperation)
	redirectToMasters(s, protocol.CheckStop)
}

func redirectToMasters[Request, Response any](s *server, method transport.Method[Request, Response]) {
	method.Handle(s.Server, func(context.Context, *transport.Call, *Request) (*Response, error) {
		return nil, &errcode.Error{Code: errcode.NotLeader, Message: s.Self().Address + " is a storage server", Masters: s.masters.Addresses()}
	})
}

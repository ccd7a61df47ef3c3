package server

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/maptransfer"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// registerRouting lets a caller find any volume, and the leader, through any server.
func (s *server) registerRouting() {
	protocol.Lookup.Handle(s.Server, func(_ context.Context, _ *transport.Call, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		response := request.Select(s.Map)
		response.Cluster = s.Directories.Cluster()
		if request.RemovedServers {
			response.RemovedServers = s.gossip.RemovedServers.ListIDs()
		}
		return response, nil
	})
	protocol.ListVolumes.Handle(s.Server, func(context.Context, *transport.Call, *protocol.Empty) (*protocol.ListVolumesResponse, error) {
		return protocol.NewListVolumesResponse(s.Directories.Cluster(), s.Map, s.masters.Addresses()), nil
	})
	protocol.GetMap.Handle(s.Server, maptransfer.NewSender(s.Map).HandleRequest)
	leaderclient.RedirectCommands(s.Server, s.Self().Address+" is a storage server", s.masters.Addresses)
}

package server

import (
	"context"
	"errors"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/masterlink"
)

func (s *server) handleCheckFiles(ctx context.Context, _ *transport.Call, request *protocol.CheckFilesRequest) (*protocol.CheckFilesResponse, error) {
	checkCtx, cancel := context.WithTimeout(ctx, protocol.FileCheckTimeout)
	defer cancel()
	cutPeers := make(chan []clustermap.ServerID, 1)
	peers := slices.DeleteFunc(request.Peers, func(peer transport.Peer) bool { return peer.ID == s.ID })
	go func() { cutPeers <- masterlink.ListCutPeers(checkCtx, s.Client, peers) }()
	if err := errors.Join(s.replicas.CheckLoaded(), s.files.CheckDirectories(checkCtx)); err != nil {
		return nil, err
	}
	unsyncedVolumes := s.members.ListUnsyncedVolumes(checkCtx, request.StoppedServers)
	return &protocol.CheckFilesResponse{UnsyncedVolumes: unsyncedVolumes, CutPeers: <-cutPeers}, s.reporter.FlushReports(ctx)
}

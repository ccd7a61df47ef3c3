package server

import (
	"context"
	"errors"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func (s *server) handleCheckFiles(ctx context.Context, _ *transport.Call, request *protocol.CheckFilesRequest) (*protocol.CheckFilesResponse, error) {
	checkCtx, cancel := context.WithTimeout(ctx, protocol.FileCheckTimeout)
	defer cancel()
	if err := errors.Join(s.replicas.CheckLoaded(), s.files.CheckDirectories(checkCtx)); err != nil {
		return nil, err
	}
	return &protocol.CheckFilesResponse{UnleasedVolumes: s.members.ListUnleasedVolumes(checkCtx, request.StoppedServers)}, s.reporter.FlushReports(ctx)
}

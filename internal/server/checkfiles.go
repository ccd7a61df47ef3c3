package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const leaseRetryInterval = 100 * time.Millisecond

func (s *server) handleCheckFiles(ctx context.Context, _ *transport.Call, _ *protocol.Empty) (*protocol.CheckFilesResponse, error) {
	checkCtx, cancel := context.WithTimeout(ctx, protocol.FileCheckTimeout)
	defer cancel()
	if err := errors.Join(s.replicas.CheckLoaded(), s.files.CheckDirectories(checkCtx)); err != nil {
		return nil, err
	}
	return &protocol.CheckFilesResponse{UnleasedVolumes: s.listUnleasedVolumes(checkCtx)}, s.reporter.FlushReports(ctx)
}

// listUnleasedVolumes waits for the leases until ctx ends.
func (s *server) listUnleasedVolumes(ctx context.Context) []clustermap.VolumeID {
	volumes := parallel.Map(s.members.ListVolumes(), func(volume clustermap.VolumeID) clustermap.VolumeID {
		for errors.Is(s.members.AcquireLease(ctx, volume), errcode.NoLease) {
			if !wait.Sleep(ctx, leaseRetryInterval) {
				return volume
			}
		}
		return 0
	})
	return slices.DeleteFunc(volumes, func(volume clustermap.VolumeID) bool { return volume == 0 })
}

package salvage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// permitNoticeDelay exceeds the two heartbeats in which a live replica gives up its upload permit.
const permitNoticeDelay = 3 * protocol.HeartbeatInterval

// commitFence starts request once its volumes can acknowledge no upload. It also returns the servers that were live before that wait.
func (s *Salvager) commitFence(ctx context.Context, request *protocol.Operation) (status *protocol.OperationStatus, initialServers []clustermap.Server, err error) {
	if initialServers, err = s.checkLiveServers(ctx); err != nil {
		return nil, nil, err
	}
	for startTime, hasNotified := time.Now(), false; ; {
		if status, err = s.startOperation(ctx, request); !errors.Is(err, errcode.UnexpiredPermits) {
			return status, initialServers, err
		}
		if !hasNotified && s.OnPermitWait != nil && time.Since(startTime) >= permitNoticeDelay {
			s.OnPermitWait(err)
			hasNotified = true
		}
		if !wait.Sleep(ctx, protocol.HeartbeatInterval) {
			return nil, nil, context.Cause(ctx)
		}
	}
}

func (s *Salvager) startOperation(ctx context.Context, request *protocol.Operation) (*protocol.OperationStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	return leaderclient.StartOperation(ctx, s.Leader, request)
}

// checkLiveServers returns the servers that the leader counts as live, and fails if one does not answer.
// A fence cannot be undone, and the leader notices a failure only after seconds.
func (s *Salvager) checkLiveServers(ctx context.Context) ([]clustermap.Server, error) {
	servers, err := s.fetchLiveServers(ctx)
	if err != nil {
		return nil, err
	}
	return servers, parallel.RunUntilError(ctx, servers, maxConcurrentCallCount, func(ctx context.Context, server clustermap.Server) error {
		request := &protocol.LookupRequest{OmitsAddressBook: true}
		if _, err := protocol.Lookup.CallWithTimeout(ctx, s.Timeout, s.Client, transport.NewPeer(server), request); err != nil {
			return fmt.Errorf("server %s counts as live, but does not answer: %w; repeat the command", server.ID, err)
		}
		return nil
	})
}

// DiscardVolumes starts request, a forced retirement, and tells the live servers that the operator gives up every photo of its volumes.
// A server that returns during the command gets no record, because the operator has not seen its files.
func (s *Salvager) DiscardVolumes(ctx context.Context, request *protocol.Operation) (*protocol.OperationStatus, error) {
	status, initialServers, err := s.commitFence(ctx, request)
	if err != nil {
		return nil, err
	}
	servers, err := s.fetchLiveServers(ctx)
	if err != nil {
		return nil, err
	}
	servers = slices.DeleteFunc(servers, func(server clustermap.Server) bool {
		return !slices.ContainsFunc(initialServers, func(initial clustermap.Server) bool { return initial.ID == server.ID })
	})
	for _, volume := range request.Volumes {
		placement, err := s.fetchPlacement(ctx, volume, clustermap.Retired)
		if err == nil {
			err = s.storeRecords(ctx, placement, servers, nil, func(clustermap.ServerID) protocol.SalvageRecord {
				return protocol.SalvageRecord{CoversAll: true, IsLocal: true, FenceEpoch: placement.FenceEpoch}
			})
		}
		if err != nil {
			return nil, err
		}
	}
	return status, nil
}

// fetchPlacement fails unless the leader's placement of volume has reached minState.
func (s *Salvager) fetchPlacement(ctx context.Context, volume clustermap.VolumeID, minState clustermap.State) (*clustermap.Placement, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	lookup, err := leaderclient.Call(ctx, s.Leader, protocol.Lookup, &protocol.LookupRequest{Volume: volume})
	if err != nil {
		return nil, err
	}
	if len(lookup.Placements) != 1 || lookup.Placements[0].State < minState {
		return nil, errcode.Unavailable.Errorf("volume %s is not %s, because the leader has changed; repeat the command", volume, minState)
	}
	return lookup.Placements[0], nil
}

func (s *Salvager) fetchLiveServers(ctx context.Context) (servers []clustermap.Server, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	status, err := leaderclient.Call(ctx, s.Leader, protocol.GetStatus, &protocol.StatusRequest{})
	if err != nil {
		return nil, err
	}
	for _, server := range status.Servers {
		if server.IsLive {
			servers = append(servers, server.Server)
		}
	}
	return servers, nil
}

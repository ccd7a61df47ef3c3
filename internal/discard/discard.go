// Package discard retires volumes that an operator gives up, and tells the servers so without a master in between.
package discard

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

const maxConcurrentCallCount = 32

// Discarder gives up volumes.
type Discarder struct {
	Leader *leaderclient.Client
	// Timeout bounds each request.
	Timeout time.Duration
	// OnPermitWait, if set, receives the leader's reason once per fence that waits for upload permits to expire.
	OnPermitWait func(reason error)
}

// commitFence starts request once its volumes can acknowledge no upload. It also returns the servers that were live before that wait.
func (d *Discarder) commitFence(ctx context.Context, request *protocol.Operation) (status *protocol.OperationStatus, initialServers []clustermap.Server, err error) {
	if initialServers, err = d.checkLiveServers(ctx); err != nil {
		return nil, nil, err
	}
	for startTime, hasNotified := time.Now(), false; ; {
		if status, err = d.startOperation(ctx, request); !errors.Is(err, errcode.UnexpiredPermits) {
			return status, initialServers, err
		}
		if !hasNotified && d.OnPermitWait != nil && time.Since(startTime) >= permitNoticeDelay {
			d.OnPermitWait(err)
			hasNotified = true
		}
		if !wait.Sleep(ctx, protocol.HeartbeatInterval) {
			return nil, nil, context.Cause(ctx)
		}
	}
}

func (d *Discarder) startOperation(ctx context.Context, request *protocol.Operation) (*protocol.OperationStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	return leaderclient.StartOperation(ctx, d.Leader, request)
}

// checkLiveServers returns the servers that the leader counts as live, and fails if one does not answer.
// A fence cannot be undone, and the leader notices a failure only after seconds.
func (d *Discarder) checkLiveServers(ctx context.Context) ([]clustermap.Server, error) {
	servers, err := d.fetchLiveServers(ctx)
	if err != nil {
		return nil, err
	}
	return servers, parallel.RunUntilError(ctx, servers, maxConcurrentCallCount, func(ctx context.Context, server clustermap.Server) error {
		request := &protocol.LookupRequest{OmitsAddressBook: true}
		if _, err := protocol.Lookup.CallWithTimeout(ctx, d.Timeout, d.Leader.GetTransport(), transport.NewPeer(server), request); err != nil {
			return fmt.Errorf("server %s counts as live, but does not answer: %w; repeat the command", server.ID, err)
		}
		return nil
	})
}

// DiscardVolumes starts request, a forced retirement, and tells the live servers that the operator gives up every photo of its volumes.
// A server that returns during the command gets no record, because the operator has not seen its files.
func (d *Discarder) DiscardVolumes(ctx context.Context, request *protocol.Operation) (*protocol.OperationStatus, error) {
	status, initialServers, err := d.commitFence(ctx, request)
	if err != nil {
		return nil, err
	}
	servers, err := d.fetchLiveServers(ctx)
	if err != nil {
		return nil, err
	}
	servers = slices.DeleteFunc(servers, func(server clustermap.Server) bool {
		return !slices.ContainsFunc(initialServers, func(initial clustermap.Server) bool { return initial.ID == server.ID })
	})
	for _, volume := range request.Volumes {
		placement, err := d.fetchRetiredPlacement(ctx, volume)
		if err == nil {
			err = d.storeRecords(ctx, placement, servers)
		}
		if err != nil {
			return nil, err
		}
	}
	return status, nil
}

// storeRecords bypasses the masters, so that a server need not trust one before it erases a retired volume.
func (d *Discarder) storeRecords(ctx context.Context, placement *clustermap.Placement, servers []clustermap.Server) error {
	request := &protocol.RecordDiscardRequest{Volume: placement.Volume, Record: protocol.DiscardRecord{CoversAll: true, IsLocal: true, FenceEpoch: placement.FenceEpoch}}
	return parallel.RunUntilError(ctx, servers, maxConcurrentCallCount, func(ctx context.Context, server clustermap.Server) error {
		if _, err := protocol.RecordDiscard.CallWithTimeout(ctx, d.Timeout, d.Leader.GetTransport(), transport.NewPeer(server), request); err != nil {
			return fmt.Errorf("store the discard record of volume %s on server %s: %w; repeat the command", placement.Volume, server.ID, err)
		}
		return nil
	})
}

func (d *Discarder) fetchRetiredPlacement(ctx context.Context, volume clustermap.VolumeID) (*clustermap.Placement, error) {
	placement, err := d.fetchPlacement(ctx, volume)
	if err == nil && (placement == nil || placement.State != clustermap.Retired) {
		return nil, errcode.Unavailable.Errorf("volume %s is not retired, because the leader has changed; repeat the command", volume)
	}
	return placement, err
}

// fetchPlacement returns nil if the leader does not know volume.
func (d *Discarder) fetchPlacement(ctx context.Context, volume clustermap.VolumeID) (*clustermap.Placement, error) {
	ctx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	lookup, err := leaderclient.Call(ctx, d.Leader, protocol.Lookup, &protocol.LookupRequest{Volume: volume})
	if err != nil || len(lookup.Placements) != 1 {
		return nil, err
	}
	return lookup.Placements[0], nil
}

func (d *Discarder) fetchLiveServers(ctx context.Context) (servers []clustermap.Server, err error) {
	ctx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	status, err := leaderclient.Call(ctx, d.Leader, protocol.GetStatus, &protocol.StatusRequest{})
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

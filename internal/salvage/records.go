package salvage

import (
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const maxConcurrentCallCount = 32

// DiscardVolumes tells the live servers that the operator gives up every photo of retired volumes.
// It skips a deferred retirement, because that volume needs its journals if its other members return.
func (s *Salvager) DiscardVolumes(ctx context.Context, volumes []clustermap.VolumeID) error {
	status, err := s.fetchStatus(ctx)
	for index := 0; index < len(volumes) && err == nil; index++ {
		if !slices.Contains(status.DeferredRetirements, volumes[index]) {
			err = s.discardVolume(ctx, volumes[index], listLiveServers(status))
		}
	}
	return err
}

// discardVolume fails for a canceled retirement, because no later salvage replaces a record that covers every file.
func (s *Salvager) discardVolume(ctx context.Context, volume clustermap.VolumeID, servers []clustermap.Server) error {
	placement, err := s.fetchPlacement(ctx, volume)
	if err != nil {
		return err
	}
	if placement == nil || placement.State != clustermap.Retired {
		return errcode.Unavailable.Errorf("volume %s is not retired: its servers have returned, or the leader has changed; check bellstore status", volume)
	}
	return s.storeRecords(ctx, placement, servers, nil, func(clustermap.ServerID) protocol.SalvageRecord {
		return protocol.SalvageRecord{CoversAll: true, IsLocal: true}
	})
}

// fetchPlacement returns nil for a volume that the leader does not know.
func (s *Salvager) fetchPlacement(ctx context.Context, volume clustermap.VolumeID) (*clustermap.Placement, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	lookup, err := leaderclient.Call(ctx, s.Leader, protocol.Lookup, &protocol.LookupRequest{Volume: volume})
	if err != nil || len(lookup.Placements) != 1 {
		return nil, err
	}
	return lookup.Placements[0], nil
}

// CheckLiveServers fails if a server that the leader counts as live does not answer. It precedes the commit of a fence,
// which relies on those servers to persist it, because the leader notices a failure only after seconds.
func (s *Salvager) CheckLiveServers(ctx context.Context) error {
	status, err := s.fetchStatus(ctx)
	if err != nil {
		return err
	}
	return parallel.RunUntilError(ctx, listLiveServers(status), maxConcurrentCallCount, func(ctx context.Context, server clustermap.Server) error {
		request := &protocol.LookupRequest{OmitsAddressBook: true}
		if _, err := protocol.Lookup.CallWithTimeout(ctx, s.Timeout, s.Client, transport.NewPeer(server), request); err != nil {
			return fmt.Errorf("server %s counts as live, but does not answer: %w; repeat the command", server.ID, err)
		}
		return nil
	})
}

func (s *Salvager) fetchStatus(ctx context.Context) (*protocol.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	return leaderclient.Call(ctx, s.Leader, protocol.GetStatus, &protocol.StatusRequest{})
}

func listLiveServers(status *protocol.ClusterStatus) (servers []clustermap.Server) {
	for _, server := range status.Servers {
		if server.IsLive {
			servers = append(servers, server.Server)
		}
	}
	return servers
}

// storeRecords bypasses the masters, so that a server need not trust one before it erases a retired volume.
func (s *Salvager) storeRecords(ctx context.Context, placement *clustermap.Placement, servers []clustermap.Server, bootIDs map[clustermap.ServerID]clustermap.BootID,
	getRecord func(clustermap.ServerID) protocol.SalvageRecord,
) error {
	return parallel.RunUntilError(ctx, servers, maxConcurrentCallCount, func(ctx context.Context, server clustermap.Server) error {
		request := &protocol.RecordSalvageRequest{Volume: placement.Volume, Record: getRecord(server.ID), BootID: bootIDs[server.ID]}
		method, remedy := protocol.RecordSalvage, "repeat the command"
		if mayBeRestricted(placement, &request.Record) {
			method, remedy = protocol.RecordRestrictedSalvage, "upgrade that server if it runs an earlier version, and repeat the command"
		}
		if _, err := method.CallWithTimeout(ctx, s.Timeout, s.Client, transport.NewPeer(server), request); err != nil {
			return fmt.Errorf("store the salvage record of volume %s on server %s: %w; %s", placement.Volume, server.ID, err, remedy)
		}
		return nil
	})
}

// mayBeRestricted reports whether record needs protocol.RecordRestrictedSalvage. Its server clears IsLocal for a sealed
// volume, and sets HasDamagedLog, which CoversAll overrides.
func mayBeRestricted(placement *clustermap.Placement, record *protocol.SalvageRecord) bool {
	isUnsealed := placement.Generation == 0
	mayHaveLog := isUnsealed || record.LogNeedleCount > 0
	return record.IsLocal && isUnsealed || !record.CoversAll && mayHaveLog || record.RetiredEpoch != clustermap.Epoch{}
}

package replica

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// maxFillCount bounds the needles that one FillMirrorLogs has in flight.
const maxFillCount = 4

// partialLogs holds, as bits by the index in Placement.Replicas, the logs of a mirror that may lack needles of the local one.
type partialLogs struct {
	// skipped has those that an append has missed since the last fill began, and filling those of the running fill.
	skipped, filling atomic.Uint32
	// wasCompared is set once this boot has begun a fill, because an earlier one may have skipped logs.
	wasCompared atomic.Bool
}

func (p *partialLogs) getMask() uint8 { return uint8(p.skipped.Load() | p.filling.Load()) }

// markSkippedLogs follows a local append to a mirror that only holders have stored too.
func (s *Store) markSkippedLogs(volume clustermap.VolumeID, holders []transport.Peer) {
	r, placement := s.getReplica(volume), s.members.GetPlacement(volume)
	if r == nil || placement == nil {
		return
	}
	for index, id := range placement.Replicas {
		hasNeedle := id == s.node.ID || slices.ContainsFunc(holders, func(holder transport.Peer) bool { return holder.ID == id })
		if bit := uint32(1) << index; !hasNeedle && r.partialLogs.skipped.Or(bit)&bit == 0 {
			s.node.MarkChanged(volume)
		}
	}
}

// FillMirrorLogs copies to the responsive logs of a writable mirror what they have missed of the local one. It needs no
// peer site. One call at a time may run for a volume.
func (s *Store) FillMirrorLogs(ctx context.Context, placement *clustermap.Placement) {
	r := s.getReplica(placement.Volume)
	if r == nil {
		return
	}
	state := &r.partialLogs
	isFirstCall := !state.wasCompared.Swap(true) && len(s.ListSyncedNeedleIDs(placement.Volume)) > 0
	for index, id := range placement.Replicas {
		bit, peer := uint32(1)<<index, s.node.GetPeer(id)
		wasSkipped := state.skipped.Load()&bit != 0
		if id == s.node.ID || !wasSkipped && !isFirstCall {
			continue
		}
		if wasSkipped {
			state.filling.Store(bit)
			state.skipped.And(^bit)
		}
		if s.node.Client.Peers.IsUnresponsive(peer.Address) || s.fillLog(ctx, placement.Volume, peer) != nil {
			state.skipped.Or(bit)
		}
		if state.filling.Store(0); wasSkipped != (state.skipped.Load()&bit != 0) {
			s.node.MarkChanged(placement.Volume)
		}
	}
}

func (s *Store) fillLog(ctx context.Context, volume clustermap.VolumeID, peer transport.Peer) error {
	isShared, err := s.ListMirroredNeedles(ctx, volume, []transport.Peer{peer})
	if err != nil {
		return err
	}
	missing := slices.DeleteFunc(s.ListSyncedNeedleIDs(volume), func(id photoid.ID) bool { return isShared[id] })
	return parallel.RunUntilError(ctx, missing, maxFillCount, func(ctx context.Context, id photoid.ID) error {
		if isDeleted, err := s.members.IsDeleted(id); isDeleted || err != nil {
			return err
		}
		section, err := s.Find(id)
		if err != nil {
			return err
		}
		record, err := section.Read()
		if err != nil {
			return err
		}
		defer record.Release()
		header, content, err := needle.Verify(id, record.Bytes)
		if err != nil {
			return err
		}
		return s.replicateNeedle(ctx, peer, header, content, func() {})
	})
}

package replica

import (
	"context"
	"fmt"
	"maps"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// ListNeedlesFrom returns the synced needles that a caught-up log has after cursor. It waits for no append.
func (s *Store) ListNeedlesFrom(volume clustermap.VolumeID, cursor protocol.LogCursor) (*protocol.FollowLogResponse, error) {
	r := s.getReplica(volume)
	switch {
	case r == nil:
		return nil, s.newNoLogError(volume)
	case !r.isCaughtUp():
		return nil, s.newRecoveringError(volume)
	case cursor.BootID != 0 && cursor.BootID != r.bootID:
		return nil, errcode.Conflict.Errorf("log of volume %s on server %s was reopened", volume, s.node.ID)
	}
	response := &protocol.FollowLogResponse{Next: protocol.LogCursor{BootID: r.bootID, Offset: cursor.Offset}}
	for _, entry := range r.log.ListNeedlesFrom(cursor.Offset) {
		response.Needles = append(response.Needles, protocol.NeedleSummary{ID: entry.ID, RecordSize: entry.RecordSize})
		response.Next.Offset = entry.RecordOffset + int64(entry.RecordSize)
	}
	return response, nil
}

// ListMirroredNeedles returns the needles that the local log of a writable volume and those on peers all have.
func (s *Store) ListMirroredNeedles(ctx context.Context, volume clustermap.VolumeID, peers []transport.Peer) (map[photoid.ID]bool, error) {
	placement, err := s.getWritablePlacement(volume)
	if err != nil {
		return nil, err
	}
	request, logCounts := &protocol.ListNeedlesRequest{Route: s.node.Map.BuildRoute(placement)}, map[photoid.ID]int{}
	for listing := range parallel.Stream(peers, func(peer transport.Peer) (*protocol.ListNeedlesResponse, error) {
		return protocol.ListNeedles.CallWithTimeout(ctx, baseTransferTimeout, s.node.Client, peer, request)
	}) {
		if listing.Err != nil {
			return nil, fmt.Errorf("list the log on server %s: %w", listing.Item.ID, listing.Err)
		}
		for _, listed := range listing.Value.Needles {
			logCounts[listed.ID]++
		}
	}
	isMirrored := map[photoid.ID]bool{}
	for _, id := range s.ListSyncedNeedleIDs(volume) {
		isMirrored[id] = logCounts[id] == len(peers)
	}
	maps.DeleteFunc(isMirrored, func(_ photoid.ID, isInAllLogs bool) bool { return !isInAllLogs })
	return isMirrored, nil
}

// AppendMirrored returns once the local log of a mirror and those on peers have synced the needle. Any replica may call
// it, because the needle has its key. It stores no upload mark, because the logs of a mirror prove no absence.
func (s *Store) AppendMirrored(ctx context.Context, header needle.Header, content []byte, peers []transport.Peer) error {
	request := &protocol.ReplicateRequest{ID: header.ID, ContentType: header.ContentType, Primary: s.node.ID, PrimaryVersion: s.node.Self().Version}
	if err := s.appendAsSecondary(ctx, request, content); err != nil {
		return err
	}
	s.markSkippedLogs(header.ID.Volume, peers)
	err := parallel.RunAll(peers, clustermap.ReplicaCount, func(secondary transport.Peer) error {
		return s.replicateNeedle(ctx, secondary, header, content, func() {})
	})
	if err != nil {
		s.markSkippedLogs(header.ID.Volume, nil)
	}
	return err
}

// describeAbsence returns the error for a needle that a caught-up log lacks, if the log is a mirror's or obsolete.
func (s *Store) describeAbsence(id photoid.ID) error {
	if placement := s.members.GetPlacement(id.Volume); placement != nil && placement.Origin != 0 && placement.Generation == 0 {
		err := errcode.Convert(errcode.Unavailable.Errorf("the mirror of volume %s lacks photo %s, which only the peer site may have", id.Volume, id.Redacted()))
		err.Reason = errcode.NotImported
		return err
	}
	// The index may have more needles than the log.
	return s.node.AttachRoute(id.Volume, s.newNoLogError(id.Volume))
}

// isOriginal reports whether the server's log of volume has taken the uploads.
func (s *Store) isOriginal(volume clustermap.VolumeID) bool {
	placement := s.members.GetPlacement(volume)
	return placement != nil && placement.Origin == 0
}

package discard

import (
	"context"
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// tombstonePageLength limits the tombstones of one call to 64 KiB.
const tombstonePageLength = 4096

// DeleteReplacedIDs stores a tombstone for each of ids on the last members of volume, if the salvage of an earlier release has fenced it.
// Such a volume takes no delete, and the salvage that reopens it merges these journals before any read. It ignores the IDs of
// other volumes. Leader's transport must authenticate as a node.
func (d *Discarder) DeleteReplacedIDs(ctx context.Context, volume clustermap.VolumeID, ids []photoid.ID) error {
	var tombstones []tombstone.Tombstone
	for _, id := range ids {
		if id.Volume == volume {
			tombstones = append(tombstones, tombstone.New(id, tombstone.UnknownRecordSize))
		}
	}
	if len(tombstones) == 0 {
		return nil
	}
	placement, err := d.fetchPlacement(ctx, volume)
	if err != nil {
		return err
	}
	if placement == nil || !placement.MayBeExported() {
		return errcode.InvalidArgument.Errorf("volume %s is not fenced by an earlier release's salvage: omit --replaced-ids, and delete photos with bellstore delete", volume)
	}
	members, err := d.fetchLiveServers(ctx)
	if err != nil {
		return err
	}
	members = slices.DeleteFunc(members, func(server clustermap.Server) bool { return !slices.Contains(placement.Members[:], server.ID) })
	if len(members) < clustermap.MinIntactJournalCount {
		return errcode.Unavailable.Errorf("%d members of volume %s are live, expected at least %d", len(members), volume, clustermap.MinIntactJournalCount)
	}
	return parallel.RunUntilError(ctx, members, maxConcurrentCallCount, func(ctx context.Context, member clustermap.Server) error {
		for page := range slices.Chunk(tombstones, tombstonePageLength) {
			requests := []protocol.TombstoneRequest{{Route: &clustermap.Route{Placement: placement}, Tombstones: tombstone.EncodeList(page)}}
			results, err := protocol.StoreTombstones.CallWithTimeout(ctx, d.Timeout, d.Leader.GetTransport(), transport.NewPeer(member), &requests)
			if err == nil && (*results)[0].Error != nil {
				err = (*results)[0].Error
			}
			if err != nil {
				return fmt.Errorf("delete the replaced IDs of volume %s on server %s: %w", volume, member.ID, err)
			}
		}
		return nil
	})
}

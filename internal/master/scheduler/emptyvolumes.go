package scheduler

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// listingTimeout is the time after which a volume whose primary has not replied counts as not empty.
const listingTimeout = 2 * time.Second

// findEmptyVolumes returns the volumes that a seal of all volumes skips: those that had acknowledged no
// upload when request arrived. A report can be a second old, so only a caught-up primary's listing proves it.
func (s *Scheduler) findEmptyVolumes(ctx context.Context, request *protocol.Operation) []clustermap.VolumeID {
	if request.Kind != protocol.OperationSeal || !request.All {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	volumes := parallel.Map(s.listReportedEmptyVolumes(), func(placement *clustermap.Placement) clustermap.VolumeID {
		listing, err := s.config.Servers.ListNeedles(ctx, s.getPeer(placement.Replicas[0]), &protocol.ListNeedlesRequest{Route: s.state.Map.BuildRoute(placement)})
		if err != nil || !listing.IsCaughtUp || len(listing.Needles) > 0 {
			return 0
		}
		return placement.Volume
	})
	return slices.DeleteFunc(volumes, func(volume clustermap.VolumeID) bool { return volume == 0 })
}

// listReportedEmptyVolumes returns only volumes of the pool, whose size therefore bounds the listings.
func (s *Scheduler) listReportedEmptyVolumes() (placements []*clustermap.Placement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, placement := range s.state.Map.ListWritable() {
		if entry := s.getVolume(placement.Volume); entry.acceptsUploads && entry.status.NeedleCount == 0 {
			placements = append(placements, placement)
		}
	}
	return placements
}

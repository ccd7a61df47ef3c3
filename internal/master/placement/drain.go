package placement

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// MeasureDrainShortfall returns the bytes of the shards of sources for which no other server has room, apart from
// its reserve for compactions. It uses up the spare space of p. Call PlanSpace first.
func (p *Policy) MeasureDrainShortfall(volumes []VolumeUsage, sources []clustermap.ServerID) (missingBytes int64) {
	for _, volume := range volumes {
		excluded, size := slices.Concat(volume.Placement.Members[:], sources), estimateShardSize(volume.NeedleBytes)
		for _, member := range volume.Placement.Members {
			if size == 0 || !slices.Contains(sources, member) {
				continue
			}
			var target *Candidate
			for _, candidate := range p.candidates {
				if candidate.IsLive && (target == nil || candidate.spareBytes > target.spareBytes) && !slices.Contains(excluded, candidate.ID) {
					target = candidate
				}
			}
			switch {
			case target == nil: // The move reports that it has no target.
			case target.spareBytes < size:
				missingBytes += size
			default:
				target.spareBytes -= size
				excluded = append(excluded, target.ID)
			}
		}
	}
	return missingBytes
}

package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// NeedsAbsentShards reports whether a shard that no live server reports may restore photos of a volume.
// That shard may be of any generation, committed or not, and on a server that lost its slot at any time.
func NeedsAbsentShards(record *Record, status *protocol.VolumeStatus) bool {
	if record.Placement.State == clustermap.Sealing {
		return status.ReplicaCount == 0
	}
	return record.Placement.State == clustermap.Sealed && (status.MayLackPhotos || status.ShardCount < clustermap.DataShardCount)
}

// MayHoldAbsentShard reports whether the server may have a shard of a volume that no report of a live server shows.
// hasReport is set if its last inventory has any file of that volume: a member may have stored a shard after it.
func (s ServerState) MayHoldAbsentShard(hasReport bool) bool {
	return s.HasFailedDirectory || !s.IsLive && (hasReport || s.HasUnknownFiles)
}

// mayHoldNeededShard reports whether the volume may depend on a shard of server that no job can read now.
func (p *pass) mayHoldNeededShard(server clustermap.ServerID) bool {
	hasReport := slices.ContainsFunc(p.allReports, func(report Report) bool { return report.Server == server })
	return NeedsAbsentShards(p.record, &p.decision.Status) && p.GetServer(server).MayHoldAbsentShard(hasReport)
}

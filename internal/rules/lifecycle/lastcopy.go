package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// GetToleranceAfterStop is GetProvenFailureTolerance, extended to the photos that an incomplete index lacks. It is
// negative if a server in isStopped may hold their last copy. environment shows those servers as not live.
func GetToleranceAfterStop(environment *Environment, record *Record, reports []Report, isStopped map[clustermap.ServerID]bool) int {
	tolerance := GetProvenFailureTolerance(environment, record, reports)
	view := newInventory(record.Placement, reports, environment.GetServer)
	generation := view.describeGeneration()
	if !view.isSealed() || !generation.IsIncomplete {
		return tolerance
	}
	logTolerance := view.countReports((*Report).hasCompleteLog) - 1
	for server := range isStopped {
		if environment.GetServer(server).HasUnknownFiles && !record.acknowledgesLossOf(generation) {
			tolerance = min(tolerance, logTolerance)
		}
	}
	for index := range reports {
		switch report := &reports[index]; {
		case !report.mayHoldOmittedPhotos(record, generation):
		case isStopped[report.Server]:
			tolerance = min(tolerance, logTolerance)
		case environment.GetServer(report.Server).IsLive:
			tolerance = min(tolerance, max(logTolerance, 0))
		}
	}
	return tolerance
}

// mayHoldOmittedPhotos reports whether the server has a file that may supply photos which the incomplete generation
// lacks. Once their loss is acknowledged, only an undamaged log counts, because the other files may stay for good.
func (r *Report) mayHoldOmittedPhotos(record *Record, generation protocol.ShardReport) bool {
	hasNeedles := r.hasLog() && r.Replica.NeedleCount > 0
	if record.acknowledgesLossOf(generation) {
		return hasNeedles && !r.Replica.IsDamaged
	}
	return hasNeedles || r.HasUnreadableLog || slices.ContainsFunc(r.Shards, func(shard protocol.ShardReport) bool {
		return shard.IsIrreplaceable && shard.Generation != generation.Generation || slices.Contains(generation.RetainedGenerations, shard.Generation)
	})
}

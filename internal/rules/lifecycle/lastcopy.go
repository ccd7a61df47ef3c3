package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// GetToleranceAfterStop is GetProvenFailureTolerance, extended to the photos that an incomplete index lacks. It is
// negative if a server in isStopped may hold their last copy. environment shows those servers as not live.
func (p *Planner) GetToleranceAfterStop(environment *Environment, record *Record, reports []Report, isStopped map[clustermap.ServerID]bool) int {
	tolerance := GetProvenFailureTolerance(environment, record, reports)
	view := newInventory(record.Placement, reports, environment.GetServer)
	generation := view.describeGeneration()
	// A volume without an acknowledged upload has no photo to lack. Without the quorum that proves it, tolerance is negative already.
	hasUpload := generation.NeedleCount > 0 || slices.ContainsFunc(reports, func(report Report) bool { return report.HasUploadMark })
	if !view.isSealed() || !generation.IsIncomplete || !hasUpload {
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
		case !p.mayHoldOmittedPhotos(report, record, generation):
		case isStopped[report.Server]:
			tolerance = min(tolerance, logTolerance)
		case environment.GetServer(report.Server).IsLive:
			tolerance = min(tolerance, max(logTolerance, 0))
		}
	}
	return tolerance
}

// mayHoldOmittedPhotos reports whether the server has a file that may supply photos which the incomplete generation
// lacks. Once their loss is acknowledged, only a log that awaits its encode counts, because the other files may stay for good.
func (p *Planner) mayHoldOmittedPhotos(report *Report, record *Record, generation protocol.ShardReport) bool {
	if record.acknowledgesLossOf(generation) {
		return p.progress.hasUnencodedLog(report, generation.Generation)
	}
	hasNeededLog := report.hasNeedles()
	if p.progress != nil && p.progress.logs.awaitsLateReplica {
		hasNeededLog = p.progress.hasUnencodedLog(report, generation.Generation)
	}
	return hasNeededLog || report.HasUnreadableLog || slices.ContainsFunc(report.Shards, func(shard protocol.ShardReport) bool {
		return shard.IsIrreplaceable && shard.Generation != generation.Generation || slices.Contains(generation.RetainedGenerations, shard.Generation)
	})
}

func (r *Report) hasNeedles() bool { return r.hasLog() && r.Replica.NeedleCount > 0 }

// hasUnencodedLog reports whether the log of report may have an intact needle that generation lacks. p may be nil.
func (p *progress) hasUnencodedLog(report *Report, generation clustermap.Generation) bool {
	if p == nil || p.logs.generation != generation || !report.hasNeedles() {
		return report.hasNeedles()
	}
	version := report.getLogVersion()
	isIndexed := !p.logs.hasMissingNeedles && slices.Contains(p.logs.checked, version)
	return !isIndexed && !slices.Contains(p.logs.encoded, version)
}

// limitToleranceToLogs extends the FailureTolerance of the status to the photos that only logs hold. It follows
// the steps, whose priorities use the tolerance of the shards, because their repair protects no log.
func (p *pass) limitToleranceToLogs() {
	status := &p.decision.Status
	if status.IsIncomplete && p.countReports(func(report *Report) bool { return p.hasUnencodedLog(report, p.placement.Generation) }) > 0 {
		status.FailureTolerance = min(status.FailureTolerance, max(status.ReplicaCount-1, 0))
	}
}

// IsNeededForSalvage reports whether a server in isStopped may have a file that a salvage of the fenced volume has
// yet to read, or to read again. environment shows the servers as they are before the stop.
func IsNeededForSalvage(environment *Environment, record *Record, reports []Report, isStopped map[clustermap.ServerID]bool) bool {
	placement := record.GetEffectivePlacement()
	view := newInventory(placement, reports, environment.GetServer)
	if view.isSalvageExhaustive() {
		return false
	}
	getServer := func(id clustermap.ServerID) ServerState {
		state := environment.GetServer(id)
		state.IsDraining = isStopped[id]
		return state
	}
	for server := range isStopped {
		if len(record.UnsalvagedServers) > 0 && MayHoldSalvageSource(record, server, reports, getServer) {
			return true
		}
	}
	isRetired := placement.State == clustermap.Retired
	// A retirement has found no evidence missing, and the journals that it leaves must not count for every later disk failure.
	awaitsSalvage := slices.ContainsFunc(view.listRunningReports(), (*Report).hasUnsalvagedPhotos) || !isRetired && view.describeMissingEvidence(environment) != ""
	if awaitsSalvage && view.losesSalvageSource(isStopped) {
		return true
	}
	if isRetired {
		// The operator has given up the servers that are down.
		return false
	}
	for server := range isStopped {
		// A salvage also needs the journals.
		if environment.GetServer(server).HasUnknownFiles || placement.State == clustermap.Salvaging && slices.Contains(placement.Members[:], server) {
			return true
		}
	}
	return slices.ContainsFunc(reports, func(report Report) bool { return isStopped[report.Server] && report.hasUnsalvagedPhotos() })
}

// losesSalvageSource reports whether a running server in isStopped has a file that the next salvage needs: one of too few journals,
// a shard or a log. An earlier salvage may have read those, but they decode further photos together with the unread ones.
func (v *inventory) losesSalvageSource(isStopped map[clustermap.ServerID]bool) bool {
	return slices.ContainsFunc(v.listRunningReports(), func(report *Report) bool {
		isJournalNeeded := v.isJournalNeeded(report, func(server clustermap.ServerID) bool { return isStopped[server] })
		return isStopped[report.Server] && (isJournalNeeded || len(report.Shards) > 0 || report.hasNeedles() || report.HasUnreadableLog)
	})
}

// isJournalNeeded reports whether report has an intact journal of a last member, and a salvage has too few without the servers that match isStopped.
func (v *inventory) isJournalNeeded(report *Report, isStopped func(clustermap.ServerID) bool) bool {
	hasJournal := func(report *Report) bool {
		return slices.Contains(v.placement.Members[:], report.Server) && report.Epoch != clustermap.Epoch{} && !report.HasDamagedJournal
	}
	return hasJournal(report) && v.countReports(func(other *Report) bool { return hasJournal(other) && !isStopped(other.Server) }) < clustermap.MinIntactJournalCount
}

// isJournalNeededAfterDrains reports whether a running server has photos that no salvage could save without the journal of the draining server.
func (v *inventory) isJournalNeededAfterDrains(server clustermap.ServerID, getServer func(clustermap.ServerID) ServerState) bool {
	return !v.isSalvageExhaustive() && slices.ContainsFunc(v.listRunningReports(), (*Report).hasUnsalvagedPhotos) &&
		v.isJournalNeeded(v.getReport(server), func(other clustermap.ServerID) bool { return getServer(other).IsDraining })
}

package lifecycle

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// renewedCheckLifetime is the time for which a check that RenewLogCheck has started serves further calls. A caller
// that repeats its question thus gets the result of a check that is slower than one call.
const renewedCheckLifetime = 30 * time.Second

// RenewLogCheck makes the check of the logs due if one of them, on a server in isStopped, has needles that were unreadable.
// A read error may have ended since. It returns IsLogCheckPending. The caller must then call Plan.
func (p *Planner) RenewLogCheck(isStopped map[clustermap.ServerID]bool, now time.Time) bool {
	if p.progress == nil || !slices.ContainsFunc(p.progress.logs.checked, func(log logVersion) bool { return isStopped[log.server] }) {
		return false
	}
	if logs := &p.progress.logs; logs.hasMissingNeedles && !p.IsLogCheckPending() && !logs.hasRenewedCheck(now) {
		logs.checkTime, logs.renewalTime = time.Time{}, now
	}
	return p.IsLogCheckPending()
}

// hasRenewedCheck reports whether the last check is recent, and is no periodic one.
func (l *logProgress) hasRenewedCheck(now time.Time) bool {
	return now.Sub(l.checkTime) < renewedCheckLifetime && l.checkTime.Sub(l.renewalTime) < logCheckInterval
}

// IsLogCheckPending reports whether the last result on the unreadable needles of the logs is outdated.
func (p *Planner) IsLogCheckPending() bool {
	return p.progress != nil && p.progress.logs.hasMissingNeedles && p.progress.logs.checkTime.IsZero()
}

// GetToleranceAfterStop returns the failure tolerance without the servers in isStopped, which environment shows as not live.
// Unlike that of the status, it is negative unless the live servers are known to serve every photo, or if a stopped server
// may hold the last copy of a photo that an incomplete index lacks. It uses only Now, Incarnation and GetServer of environment.
func (p *Planner) GetToleranceAfterStop(environment *Environment, record *Record, reports []Report, isStopped map[clustermap.ServerID]bool) int {
	view := newInventory(record.Placement, reports, environment.GetServer)
	view.isNew = isNewVolume(environment, record)
	copies, generation := view.describeCopies(), view.describeGeneration()
	// A volume without an acknowledged upload has no photo to lack. Without the quorum that proves it, the result is negative anyway.
	hasUpload := view.mayHaveUpload() || slices.ContainsFunc(reports, func(report Report) bool { return report.HasUploadMark })
	if !view.isSealed() || !generation.IsIncomplete || !hasUpload {
		return copies.Assess().FailureTolerance
	}
	for server := range isStopped {
		copies.NeedsLog = copies.NeedsLog || environment.GetServer(server).HasUnknownFiles && !record.acknowledgesLossOf(generation)
	}
	hasLiveHolder := false
	for index := range reports {
		if report := &reports[index]; p.mayHoldOmittedPhotos(report, record, generation) {
			copies.NeedsLog = copies.NeedsLog || isStopped[report.Server]
			hasLiveHolder = hasLiveHolder || environment.GetServer(report.Server).IsLive
		}
	}
	if hasLiveHolder && countCompleteLogs(&copies) == 0 {
		return min(copies.Assess().FailureTolerance, 0)
	}
	copies.NeedsLog = copies.NeedsLog || hasLiveHolder
	return copies.Assess().FailureTolerance
}

// mayHoldOmittedPhotos reports whether the server has a file that may supply photos which the incomplete generation
// lacks. Once their loss is acknowledged, only a log that awaits its check or encode counts, because the other files may stay for good.
func (p *Planner) mayHoldOmittedPhotos(report *Report, record *Record, generation protocol.ShardReport) bool {
	if record.acknowledgesLossOf(generation) {
		return p.progress.hasUnencodedLog(report, generation.Generation) || report.hasNeedles() && p.IsLogCheckPending()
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

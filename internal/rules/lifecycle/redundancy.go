package lifecycle

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// isServing reports whether the server has caught up with the volume since its start, and can read its files.
func (r *Report) isServing() bool { return r.LeaseEpoch != (clustermap.Epoch{}) && !r.HasStalledFile }

// hasCompleteLog reports whether the log alone could supply every acknowledged photo, also after a restart.
func (r *Report) hasCompleteLog() bool {
	return r.hasLog() && r.Replica.IsCaughtUp && !r.Replica.IsMarked && !r.Replica.IsDamaged && !r.HasStalledFile
}

// redundancy counts the copies that would serve now. The status, the metrics, the priorities of the repairs and
// protocol.CheckStop all derive from it.
type redundancy struct{ memberCount, shardCount, completeLogCount int }

func (v *inventory) countReports(matches func(*Report) bool) (count int) {
	for _, report := range v.reports {
		if matches(report) {
			count++
		}
	}
	return count
}

// countLogs counts the logs on live servers, complete or not.
func (v *inventory) countLogs() int { return v.countReports((*Report).hasLog) }

// isEmpty reports whether no live server knows of an upload. Only a quorum of serving members proves that there was none.
func (v *inventory) isEmpty() bool {
	return v.countReports(func(report *Report) bool {
		return report.HasUploadMark || report.hasLog() && report.Replica.NeedleCount > 0
	}) == 0
}

func (v *inventory) countCopies() redundancy {
	isServing := func(holder Holder) bool { return v.getReport(holder.Server).isServing() }
	counts := redundancy{
		memberCount:      v.countSlots(isServing),
		shardCount:       v.countSlots(func(holder Holder) bool { return isServing(holder) && v.hasIntactShard(holder) }),
		completeLogCount: v.countReports((*Report).hasCompleteLog),
	}
	if !v.isSealed() && v.isEmpty() {
		// The servers report a new volume a moment after its creation, and have no photo to lack.
		if counts.completeLogCount = v.liveReplicaCount; v.isNew {
			counts.memberCount = v.liveSlotCount
		}
	}
	return counts
}

// getFailureTolerance returns the number of further failures after which every photo is certain to be readable.
func (v *inventory) getFailureTolerance(counts redundancy) int {
	tolerance := counts.shardCount - clustermap.DataShardCount
	if !v.isSealed() {
		tolerance = min(counts.memberCount-clustermap.QuorumSize, counts.completeLogCount-1)
	}
	return min(tolerance, v.countIntactJournals()-clustermap.MinIntactJournalCount)
}

// mayServeFromPartialLogs reports whether the live logs may together hold every photo that any server still has.
func (v *inventory) mayServeFromPartialLogs() bool {
	return v.countReports(func(report *Report) bool {
		return report.hasLog() && !report.HasStalledFile && (!report.Replica.IsMarked || v.liveReplicaCount == len(v.placement.Replicas))
	}) > 0
}

// assessRedundancy sets the Health and the FailureTolerance of status, whose other fields are set.
func (v *inventory) assessRedundancy(status *protocol.VolumeStatus) {
	counts := v.countCopies()
	// With an incomplete index, some photos may exist only in the logs.
	isFullyRedundant := counts.shardCount == clustermap.ShardCount && (!status.IsIncomplete || len(v.placement.Replicas) == 0)
	if !v.isSealed() {
		isFullyRedundant = counts.memberCount == clustermap.ShardCount && counts.completeLogCount >= clustermap.ReplicaCount && !v.hasMarkedLog()
		if counts.completeLogCount == 0 && v.mayServeFromPartialLogs() {
			counts.completeLogCount = 1
		}
	}
	switch status.FailureTolerance = v.getFailureTolerance(counts); {
	case status.FailureTolerance < 0:
		status.Health = protocol.Unreadable
	case !isFullyRedundant:
		status.Health = protocol.Degraded
	case status.MayLackPhotos:
		status.Health = protocol.Incomplete
	default:
		status.Health = protocol.Healthy
	}
}

// GetProvenFailureTolerance is the FailureTolerance of AssessVolume without its benefit of the doubt: it is
// negative unless the live servers are known to serve every photo. It uses only Now, Incarnation and GetServer of environment.
func GetProvenFailureTolerance(environment *Environment, record *Record, reports []Report) int {
	view := newInventory(record.Placement, reports, environment.GetServer)
	view.isNew = isNewVolume(environment, record)
	return view.getFailureTolerance(view.countCopies())
}

// isNewVolume reports whether the members may not have reported the volume yet. The record of an earlier
// incarnation may come from a backup, and the volume may have taken uploads on other servers since.
func isNewVolume(environment *Environment, record *Record) bool {
	isFirstEpoch := getEpoch(record.Placement) == clustermap.Epoch{Incarnation: environment.Incarnation, Counter: 1}
	return isFirstEpoch && environment.Now.Sub(record.ScrubTime).Abs() < catchUpTimeout
}

// explainUncountedCopies names a live server whose copy does not count, unless the volume waits for something else.
func (p *pass) explainUncountedCopies() {
	if p.isNew && p.countSlots(p.hasLease) < p.liveSlotCount {
		p.wakeAt(p.toMonotonic(p.record.ScrubTime).Add(catchUpTimeout))
	}
	if health := p.decision.Status.Health; health != protocol.Degraded && health != protocol.Unreadable {
		return
	}
	for _, server := range p.placement.Holders() {
		switch report := p.getReport(server); {
		case !p.GetServer(server).IsLive:
		case report.HasStalledFile:
			p.waitFor("a disk of server %s completes no read", server)
		case !report.isServing():
			p.waitFor("server %s has not caught up", server)
		case !p.isSealed() && p.placement.HasReplica(server) && !report.hasCompleteLog():
			p.waitFor("the log on server %s is damaged or has not caught up", server)
		}
	}
}

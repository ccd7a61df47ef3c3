package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/tolerance"
)

// isServing reports whether the server has caught up with the volume since its start, and can read its files.
func (r *Report) isServing() bool { return r.SyncedEpoch != (clustermap.Epoch{}) && !r.HasStalledFile }

// hasCompleteLog reports whether the log alone could supply every acknowledged photo, also after a restart.
func (r *Report) hasCompleteLog() bool {
	return r.hasLog() && r.Replica.IsCaughtUp && !r.Replica.IsMarked && !r.Replica.IsDamaged && !r.HasStalledFile
}

// hasPartialMirrorLog reports whether another replica, live or not, has copied needles from the peer site without server.
func (v *inventory) hasPartialMirrorLog(server clustermap.ServerID) bool {
	index := slices.Index(v.placement.Replicas, server)
	return v.placement.Origin != 0 && index >= 0 && slices.ContainsFunc(v.allReports, func(report Report) bool {
		return report.Replica != nil && report.Replica.PartialLogMask&(1<<index) != 0
	})
}

// hasFault omits HasDamagedJournal, which a new journal has too until it has caught up.
func (r *Report) hasFault() bool {
	return r.HasStalledFile || r.Replica != nil && (r.Replica.IsMarked || r.Replica.IsDamaged)
}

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
// The uploads of an imported volume were to another cluster.
func (v *inventory) isEmpty() bool {
	return v.placement.Origin == 0 && v.countReports(func(report *Report) bool {
		return report.HasUploadMark || report.hasLog() && report.Replica.NeedleCount > 0
	}) == 0
}

// describeCopies returns the copies that would serve now. The status, the metrics, the priorities of the repairs and
// protocol.CheckStop all derive from it.
func (v *inventory) describeCopies() tolerance.Volume {
	copies := tolerance.Volume{Servers: make([]tolerance.Server, 0, clustermap.ShardCount), NeedsShards: v.isSealed(), NeedsLog: !v.isSealed()}
	// The servers report a new volume a moment after its creation, and have no photo to lack.
	isEmpty := !v.isSealed() && v.isEmpty() || v.isNew && v.placement.IsWritableMirror()
	addServer := func(holder Holder) {
		state, report := v.getServer(holder.Server), v.getReport(holder.Server)
		if !state.IsLive {
			return
		}
		server := tolerance.Server{ID: holder.Server, Rack: state.Rack, Slot: holder.Slot, CutPeers: state.CutPeers, HasCompleteLog: report.hasCompleteLog()}
		// An upload needs every replica and a quorum of members, but one server's report of it can precede the others' first reports.
		isReportPending := v.awaitsFirstReports && !report.hasFault()
		if isEmpty || isReportPending {
			server.HasCompleteLog = v.placement.HasReplica(holder.Server)
		}
		server.HasCompleteLog = server.HasCompleteLog && !v.hasPartialMirrorLog(holder.Server)
		if holder.Slot != tolerance.NoSlot {
			server.IsServing = report.isServing() || isEmpty && v.isNew || isReportPending
			server.HasShard, server.HasIntactJournal = v.hasIntactShard(holder), !report.HasDamagedJournal || isReportPending
		}
		if v.placement.NeedsTombstones {
			server.IsServing = false
		}
		copies.Servers = append(copies.Servers, server)
	}
	for slot, server := range v.placement.Holders() {
		addServer(Holder{server, slot})
	}
	logHolders := slices.Clone(v.placement.Replicas)
	for _, report := range v.reports {
		if report.hasLog() && !v.placement.HasReplica(report.Server) {
			logHolders = append(logHolders, report.Server)
		}
	}
	for _, server := range logHolders {
		if !v.placement.HasMember(server) {
			addServer(Holder{server, tolerance.NoSlot})
		}
	}
	return copies
}

func countCompleteLogs(copies *tolerance.Volume) (count int) {
	for _, server := range copies.Servers {
		if server.HasCompleteLog {
			count++
		}
	}
	return count
}

// relyOnPartialLog makes the volume depend on the log of one matching server, unless it has a complete log.
func (v *inventory) relyOnPartialLog(matches func(*Report) bool) {
	index := slices.IndexFunc(v.copies.Servers, func(server tolerance.Server) bool { return matches(v.getReport(server.ID)) })
	if index < 0 {
		return
	}
	if v.copies.NeedsLog = true; countCompleteLogs(&v.copies) == 0 {
		v.copies.Servers[index].HasCompleteLog = true
	}
}

// mayServeFromLog reports whether the live logs, with that of report, may hold every photo that any server still has.
func (v *inventory) mayServeFromLog(report *Report) bool {
	return report.hasLog() && !report.HasStalledFile && (!report.Replica.IsMarked || v.liveReplicaCount == len(v.placement.Replicas))
}

// assessRedundancy sets the fields of status that depend on the number of copies. Its other fields are set.
func (v *inventory) assessRedundancy(status *protocol.VolumeStatus) {
	v.copies = v.describeCopies()
	var servingSlots clustermap.SlotSet
	for _, server := range v.copies.Servers {
		if server.IsServing && (server.HasShard || !v.isSealed()) {
			servingSlots.AddSlot(server.Slot)
		}
	}
	isFullyRedundant := servingSlots.CountSlots() == clustermap.ShardCount
	if v.isSealed() {
		// With an incomplete index, some photos may exist only in the logs.
		isFullyRedundant = isFullyRedundant && (!status.IsIncomplete || len(v.placement.Replicas) == 0)
		status.IsSizeUnknown = status.ShardCount == 0
	} else {
		isFullyRedundant = isFullyRedundant && countCompleteLogs(&v.copies) >= clustermap.ReplicaCount && !v.hasMarkedLog()
		isProvenEmpty := v.isEmpty() && servingSlots.CountSlots() >= clustermap.ReadQuorumSize
		status.IsSizeUnknown = status.ReplicaCount == 0 && !isProvenEmpty
		v.relyOnPartialLog(v.mayServeFromLog)
	}
	switch status.FailureTolerance = v.copies.GetCopyMargin(); {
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

// reportTolerance extends the status to racks, cut links, and the photos of a sealed volume that only logs hold.
// It follows the steps, which use the number of copies, because their repairs restore no link and protect no log.
func (p *pass) reportTolerance() {
	status := &p.decision.Status
	if status.IsIncomplete {
		p.relyOnPartialLog(func(report *Report) bool { return p.hasUnencodedLog(report, p.placement.Generation) })
	}
	assessment := p.copies.Assess()
	status.FailureTolerance, status.DependsOnRack = assessment.FailureTolerance, assessment.DependsOnRack
	if !assessment.IsLimitedByLinks {
		return
	}
	p.waitFor("links between its members are cut")
	if status.Health = protocol.Unreadable; assessment.IsReadable {
		status.Health, status.FailureTolerance = protocol.Degraded, max(status.FailureTolerance, 0)
	}
}

// isNewVolume reports whether the members may not have reported the volume yet. The record of an earlier
// incarnation may come from a backup, and the volume may have taken uploads on other servers since.
func isNewVolume(environment *Environment, record *Record) bool {
	isFirstEpoch := getEpoch(record.Placement) == clustermap.Epoch{Incarnation: environment.Incarnation, Counter: 1}
	return isFirstEpoch && environment.Now.Sub(record.ScrubTime).Abs() < catchUpTimeout
}

// explainUncountedCopies names a live server whose copy does not count, unless the volume waits for something else.
func (p *pass) explainUncountedCopies() {
	if p.isNew && p.countSlots(p.hasSynced) < p.liveSlotCount || p.awaitsFirstReports && p.decision.Status.ReplicaCount < p.liveReplicaCount {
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
		case !p.isSealed() && p.placement.HasReplica(server) && (!report.hasCompleteLog() || p.hasPartialMirrorLog(server)):
			p.waitFor("the log on server %s is damaged or has not caught up", server)
		}
	}
}

package lifecycle

import (
	"math"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/tolerance"
)

// inventory answers queries about what the live servers store of a volume.
type inventory struct {
	placement *clustermap.Placement
	getServer func(clustermap.ServerID) ServerState
	// reports holds only the reports of live servers.
	reports []*Report
	// sourceReports holds those of the other servers that can be read. They add nothing to a volume's health.
	sourceReports []*Report
	// unreachableReports holds those of the servers that accept no connection, but fetch orders with their heartbeats.
	unreachableReports []*Report
	// allReports also has the last reports of servers that are down.
	allReports       []Report
	liveSlotCount    int
	liveReplicaCount int
	// isNew is the result of isNewVolume.
	isNew bool
	// awaitsFirstReports is set for a new writable volume, unless the reports have just been renewed, as for protocol.CheckStop.
	awaitsFirstReports bool
	// copies is set by getStatus.
	copies tolerance.Volume
}

func newInventory(placement *clustermap.Placement, reports []Report, getServer func(clustermap.ServerID) ServerState) inventory {
	view := inventory{placement: placement, getServer: getServer, allReports: reports, reports: make([]*Report, 0, len(reports))}
	for index := range reports {
		switch state := getServer(reports[index].Server); {
		case state.IsLive:
			view.reports = append(view.reports, &reports[index])
		case state.canBeRead():
			view.sourceReports = append(view.sourceReports, &reports[index])
		case state.Fault == protocol.FaultUnreachable:
			view.unreachableReports = append(view.unreachableReports, &reports[index])
		}
	}
	if placement != nil {
		view.liveSlotCount = view.countSlots(func(holder Holder) bool { return getServer(holder.Server).IsLive })
		for _, replica := range placement.Replicas {
			if getServer(replica).IsLive {
				view.liveReplicaCount++
			}
		}
	}
	return view
}

var emptyReport Report

// getReport returns the report of server, which is empty if the server is unusable or stores nothing. That of
// an unusable server that can be read has only its log.
func (v *inventory) getReport(server clustermap.ServerID) *Report {
	for _, report := range v.reports {
		if report.Server == server {
			return report
		}
	}
	for _, report := range v.sourceReports {
		if report.Server == server {
			return &Report{Server: server, VolumeReport: protocol.VolumeReport{Replica: report.Replica}}
		}
	}
	return &emptyReport
}

// listReadableReports returns the reports whose files a job can read, those of live servers first.
func (v *inventory) listReadableReports() []*Report {
	return append(slices.Clip(v.reports), v.sourceReports...)
}

// countSlots returns the number of distinct slots with a holder that matches.
func (v *inventory) countSlots(matches func(Holder) bool) int {
	return v.placement.SelectSlots(func(slot int, server clustermap.ServerID) bool { return matches(Holder{server, slot}) }).CountSlots()
}

// findIntactShard returns the holder's uncorrupted shard of generation, or nil. Of several copies it
// returns a verified one, and the same one whatever their order.
func (v *inventory) findIntactShard(holder Holder, generation clustermap.Generation) (best *protocol.ShardReport) {
	shards := v.getReport(holder.Server).Shards
	for index := range shards {
		shard := &shards[index]
		if shard.Generation != generation || shard.ShardIndex != holder.Slot || shard.IsCorrupt {
			continue
		}
		if best == nil || shard.IsVerified && (!best.IsVerified || shard.InstallID > best.InstallID) {
			best = shard
		}
	}
	return best
}

func (v *inventory) hasIntactShard(holder Holder) bool {
	return v.findIntactShard(holder, v.placement.Generation) != nil
}

func (v *inventory) hasVerifiedShard(holder Holder) bool {
	shard := v.findIntactShard(holder, v.placement.Generation)
	return shard != nil && shard.IsVerified
}

// countFencedShards counts the intact shards of generation on members whose journal has reached the incarnation
// of epoch. Any other member still accepts a drop order of earlier masters, to which generation is abandoned.
func (v *inventory) countFencedShards(generation clustermap.Generation, epoch clustermap.Epoch) int {
	return v.countSlots(func(holder Holder) bool {
		return v.findIntactShard(holder, generation) != nil && !v.getReport(holder.Server).HasStalledFile &&
			v.getReport(holder.Server).Epoch.Incarnation >= epoch.Incarnation
	})
}

// countIntactJournals counts live slots. With fewer than clustermap.MinIntactJournalCount, no damaged journal can catch up.
func (v *inventory) countIntactJournals() int {
	if !slices.ContainsFunc(v.reports, func(report *Report) bool { return report.HasDamagedJournal }) {
		return v.liveSlotCount
	}
	return v.liveSlotCount - v.countSlots(func(holder Holder) bool { return v.getReport(holder.Server).HasDamagedJournal })
}

func (v *inventory) hasSynced(holder Holder) bool {
	return v.getReport(holder.Server).SyncedEpoch == v.placement.Epoch
}

func (v *inventory) getMember(slot int) Holder { return Holder{v.placement.Members[slot], slot} }

func (v *inventory) isSealed() bool { return v.placement.State == clustermap.Sealed }

// mayHaveUpload agrees with a listing, which takes a volume for empty only without a needle and without the upload mark.
func (v *inventory) mayHaveUpload() bool {
	return !v.placement.MarksBeforeUpload || v.describeGeneration().NeedleCount > 0 ||
		slices.ContainsFunc(v.reports, func(report *Report) bool { return report.HasUploadMark })
}

// hasMarkedLog reports whether a server has detected a loss in its log.
func (v *inventory) hasMarkedLog() bool {
	return slices.ContainsFunc(v.reports, func(report *Report) bool {
		return report.Replica != nil && (report.Replica.IsMarked || report.Replica.IsDamaged)
	})
}

// hasOnlyOldLogs reports whether a volume with uploads has live logs, each of which is rolled back or empty.
func (v *inventory) hasOnlyOldLogs() bool {
	return v.placement.Origin == 0 && !v.isEmpty() && v.countLogs() > 0 && v.countLogs() == v.countReports(func(report *Report) bool {
		return report.hasLog() && (report.Replica.IsRolledBack || report.Replica.NeedleCount == 0)
	})
}

// listCopies returns the shards of the current generation in reports that match, on members or elsewhere.
func (v *inventory) listCopies(reports []*Report, matches func(*protocol.ShardReport) bool) []Holder {
	var copies []Holder
	for _, report := range reports {
		for index := range report.Shards {
			if shard := &report.Shards[index]; shard.Generation == v.placement.Generation && matches(shard) {
				copies = append(copies, Holder{report.Server, shard.ShardIndex})
			}
		}
	}
	return copies
}

func (v *inventory) listIntactCopies(slot int) []Holder {
	return v.listCopies(v.reports, func(shard *protocol.ShardReport) bool { return shard.ShardIndex == slot && !shard.IsCorrupt })
}

// listLogs returns the servers that have a needle log, the caught-up ones first.
func (v *inventory) listLogs() []Holder {
	var caughtUp, others []Holder
	for _, report := range v.listReadableReports() {
		switch {
		case !report.hasLog():
		case report.Replica.IsCaughtUp:
			caughtUp = append(caughtUp, Holder{Server: report.Server})
		default:
			others = append(others, Holder{Server: report.Server})
		}
	}
	return slices.Concat(caughtUp, others)
}

// describeGeneration returns the report of any intact shard of the current generation, or a zero one.
func (v *inventory) describeGeneration() protocol.ShardReport {
	for slot, server := range v.placement.Holders() {
		if shard := v.findIntactShard(Holder{server, slot}, v.placement.Generation); shard != nil {
			return *shard
		}
	}
	return protocol.ShardReport{}
}

func (v *inventory) getStatus() protocol.VolumeStatus {
	generation := v.describeGeneration()
	status := protocol.VolumeStatus{
		Volume: v.placement.Volume, State: v.placement.State, ReplicaCount: v.countReports((*Report).hasCompleteLog),
		MemberCount: v.liveSlotCount, ShardCount: v.countSlots(v.hasIntactShard),
		NeedleCount: generation.NeedleCount, NeedleBytes: generation.NeedleBytes, IsIncomplete: generation.IsIncomplete,
	}
	for _, report := range v.reports {
		if garbageBytes := report.DeletedBytes - generation.ExcludedBytes; garbageBytes > status.GarbageBytes {
			status.GarbageBytes, status.GarbageCount = garbageBytes, report.DeletedCount-generation.ExcludedCount
			if status.IsGarbageCountEstimated = generation.ExcludedBytes > 0 && generation.ExcludedCount == 0; status.IsGarbageCountEstimated {
				status.GarbageCount = int64(math.Round(float64(report.DeletedCount) * float64(garbageBytes) / float64(report.DeletedBytes)))
			}
		}
		if report.hasLog() && !v.isSealed() {
			status.NeedleCount = max(status.NeedleCount, report.Replica.NeedleCount)
			status.NeedleBytes = max(status.NeedleBytes, report.Replica.FileBytes)
		}
	}
	v.correctGarbageCount(&status, generation.ExcludedCount)
	// The tombstones of an import precede its needles, which omit the deleted ones.
	if status.IsUnrestored = v.placement.IsAwaitingImport() && !v.placement.IsFenced(); status.IsUnrestored {
		status.GarbageBytes, status.GarbageCount = 0, 0
	}
	// A volume whose replica died at its creation has an incomplete index too, but no photo to lack.
	status.MayLackPhotos = status.IsIncomplete && v.mayHaveUpload()
	if !v.isSealed() {
		status.MayLackPhotos = status.ReplicaCount == 0 && (v.hasMarkedLog() || v.hasOnlyOldLogs())
	}
	status.MayLackDeletes = v.mayLackDeletes()
	v.assessRedundancy(&status)
	return status
}

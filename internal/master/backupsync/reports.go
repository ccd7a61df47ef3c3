package backupsync

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// isCopied reports whether version has everything that was acknowledged before the oldest of reports was built.
// They are those of the live servers.
func isCopied(version metadata.Version, placement *clustermap.Placement, reports []lifecycle.Report) bool {
	// An acknowledged tombstone is in one of any MinIntactJournalCount journals that have caught up.
	matching := placement.SelectSlots(func(_ int, server clustermap.ServerID) bool {
		report := findReport(reports, server)
		return hasCaughtUp(report, placement) && report.JournalDigest == version.JournalDigest
	})
	if version.JournalDigest == 0 || matching.CountSlots() < clustermap.MinIntactJournalCount || version.Generation != placement.Generation {
		return false
	}
	if placement.Generation != 0 || placement.IsAwaitingImport() {
		return true
	}
	log := findReport(reports, version.LogServer)
	return hasCaughtUpLog(log) && log.Replica.NeedleCount == version.LogNeedleCount && (log.Replica.BootID == 0 || log.Replica.BootID == version.LogBootID)
}

// findReport returns nil for a server that is not live, or stores nothing of the volume.
func findReport(reports []lifecycle.Report, server clustermap.ServerID) *lifecycle.Report {
	if index := slices.IndexFunc(reports, func(report lifecycle.Report) bool { return report.Server == server }); index >= 0 {
		return &reports[index]
	}
	return nil
}

func hasCaughtUp(report *lifecycle.Report, placement *clustermap.Placement) bool {
	return report != nil && report.SyncedEpoch != (clustermap.Epoch{}) && !report.HasDamagedJournal && placement.HasMember(report.Server)
}

func hasCaughtUpLog(report *lifecycle.Report) bool {
	return report != nil && report.Replica != nil && report.Replica.IsCaughtUp
}

// listExecutors returns the servers that can run a backup job, the preferred ones first, and the logs that it reads.
// One caught-up log suffices, and is read by its own server if that is a member. A job takes another after each failure.
func listExecutors(placement *clustermap.Placement, reports []lifecycle.Report, failureCount int) (executors []clustermap.ServerID, logs []lifecycle.Holder) {
	for _, server := range placement.Members {
		if report := findReport(reports, server); hasCaughtUp(report, placement) && !report.HasStalledFile {
			executors = append(executors, server)
		}
	}
	if placement.Generation != 0 {
		return executors, nil
	}
	var caughtUpLogs []lifecycle.Holder
	for _, server := range placement.Replicas {
		report := findReport(reports, server)
		if report != nil && report.Replica != nil {
			logs = append(logs, lifecycle.Holder{Server: server})
		}
		if hasCaughtUpLog(report) {
			caughtUpLogs = append(caughtUpLogs, lifecycle.Holder{Server: server})
		}
	}
	if len(caughtUpLogs) == 0 {
		return executors, logs
	}
	// Only the primary, which is first, has the log in its page cache.
	log := caughtUpLogs[failureCount%len(caughtUpLogs)]
	if slices.Contains(executors, log.Server) && failureCount < len(caughtUpLogs) {
		executors = []clustermap.ServerID{log.Server}
	}
	return executors, []lifecycle.Holder{log}
}

// listShardHolders returns the members with an intact shard of the placement's generation.
func listShardHolders(placement *clustermap.Placement, reports []lifecycle.Report) (holders []lifecycle.Holder) {
	for _, report := range reports {
		for _, shard := range report.Shards {
			if shard.Generation == placement.Generation && !shard.IsCorrupt {
				holders = append(holders, lifecycle.Holder{Server: report.Server, Slot: shard.ShardIndex})
			}
		}
	}
	return holders
}

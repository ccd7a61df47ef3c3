package lifecycle

import "github.com/bellhaven-photos/bellstore/internal/rpc/protocol"

// correctGarbageCount replaces the number of tombstones by that of the needles which they remove, if they may differ.
func (v *inventory) correctGarbageCount(status *protocol.VolumeStatus, excludedCount int64) {
	if v.countReports(func(report *Report) bool { return report.IsSurplusUnknown || report.SurplusDeletedCount != 0 }) == 0 {
		return
	}
	var best *Report
	var maxDeletedCount int64
	for _, report := range v.reports {
		maxDeletedCount = max(maxDeletedCount, report.DeletedCount)
		isCounted := !report.IsSurplusUnknown && report.Epoch == v.placement.Epoch && (v.isSealed() || report.hasCompleteLog())
		if isCounted && (best == nil || report.DeletedCount > best.DeletedCount) {
			best = report
		}
	}
	if best == nil {
		status.IsGarbageCountEstimated = status.GarbageCount > 0
		return
	}
	status.GarbageCount = best.DeletedCount - excludedCount - best.SurplusDeletedCount
	status.IsGarbageCountEstimated = best.DeletedCount < maxDeletedCount
	if !v.isSealed() {
		// The needles that a complete log lacks were never acknowledged.
		status.GarbageCount += status.NeedleCount - best.Replica.NeedleCount
	}
}

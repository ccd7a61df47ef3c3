package lifecycle

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/attachment"
)

// Loss describes why the files of a volume may lack acknowledged uploads or deletes. It is zero if they lack none, or
// if an operator has accepted that, or has had a restore report it.
type Loss struct {
	Reason string
	// IsTemporary is set if work in progress is expected to end the loss.
	IsTemporary bool
}

// Assessment is the result of AssessLoss.
type Assessment struct {
	Loss
	// IsComplete is set if the volume is known to have every photo. Otherwise, RestoreCoveredTime is that of the record.
	IsComplete         bool
	RestoreCoveredTime time.Time
	// PartialLogServers are the replicas of an unsealed mirror that may lack needles of another, although they have caught up.
	PartialLogServers []clustermap.ServerID
}

// AssessLoss uses the Now, Incarnation, Attachment and GetServer of environment. record has a placement.
func AssessLoss(environment *Environment, record *Record, reports []Report) Assessment {
	placement := record.Placement
	if placement.IsFenced() {
		return Assessment{IsComplete: true}
	}
	view := newInventory(placement, reports, environment.GetServer)
	view.isNew = isNewVolume(environment, record)
	view.awaitsFirstReports = view.isNew && placement.State == clustermap.Writable
	status := view.getStatus()
	result := Assessment{Loss: view.findLoss(record, &status, environment.Attachment.IsAttached())}
	if result.IsComplete = result.Reason == "" && !status.IsIncomplete; !result.IsComplete {
		result.RestoreCoveredTime = record.RestoreCoveredTime
	}
	for _, server := range placement.Replicas {
		if !view.isSealed() && view.hasPartialMirrorLog(server) {
			result.PartialLogServers = append(result.PartialLogServers, server)
		}
	}
	return result
}

func (v *inventory) findLoss(record *Record, status *protocol.VolumeStatus, isAttached bool) Loss {
	placement := v.placement
	switch {
	case placement.IsAwaitingImport():
		return Loss{"it waits for its import", true}
	case slices.ContainsFunc(record.Intents, func(intent Intent) bool { return intent.isRecovery() || intent.isBackupRestore() }):
		return Loss{"its restore or salvage has not finished", true}
	case status.Health == protocol.Unreadable:
		return Loss{Reason: "it is unreadable: bring its servers back, or restore, salvage or retire it"}
	case attachment.NeedsMerge(placement):
		return Loss{"it has not merged the deletes of the peer site", true}
	case placement.Origin != 0 && !isAttached && !v.isSealed():
		return Loss{"it may lack uploads of the detached peer site", true}
	case placement.Origin != 0 && !v.isSealed() && !v.isNew && v.countReports(func(report *Report) bool { return report.hasCompleteLog() && !v.hasPartialMirrorLog(report.Server) }) == 0:
		return Loss{"no live log has all needles of the mirror", true}
	case !status.MayLackPhotos || record.acknowledgesLossOf(v.describeGeneration()) || coversLoss(record.RestoredGeneration, v.describeGeneration()):
		return Loss{}
	}
	return Loss{"it may lack photos: restore it, or run bellstore acknowledge", isAttached && placement.Origin != 0}
}

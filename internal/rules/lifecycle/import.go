package lifecycle

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// isRecovery reports whether the intent ends with a generation that has whatever survives of the volume.
func (i Intent) isRecovery() bool {
	return (i.Kind == protocol.OperationRestore || i.Kind == protocol.OperationSalvage) && !i.IsCommitted
}

func (i Intent) isBackupRestore() bool { return i.Kind == protocol.OperationRestore && !i.IsFromPeer }

// resetFailuresForRecovery lets an operator who has repaired the cause see the result of a new attempt, without its delay.
func (p *pass) resetFailuresForRecovery() {
	for _, intent := range slices.Backward(p.record.Intents) {
		if intent.isRecovery() {
			if p.recoveryOperation != intent.Operation {
				p.recoveryOperation, p.failures, p.waitTime = intent.Operation, failureHistory{}, time.Time{}
			}
			return
		}
	}
}

// needsFirstImport reports whether only the source can supply the first generation. It is false for a volume of another
// cluster once an operator has given the photos up, which is then sealed with an empty, incomplete index.
func (p *pass) needsFirstImport() bool {
	if p.placement.IsAwaitingImport() {
		return p.record.getRequestedAcknowledgement() == 0
	}
	hasSource := p.hasIntent(protocol.OperationRestore) || p.placement.Origin != 0 && p.getPeerCopy().IsSealed
	return p.placement.State == clustermap.Sealing && hasSource && p.liveReplicaCount == 0 && len(p.listLogs()) == 0
}

// importVolume lets the later steps replace and move members while it waits, because the source may stay unreadable.
func (p *pass) importVolume() bool {
	if _, hasSource := p.selectImportSource(); !hasSource {
		p.waitFor("its import needs an attached peer site with a sealed, readable copy")
	} else if p.requireFreeze() {
		p.proposeRecovery(0)
	}
	return p.hasAction()
}

// proposeRecovery proposes an encode that reads no needle of missingShards. For a restore, it adds the contents of the source.
func (p *pass) proposeRecovery(missingShards clustermap.SlotSet) {
	imports, reason := !p.isSealed() || p.hasIntent(protocol.OperationRestore), "the surviving photos are salvaged"
	isFromPeer, _ := p.selectImportSource()
	if isFromPeer = isFromPeer && imports; isFromPeer {
		reason = "the volume is imported from the peer site"
	} else if imports {
		reason = "the volume is restored from the backup"
	}
	if p.proposeEncode(nil, PriorityRequested, reason); p.decision.Job != nil && p.decision.Job.Kind == protocol.JobEncode {
		p.decision.Job.Imports, p.decision.Job.MissingShards, p.decision.Job.isRecovery = imports, missingShards, true
		p.decision.Job.IsFromPeer = isFromPeer
	}
}

// findMissingShards returns the shards without any copy, or none if the others can decode them.
func (v *inventory) findMissingShards() clustermap.SlotSet {
	var present clustermap.SlotSet
	for _, holder := range v.listCopies(v.listReadableReports(), func(*protocol.ShardReport) bool { return true }) {
		present.AddSlot(holder.Slot)
	}
	if present.CountSlots() >= clustermap.DataShardCount {
		return 0
	}
	return clustermap.AllSlots &^ present
}

// recoverSealedVolume serves a restore, a salvage, an accepted rollback or an import from the peer site, after the repairs have done what they can.
func (p *pass) recoverSealedVolume() bool {
	if !p.isSealed() || !slices.ContainsFunc(p.record.Intents, Intent.isRecovery) && !p.hasRolledBackGeneration() {
		return p.extendFromPeer()
	}
	status := &p.decision.Status
	if missing := p.findMissingShards(); missing != 0 || status.IsIncomplete && p.hasIntent(protocol.OperationRestore) {
		p.proposeRecovery(missing)
	} else if status.Health != protocol.Unreadable {
		p.commitRecovery(&Job{isRecovery: true})
	}
	return p.hasAction()
}

// commitRecovery is a part of the change that commits the generation of job.
func (p *pass) commitRecovery(job *Job) {
	for _, intent := range p.record.Intents {
		// A restore that has joined a salvage still needs its own encode.
		awaitsImport := intent.Kind == protocol.OperationRestore && job.Kind == protocol.JobEncode && !job.Imports
		switch {
		case !job.isRecovery || !intent.isRecovery() || awaitsImport:
		case job.omittedCount > 0 && job.IsFromPeer:
			p.failIntent(intent, fmt.Sprintf("%d photos are unreadable at the peer site, and give 503; the others are restored", job.omittedCount))
		case job.omittedCount > 0 && job.Imports:
			p.failIntent(intent, fmt.Sprintf("%d photos are damaged or missing in the backup, and give 503; the others are restored", job.omittedCount))
		case job.omittedCount > 0:
			p.failIntent(intent, fmt.Sprintf("%d photos are in no surviving file, and give 503; the others are salvaged with their IDs", job.omittedCount))
		default:
			intents := p.changeRecord().Intents
			intents[slices.Index(intents, intent)].IsCommitted = true
		}
	}
}

// hasUnrecoveredPhotos reports whether the volume of a recovery lacks photos that another encode than the recovery's has omitted,
// such as the seal of its logs. A restore also retains a generation if it only cannot tell whether its source is complete.
func (p *pass) hasUnrecoveredPhotos(intent Intent) bool {
	return intent.Kind == protocol.OperationSalvage && p.keepsDamagedFiles() ||
		intent.Kind == protocol.OperationRestore && p.logs.hasMissingNeedles && p.countLogs() > 0
}

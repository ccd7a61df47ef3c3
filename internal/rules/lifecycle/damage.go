package lifecycle

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// retainedCheckInterval is the time between attempts to decode omitted needles. No report announces
// that a disk reads a block again.
const retainedCheckInterval = 15 * time.Second

// acknowledgeHint ends the reason of each wait that only a returning server or an operator can end.
const acknowledgeHint = "bring servers back, or 'bellstore acknowledge --drop-files' drops the files and those photos"

// AcknowledgementMessage is that of the event for a change of Record.AcknowledgedGeneration.
const AcknowledgementMessage = "the incomplete index counts as healthy"

// damageProgress holds what jobs have found out about blocks with fewer than 10 intact shards.
type damageProgress struct {
	// undecodableGeneration has failed a rebuild on such a block.
	undecodableGeneration clustermap.Generation
	// recoverableGeneration omits a needle that can be decoded now, or no longer needs its retained generations.
	recoverableGeneration clustermap.Generation
	checkTime             time.Time
	// encodedIntents is Job.intents of the last committed encode with DiscardsOmitted.
	encodedIntents []Intent
}

// encodeDecodableNeedles replaces a generation that cannot be rebuilt. The new one needs 14 live
// members, so lost ones are first replaced by servers without a shard.
func (p *pass) encodeDecodableNeedles() bool {
	if p.damage.undecodableGeneration != p.placement.Generation || p.decision.Status.Health != protocol.Unreadable {
		return false
	}
	// This encode omits only the needles of corrupt blocks, so it would keep failing ahead of recoverSealedVolume.
	if slices.ContainsFunc(p.record.Intents, Intent.isRecovery) && p.findMissingShards() != 0 {
		return false
	}
	slot := slices.IndexFunc(p.placement.Members[:], func(member clustermap.ServerID) bool { return !p.GetServer(member).IsLive })
	if slot < 0 {
		logs := p.listLogs()
		p.proposeEncode(logs, PriorityRedundancy, "a block has too few intact shards for a rebuild")
		// A failed copy and a failed rebuild must not alternate without a delay.
		return p.hasEnoughTargets(logs) || p.hasAction() || !p.hasReached(p.failures.retryTime)
	}
	if !p.needsReplacement(slot) {
		return false
	}
	target, found := p.findRepairTarget(slot, nil)
	if found {
		p.addMoveTarget(target)
	}
	return found
}

// recoverOmittedNeedles encodes the volume again once a retained generation can supply a needle, or is
// no longer needed.
func (p *pass) recoverOmittedNeedles() bool {
	if len(p.describeGeneration().RetainedGenerations) == 0 {
		if report := p.findIrreplaceableShard(); report != nil {
			p.proposeLastAttempt()
			p.waitFor("server %s keeps a shard of another generation, with photos that the index lacks", report.Server)
		}
		return p.hasAction()
	}
	switch {
	case p.isDiscardingOmitted():
		p.proposeEncode(nil, PriorityRequested, "the loss of the omitted photos is acknowledged")
	case p.damage.recoverableGeneration == p.placement.Generation:
		p.proposeEncode(nil, PriorityRedundancy, "omitted photos are decodable or deleted")
	case p.hasReached(p.damage.checkTime.Add(retainedCheckInterval)):
		holders := p.listShardHolders()
		members := slices.DeleteFunc(slices.Clone(holders), func(holder Holder) bool {
			return !p.placement.HasMember(holder.Server) || !p.GetServer(holder.Server).IsLive
		})
		p.proposeJob(Job{
			Kind: protocol.JobCheckRetained, Executor: p.chooseExecutor(nil, members), ShardHolders: holders,
			Priority: PriorityRequested, Reason: "the index omits undecodable photos",
		})
	}
	p.waitFor("damaged shards are kept for undecodable photos: %s", acknowledgeHint)
	return p.hasAction()
}

func (p *pass) isLossAcknowledged() bool { return p.record.acknowledgesLossOf(p.describeGeneration()) }

func (r *Record) acknowledgesLossOf(generation protocol.ShardReport) bool {
	return coversLoss(r.AcknowledgedGeneration, generation)
}

// getRequestedAcknowledgement returns the AcknowledgedGeneration that the record has once its intents have succeeded.
func (r *Record) getRequestedAcknowledgement() clustermap.Generation {
	generation := r.AcknowledgedGeneration
	for _, intent := range r.Intents {
		generation = max(generation, intent.Generation)
	}
	return generation
}

// coversLoss holds across compactions. A later loss retains the acknowledged generation or a newer one.
func coversLoss(acknowledged clustermap.Generation, generation protocol.ShardReport) bool {
	isLaterLoss := func(retained clustermap.Generation) bool { return retained >= acknowledged }
	return acknowledged != 0 && !slices.ContainsFunc(generation.RetainedGenerations, isLaterLoss)
}

// publishAcknowledgement copies the acknowledgement to the placement, so that a listing needs no master.
func (p *pass) publishAcknowledgement() bool {
	generation := p.decision.Status.AcknowledgedGeneration
	if generation == 0 || generation == p.placement.AcknowledgedGeneration && !p.needsRepeatedAcknowledgement() {
		return false
	}
	next := p.issueEpoch()
	if next != nil {
		next.AcknowledgedGeneration = generation
	}
	return next != nil
}

// restoreAcknowledgement copies the acknowledgement of an adopted placement to the record. That of an earlier
// generation may predate a loss. It waits for the end of an acknowledge intent, which would drop the files of every covered loss.
func (p *pass) restoreAcknowledgement() bool {
	generation := p.placement.AcknowledgedGeneration
	if generation != p.placement.Generation || generation <= p.record.AcknowledgedGeneration || p.isLossAcknowledged() || p.hasIntent(protocol.OperationAcknowledge) {
		return false
	}
	p.decision.IsAdopting, p.changeRecord().AcknowledgedGeneration = true, generation
	p.describeChange("recover", AcknowledgementMessage, "the placement holds an acknowledgement that the masters lack")
	return true
}

// needsRepeatedAcknowledgement reports whether a member has stored the current epoch without its AcknowledgedGeneration.
// It is false while a live member may run an earlier version, which would pass the next epoch on without that field.
func (p *pass) needsRepeatedAcknowledgement() (isMissing bool) {
	for _, report := range p.reports {
		switch {
		case !p.placement.HasMember(report.Server):
		case report.AcknowledgedGeneration == nil:
			return false
		case report.Epoch == p.placement.Epoch && *report.AcknowledgedGeneration != p.placement.AcknowledgedGeneration:
			isMissing = true
		}
	}
	return isMissing
}

// isDiscardingOmitted depends on the intent, which ends, so that an acknowledgement drops no file that turns up later.
func (p *pass) isDiscardingOmitted() bool {
	return p.hasIntent(protocol.OperationAcknowledge) && coversLoss(p.record.getRequestedAcknowledgement(), p.describeGeneration())
}

// keepsDamagedFiles reports whether files are kept because they may hold needles that the index omits.
func (p *pass) keepsDamagedFiles() bool {
	if p.decision.Status.IsIncomplete && p.findIrreplaceableShard() != nil {
		return true
	}
	return len(p.describeGeneration().RetainedGenerations) > 0 || p.logs.hasMissingNeedles && p.countLogs() > 0 ||
		p.decision.Status.IsIncomplete && slices.ContainsFunc(p.reports, func(report *Report) bool { return report.HasUnreadableLog })
}

// needsUnreadableLogs reports whether the volume may depend on a log that a later start can open.
func (p *pass) needsUnreadableLogs() bool {
	status := &p.decision.Status
	return len(p.placement.Replicas) > 0 || status.ShardCount < clustermap.ShardCount || status.IsIncomplete && !p.isDiscardingOmitted()
}

// listShardHolders returns the shards of every generation, on members or elsewhere.
func (v *inventory) listShardHolders() (holders []Holder) {
	for _, report := range v.listReadableReports() {
		for _, shard := range report.Shards {
			holders = append(holders, Holder{report.Server, shard.ShardIndex})
		}
	}
	return holders
}

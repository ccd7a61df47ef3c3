package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// listUncommittedGenerations returns Job.UncommittedGenerations. Those of an older volume with the same ID would bring
// its deleted photos back. So only an operator's command reads any, only on members, and only if the ID is unique.
func (p *pass) listUncommittedGenerations() (generations []clustermap.Generation) {
	isAcknowledged := p.record.getRequestedAcknowledgement() != 0 && (!p.isSealed() || p.isDiscardingOmitted())
	isRecovery := p.isSealed() && (slices.ContainsFunc(p.record.Intents, Intent.isRecovery) || p.hasIntent(protocol.OperationAcceptRollback))
	if p.placement.MayShareID || !isAcknowledged && !isRecovery {
		return nil
	}
	retained := p.describeGeneration().RetainedGenerations
	for _, report := range p.listRunningReports() {
		for _, shard := range report.Shards {
			isKnown := shard.Generation == p.placement.Generation || slices.Contains(retained, shard.Generation)
			if !isKnown && p.placement.HasMember(report.Server) {
				generations = append(generations, shard.Generation)
			}
		}
	}
	slices.Sort(generations)
	return slices.Compact(generations)
}

// hasRolledBackGeneration reports whether an accepted rollback has left the current generation undecodable, and the members
// with enough shards of another one.
func (p *pass) hasRolledBackGeneration() bool {
	return p.hasIntent(protocol.OperationAcceptRollback) && p.isSealed() && p.findMissingShards() != 0 &&
		slices.ContainsFunc(p.listUncommittedGenerations(), p.isDecodable)
}

func (p *pass) isDecodable(generation clustermap.Generation) bool {
	var intact clustermap.SlotSet
	for _, report := range p.listRunningReports() {
		for _, shard := range report.Shards {
			if shard.Generation == generation && !shard.IsCorrupt {
				intact.AddSlot(shard.ShardIndex)
			}
		}
	}
	return intact.CountSlots() >= clustermap.DataShardCount
}

// needsLastAttempt reports whether the acknowledge intent has yet to encode the photos that shard can supply.
func (p *pass) needsLastAttempt(shard protocol.ShardCopy) bool {
	intent, found := p.findIntent(protocol.OperationAcknowledge)
	return found && !slices.Contains(p.damage.encodedIntents, intent) && slices.Contains(p.listUncommittedGenerations(), shard.Generation)
}

// proposeLastAttempt encodes the volume again before an acknowledge intent discards a shard with photos that the index lacks.
func (p *pass) proposeLastAttempt() {
	isUnread := func(shard protocol.ShardReport) bool {
		return shard.IsIrreplaceable && p.needsLastAttempt(shard.ShardCopy)
	}
	if p.decision.Status.IsIncomplete && p.countReports(func(report *Report) bool { return slices.ContainsFunc(report.Shards, isUnread) }) > 0 {
		p.proposeEncode(nil, PriorityRequested, "shards of another generation may hold omitted photos")
	}
}

// mustKeepOmittedPhotos reports whether a drop order with shard must not set DiscardsOmitted.
// Its server counts only the shards of members, and so may take a decodable generation for lost.
func (p *pass) mustKeepOmittedPhotos(shard protocol.ShardCopy) bool {
	return shard.Generation != p.placement.Generation && (p.isDecodable(shard.Generation) || p.needsLastAttempt(shard))
}

package lifecycle

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// listUncommittedGenerations returns Job.UncommittedGenerations. Those of an older volume with the same ID would bring
// its deleted photos back. So only an operator's acknowledgement reads any, only on members, and only if the ID is unique.
func (p *pass) listUncommittedGenerations() (generations []clustermap.Generation) {
	if p.placement.MayShareID || p.record.getRequestedAcknowledgement() == 0 || p.isSealed() && !p.isDiscardingOmitted() {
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
	if shard.Generation == p.placement.Generation {
		return false
	}
	var intact clustermap.SlotSet
	for _, report := range p.listRunningReports() {
		for _, other := range report.Shards {
			if other.Generation == shard.Generation && !other.IsCorrupt {
				intact.AddSlot(other.ShardIndex)
			}
		}
	}
	return intact.CountSlots() >= clustermap.DataShardCount || p.needsLastAttempt(shard)
}

// Package dropcheck decides which files of a drop order a server may erase. The order only proposes them:
// the decision rests on what the disks of the volume's members hold. It does no I/O of its own.
package dropcheck

import (
	"reflect"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// Verification is the check of one order on one server.
type Verification struct {
	self      clustermap.ServerID
	order     *protocol.DropOrder
	placement *clustermap.Placement
	report    protocol.VolumeReport
	evidence  map[clustermap.ServerID]*protocol.DropEvidence
}

// witness is a member that confirms the order's placement.
type witness struct {
	*protocol.DropEvidence
	server clustermap.ServerID
	slot   int
	// shard is its intact shard of the placement's generation. It is nil for an unsealed volume.
	shard *protocol.ShardReport
}

// NewVerification starts the check of order on server self, whose files report describes.
func NewVerification(self clustermap.ServerID, order *protocol.DropOrder, report protocol.VolumeReport) *Verification {
	return &Verification{self, order, order.Route.Placement, report, map[clustermap.ServerID]*protocol.DropEvidence{}}
}

// IsSamePlacement compares every field, because a wrong master can issue two placements with one epoch.
// The exceptions are the fields that a copy may lack, on which no drop depends.
func IsSamePlacement(a, b *clustermap.Placement) bool {
	if a != nil && b != nil {
		a = new(*a)
		a.AcknowledgedGeneration, a.PermitDuration = b.AcknowledgedGeneration, b.PermitDuration
		a.MarksBeforeUpload, a.MayShareID, a.FenceEpoch = b.MarksBeforeUpload, b.MayShareID, b.FenceEpoch
	}
	return reflect.DeepEqual(a, b)
}

// ListServers returns the servers whose evidence the caller must request. They may include the local one.
func (v *Verification) ListServers() []clustermap.ServerID {
	servers := append(slices.Clone(v.placement.Members[:]), v.placement.MoveTarget)
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(servers))), func(server clustermap.ServerID) bool { return server == 0 })
}

// AddEvidence records the reply of server to protocol.GetDropEvidence.
func (v *Verification) AddEvidence(server clustermap.ServerID, evidence *protocol.DropEvidence) {
	v.evidence[server] = evidence
}

// HasEnoughEvidence reports whether SelectFiles need not wait for the servers that have not replied.
func (v *Verification) HasEnoughEvidence() bool {
	if v.placement.IsFenced() {
		return v.isDiscarded()
	}
	witnesses := v.listWitnesses()
	needsOtherWitness := func(dropped protocol.ShardCopy) bool {
		return v.placement.State != clustermap.Sealed || dropped.Generation == v.placement.Generation && !v.hasVerifiedCopy(witnesses, dropped)
	}
	return isQuorum(witnesses) && !v.order.DiscardsOmitted && !slices.ContainsFunc(v.order.Shards, needsOtherWitness)
}

func (v *Verification) listWitnesses() (witnesses []witness) {
	for slot, server := range v.placement.Holders() {
		evidence := v.evidence[server]
		if firstSlot, _ := v.placement.FindSlot(server); evidence == nil || firstSlot != slot || !IsSamePlacement(evidence.Placement, v.placement) {
			continue
		}
		member := witness{evidence, server, slot, v.findKeptShard(server, slot)}
		switch {
		case member.shard == nil && v.placement.State == clustermap.Sealed:
		case evidence.Report.HasStalledFile:
		case server == v.self: // The local witness is asked first, which needs no message.
			witnesses = slices.Insert(witnesses, 0, member)
		default:
			witnesses = append(witnesses, member)
		}
	}
	return witnesses
}

// findKeptShard returns an intact shard of the placement's generation that server holds and the order leaves,
// a verified one if possible, or nil.
func (v *Verification) findKeptShard(server clustermap.ServerID, slot int) (kept *protocol.ShardReport) {
	for _, shard := range v.evidence[server].Report.Shards {
		isDropped := server == v.self && slices.Contains(v.order.Shards, shard.ShardCopy)
		if shard.Generation == v.placement.Generation && shard.ShardIndex == slot && !shard.IsCorrupt && !isDropped && (kept == nil || shard.IsVerified) {
			kept = &shard
		}
	}
	return kept
}

func isQuorum(witnesses []witness) bool { return countSlots(witnesses) >= clustermap.QuorumSize }

func countSlots(witnesses []witness) int {
	var slots clustermap.SlotSet
	for _, member := range witnesses {
		slots.AddSlot(member.slot)
	}
	return slots.CountSlots()
}

func (v *Verification) checkQuorum(witnesses []witness) error {
	if !isQuorum(witnesses) {
		return errcode.Unavailable.Errorf("%d members confirm epoch %s and generation %s of volume %s, expected %d",
			countSlots(witnesses), v.placement.Epoch, v.placement.Generation, v.placement.Volume, clustermap.QuorumSize)
	}
	return nil
}

func (v *Verification) hasVerifiedCopy(witnesses []witness, dropped protocol.ShardCopy) bool {
	return slices.ContainsFunc(witnesses, func(member witness) bool {
		return member.slot == dropped.ShardIndex && member.shard != nil && member.shard.IsVerified
	})
}

// isDecodable reports whether the servers that have replied may hold enough intact shards of generation.
func (v *Verification) isDecodable(generation clustermap.Generation) bool {
	shardIndexes := map[int]bool{}
	for _, evidence := range v.evidence {
		for _, shard := range evidence.Report.Shards {
			if shard.Generation == generation && (!shard.IsCorrupt || shard.AwaitsReadBack) {
				shardIndexes[shard.ShardIndex] = true
			}
		}
	}
	return len(shardIndexes) >= clustermap.DataShardCount
}

// isDiscarded reports whether a record on this server or on a peer releases the files of this server.
func (v *Verification) isDiscarded() bool {
	for _, evidence := range v.evidence {
		if evidence.Report.Discard.ReleasesAllFiles(v.placement) {
			return true
		}
	}
	return v.report.Discard.ReleasesOwnFiles(v.placement)
}

// ClassifyNeedles builds the reply to protocol.FindMissingNeedles. stored is sorted by photoid.Compare.
func ClassifyNeedles(needles, stored []photoid.ID, isDeleted func(photoid.ID) bool) *protocol.FindMissingNeedlesResponse {
	response := &protocol.FindMissingNeedlesResponse{}
	for _, id := range needles {
		if _, found := slices.BinarySearchFunc(stored, id, photoid.Compare); found {
			response.StoredCount++
		} else if !isDeleted(id) {
			response.Missing = append(response.Missing, id)
		}
	}
	return response
}

package simulation

import (
	"math/bits"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// An invariant is a step in the argument for a promise. The ones in this file hold under every fault.
// Those that need a precondition are checked by the scenario that establishes it.

// writeHistory is the union of everything that any disk has held.
type writeHistory struct {
	// epochSlots has bit i set if a holder of slot i has persisted the epoch. Any server's write adds the key.
	epochSlots map[clustermap.Epoch]uint16
	// generationShards has bit i set if a server has installed shard i.
	generationShards map[clustermap.Generation]uint16
	// fences holds the highest fence of each host.
	fences [hostCount]uint64
}

func (w *writeHistory) recordDisk(h *host) {
	if placement := h.disk.journal.Placement; placement != nil {
		var slots uint16
		if slot, isMember := placement.FindSlot(h.id); isMember {
			slots = 1 << slot
		}
		w.epochSlots[placement.Epoch] |= slots
	}
	w.fences[getAddress(h.id)] = max(w.fences[getAddress(h.id)], h.disk.fence)
	for _, file := range h.disk.shards {
		w.generationShards[file.generation] |= 1 << file.shardIndex
	}
}

func (w *writeHistory) countFencedSlots(placement *clustermap.Placement, incarnation uint64) int {
	var slots uint16
	for slot, id := range placement.Holders() {
		if w.fences[getAddress(id)] >= incarnation {
			slots |= 1 << slot
		}
	}
	return bits.OnesCount16(slots)
}

func (s *simulation) reportBrokenInvariant(format string, arguments ...any) {
	if !s.ignoresInvariants {
		s.reportViolation(BrokenInvariant, format, arguments...)
	}
}

// checkEpochOrder fails if writing the journal would replace the placement on the disk by an older one.
func (s *server) checkEpochOrder() {
	if written, next := s.disk.journal.Placement, s.journal.Placement; written != nil && next != nil && written.Epoch.IsAfter(next.Epoch) {
		s.reportBrokenInvariant("%s returns from epoch %s to %s", s.host, written.Epoch, next.Epoch)
	}
}

// checkSyncedEpoch fails if the server has completed a full sync under an epoch that no quorum has persisted.
func (s *server) checkSyncedEpoch() {
	epoch := s.member.GetStatus(volumeID).SyncedEpoch
	if count := bits.OnesCount16(s.writes.epochSlots[epoch]); epoch != (clustermap.Epoch{}) && count < clustermap.QuorumSize {
		s.reportBrokenInvariant("%s has synced under epoch %s, which only %d slots have persisted", s.host, epoch, count)
	}
}

// checkGrants fails if a reply offers a grant to or from a non-member, or from a journal that a drop has emptied.
func (s *server) checkGrants(receiver clustermap.ServerID, deltas []protocol.JournalDelta) {
	placement := s.disk.journal.Placement
	for _, delta := range deltas {
		if delta.Volume != volumeID || !delta.IsCaughtUp {
			continue
		}
		if missing := s.droppedTombstones &^ s.tombstones; missing != 0 {
			s.reportBrokenInvariant("%s sends a grant without the dropped tombstones of photos %s", s.host, missing)
		}
		if !placement.HasMember(s.id) || !placement.HasMember(receiver) {
			s.reportBrokenInvariant("%s sends a grant to server %d, and epoch %s lacks one of them", s.host, uint64(receiver), placement.Epoch)
		}
	}
}

// checkCommit checks a placement that a leader issues, as opposed to one that it adopts from a server.
func (s *simulation) checkCommit(previous, next *clustermap.Placement) {
	if _, isAdopted := s.writes.epochSlots[next.Epoch]; isAdopted || next.IsFenced() || next.NeedsTombstones {
		return
	}
	if count := bits.OnesCount16(s.writes.epochSlots[previous.Epoch]); count < clustermap.QuorumSize {
		s.reportBrokenInvariant("epoch %s follows one that only %d slots have persisted", next.Epoch, count)
	}
	if count := bits.OnesCount16(s.writes.generationShards[next.Generation]); len(next.Replicas) == 0 && count < clustermap.ShardCount {
		s.reportBrokenInvariant("epoch %s lists no replicas, and only %d of its shards were ever installed", next.Epoch, count)
	}
	if count := s.writes.countFencedSlots(previous, next.Epoch.Incarnation); next.Epoch.Incarnation != previous.Epoch.Incarnation && count < clustermap.QuorumSize {
		s.reportBrokenInvariant("epoch %s starts an incarnation at which only %d slots are fenced", next.Epoch, count)
	}
	for slot, id := range next.Holders() {
		if firstSlot, _ := next.FindSlot(id); firstSlot != slot {
			s.reportBrokenInvariant("epoch %s gives slots %d and %d to server %d", next.Epoch, firstSlot, slot, uint64(id))
		}
	}
}

// checkOrderEffect fails if an order from below the fence has caused a write. writeCount precedes the order.
func (s *server) checkOrderEffect(incarnation uint64, writeCount int) {
	if len(s.host.snapshots) > writeCount && incarnation < s.disk.fence {
		s.reportBrokenInvariant("%s is fenced at %d, and an order of incarnation %d changed its disk", s.host, s.disk.fence, incarnation)
	}
}

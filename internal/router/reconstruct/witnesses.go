package reconstruct

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// CountWitnessSlots returns the largest number of distinct slots whose witnesses report one nonzero epoch. From
// clustermap.ReadQuorumSize, they intersect the quorum of every delete that was acknowledged before their requests.
func CountWitnessSlots(witnesses []protocol.Witness) (maxCount int) {
	for _, candidate := range witnesses {
		if candidate.MemberEpoch == (clustermap.Epoch{}) {
			continue
		}
		var slots clustermap.SlotSet
		for _, witness := range witnesses {
			if witness.MemberEpoch == candidate.MemberEpoch {
				slots.AddSlot(witness.ShardIndex)
			}
		}
		maxCount = max(maxCount, slots.CountSlots())
	}
	return maxCount
}

package clustermap

import "math/bits"

// SlotSet has bit i set if it holds slot i, or the shard of that slot. The two holders of a moving slot count once.
type SlotSet uint16

// AllSlots has every slot.
const AllSlots SlotSet = 1<<ShardCount - 1

// AddSlot is idempotent.
func (s *SlotSet) AddSlot(slot int) { *s |= 1 << slot }

// HasSlot reports whether s holds slot.
func (s SlotSet) HasSlot(slot int) bool { return s&(1<<slot) != 0 }

// CountSlots returns the size of s.
func (s SlotSet) CountSlots() int { return bits.OnesCount16(uint16(s)) }

// IsQuorum reports whether s holds at least QuorumSize slots.
func (s SlotSet) IsQuorum() bool { return s.CountSlots() >= QuorumSize }

// SelectSlots returns the slots with a holder that matches.
func (p *Placement) SelectSlots(matches func(slot int, server ServerID) bool) (slots SlotSet) {
	for slot, server := range p.Holders() {
		if matches(slot, server) {
			slots.AddSlot(slot)
		}
	}
	return slots
}

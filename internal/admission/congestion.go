package admission

import "time"

// The slots of reconstructions times the queueing delay stay below maxSlotDelayProduct. Their bytes fill the queues in which the polls
// of direct reads wait, and each costs as much as 11 of those. So they take only the capacity that direct reads leave, and those
// queues stay shorter than the timeout of a barrier. See journal/congestion-collapse.md.
const maxSlotDelayProduct = 500 * time.Millisecond

// adaptToCongestion follows the usual step of a released slot. It may go below minSlots, which allows for slow disks and distance.
func (q *slotQueue) adaptToCongestion() {
	limit := int(maxSlotDelayProduct / max(q.getQueueingDelay(), time.Microsecond))
	q.slotCount = max(min(max(q.slotCount, q.minSlots), limit), 1)
}

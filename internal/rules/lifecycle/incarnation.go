package lifecycle

import (
	"math/rand/v2"
	"time"
)

// incarnationRandomBits keep two leaders that cannot see each other from choosing one incarnation.
const incarnationRandomBits = 20

// IncarnationTracker decides when a leader starts a new incarnation.
type IncarnationTracker struct {
	// NeedsIncarnation is set by a recovery of the log and by Decision.NeedsIncarnation.
	NeedsIncarnation bool
	// highestObserved is the highest incarnation that a server has reported.
	highestObserved uint64
}

// ObserveIncarnation records the incarnation of a server, and reports whether it is the highest so far.
func (t *IncarnationTracker) ObserveIncarnation(incarnation uint64) (isHighest bool) {
	isHighest = incarnation > t.highestObserved
	t.highestObserved = max(t.highestObserved, incarnation)
	return isHighest
}

// ChooseIncarnation returns zero, or an incarnation that the leader must commit before it plans,
// because the log may lack something that a server holds.
func (t *IncarnationTracker) ChooseIncarnation(committed uint64, now time.Time, random *rand.Rand) uint64 {
	if !t.NeedsIncarnation && committed != 0 && t.highestObserved <= committed {
		return 0
	}
	t.NeedsIncarnation = false
	// The clock usually puts it above the incarnations that only unreachable servers know. Safety does
	// not depend on that: any fence of a quorum reveals them.
	sequence := max(max(committed, t.highestObserved)>>incarnationRandomBits+1, uint64(max(now.UnixMilli(), 0)))
	return sequence<<incarnationRandomBits | random.Uint64N(1<<incarnationRandomBits)
}

package replica

import (
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// ListIDsFrom returns, in order, the first maxCount needles of the data shard of start that do not sort before
// start. It ignores tombstones. isComplete is set if the log proves the absence of other needles, as in Find.
func (s *Store) ListIDsFrom(start photoid.ID, maxCount int) (ids []photoid.ID, isComplete bool) {
	r := s.getReplica(start.Volume)
	if r == nil {
		return nil, false
	}
	// The flag is read first: a merge may add needles and finish after the listing.
	isCaughtUp := r.isCaughtUp()
	for _, log := range append(s.listUnmergedLogs(r), r.log) {
		ids = log.AppendIDsFrom(ids, start)
	}
	slices.SortFunc(ids, photoid.Compare)
	ids = slices.Compact(ids)
	return ids[:min(len(ids), maxCount)], isCaughtUp && s.isCurrentLog(r) && s.isOriginal(r.volume)
}

package tombstone

// Copy is what one file of a journal holds.
type Copy struct {
	Contents
	// Revision rises whenever a file is written as Intact, unless it stays empty. Only a copy with the latest revision has
	// received every append, so a directory that returns may hold an outdated one.
	Revision uint64
}

// Expectation is what a server knows of a journal apart from its files.
type Expectation struct {
	// IsRecorded is set if the server has had a journal that an empty one cannot stand for.
	IsRecorded bool
	Revision   uint64
}

// NeedsRecord reports whether the loss of a journal with s must be detected. A journal that is intact and has
// no tombstone equals a new one.
func (s State) NeedsRecord() bool { return s.Log.Len() > 0 || s.Condition != Intact }

// GetNextRevision returns the revision of a file with condition c that replaces one with revision current.
// A failed write may have left a copy with revision attempted. The replacement of a lost journal keeps the lost
// revision until it has caught up, so the original counts again if it returns before that.
func (c Condition) GetNextRevision(current, attempted uint64) uint64 {
	if c != Intact {
		return current
	}
	return max(current, attempted) + 1
}

// MergeCopies returns the journal with which a server starts. It takes ownership of copies, which may be empty.
// The result is Intact only if an intact copy has the latest revision.
func MergeCopies(copies []Copy, expected Expectation) Copy {
	if len(copies) == 0 && !expected.IsRecorded {
		return Copy{}
	}
	merged := Copy{Revision: expected.Revision}
	for _, stored := range copies {
		merged.Revision = max(merged.Revision, stored.Revision)
	}
	hasCurrentCopy, conditionCounts := false, map[Condition]int{}
	for index, stored := range copies {
		conditionCounts[stored.Condition]++
		// An empty copy was never recorded, so a record of its revision describes a replacement in another directory.
		isSuperseded := expected.IsRecorded && !stored.NeedsRecord() && stored.Revision <= expected.Revision
		hasCurrentCopy = hasCurrentCopy || stored.Condition == Intact && stored.Revision == merged.Revision && !isSuperseded
		if index == 0 {
			merged.Contents = stored.Contents
			continue
		}
		merged.Condition = Damaged // A dropped journal would ignore the tombstones.
		merged.Apply(Update{Placement: stored.Placement, Tombstones: stored.Log.Entries})
	}
	switch {
	// Without a record, a copy with an unreadable header may have had a later revision.
	case hasCurrentCopy && (expected.IsRecorded || conditionCounts[Intact] == len(copies)):
		merged.Condition = Intact
	case len(copies) > 0 && conditionCounts[Dropped] == len(copies):
		merged.Condition = Dropped
	default:
		merged.Condition = Damaged
	}
	return merged
}

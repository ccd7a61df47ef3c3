package datadir

import "slices"

// directoryID is random.
type directoryID uint64

// directorySet is a record of the directories of a server. In a directory, it holds all that are in service. On the
// host, it holds those whose expectedFile has every entry on which a confirmation relies.
type directorySet struct {
	// IDs is sorted.
	IDs []directoryID `cbor:"1,keyasint,omitempty"`
	// Token is random. A directory whose token differs from the host's has run without the host's record since.
	Token uint64 `cbor:"2,keyasint,omitempty"`
}

func (s directorySet) isEqual(other directorySet) bool {
	return s.Token == other.Token && slices.Equal(s.IDs, other.IDs)
}

func (s directorySet) containsAll(ids []directoryID) bool {
	return !slices.ContainsFunc(ids, func(id directoryID) bool { return !slices.Contains(s.IDs, id) })
}

// directoryRecord is the part of expectedFile that differs between directories. It is zero in a new directory,
// and in the only directory that a server has had. That of an unreadable expectedFile has only the ID.
type directoryRecord struct {
	ID  directoryID  `cbor:"1,keyasint"`
	Set directorySet `cbor:"2,keyasint"`
}

func (r directoryRecord) isEqual(other directoryRecord) bool {
	return r.ID == other.ID && r.Set.isEqual(other.Set)
}

// isCurrentOn reports whether host shows that the directory has missed no confirmation.
func (r directoryRecord) isCurrentOn(host directorySet) bool {
	return r.Set.Token == host.Token && slices.Contains(host.IDs, r.ID)
}

// startPlan has the writes of a start, in the order of its fields.
type startPlan struct {
	// isProved is set if one of the directories lists every file that the server has confirmed.
	isProved bool
	// introductions has the first record of each directory that needs an ID, by index. They are written in the order of
	// the indexes, and name no later one, so that a crash leaves no set with an ID that no directory has.
	introductions map[int]directoryRecord
	// reducedHostSet is the host's record without the absent directories. It is zero if the record is of no use.
	reducedHostSet directorySet
	// requiredIndexes has the directories that must store their record before the first confirmation, because their
	// present one could prove a start after they have missed it.
	requiredIndexes []int
	// records has the final record of each directory. The host's record then gains those that have stored it.
	records []directoryRecord
}

// planStart decides a start with the directories whose records are present. newID returns a nonzero random number.
func planStart(present []directoryRecord, host directorySet, newID func() uint64) startPlan {
	plan := startPlan{introductions: map[int]directoryRecord{}, records: slices.Clone(present)}
	var full directorySet
	var newIndexes []int
	for index, record := range present {
		// A copy of another present directory has the same ID.
		if record.ID == 0 || slices.Contains(full.IDs, record.ID) {
			newIndexes = append(newIndexes, index)
			continue
		}
		full.IDs = append(full.IDs, record.ID)
		if record.isCurrentOn(host) {
			plan.reducedHostSet = directorySet{IDs: append(plan.reducedHostSet.IDs, record.ID), Token: host.Token}
		}
	}
	slices.Sort(full.IDs)
	slices.Sort(plan.reducedHostSet.IDs)
	// One complete set is not enough: it may be that of a directory which a later run has lacked.
	areSetsPresent := !slices.ContainsFunc(present, func(record directoryRecord) bool {
		if isUnreadable := record.ID != 0 && len(record.Set.IDs) == 0; isUnreadable {
			return !full.containsAll(host.IDs)
		}
		return !full.containsAll(record.Set.IDs)
	})
	// Directories that an operator has declared lost still have complete sets.
	hostHasOtherSet := len(full.IDs) > 0 && len(host.IDs) > 0 && !slices.ContainsFunc(host.IDs, func(id directoryID) bool { return slices.Contains(full.IDs, id) })
	plan.isProved = len(plan.reducedHostSet.IDs) > 0 || areSetsPresent && !hostHasOtherSet
	for _, index := range newIndexes {
		id := directoryID(newID())
		full.IDs = slices.Sorted(slices.Values(append(full.IDs, id)))
		plan.records[index] = directoryRecord{ID: id, Set: directorySet{IDs: slices.Clone(full.IDs)}}
		plan.introductions[index] = plan.records[index]
	}
	// A new token invalidates the directories' entries in the record of every host.
	if full.Token = plan.reducedHostSet.Token; full.Token == 0 {
		full.Token = newID()
	}
	for index := range plan.records {
		if stored := plan.records[index].Set; stored.Token != full.Token || !stored.containsAll(full.IDs) {
			plan.requiredIndexes = append(plan.requiredIndexes, index)
		}
		plan.records[index].Set = full
	}
	return plan
}

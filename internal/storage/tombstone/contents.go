package tombstone

import (
	"math/bits"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// Condition says how far a journal can be trusted. Its values are stored on disk.
type Condition uint8

const (
	// Intact means that no loss of records was detected.
	Intact Condition = iota
	// Damaged means that records were lost, and the server has not caught up since.
	Damaged
	// Dropped means that a former member discarded its tombstones. The placement remains, so that
	// an outdated peer cannot make the server a member of an old epoch with an empty journal.
	Dropped
)

// State is an immutable snapshot of a journal.
type State struct {
	// Placement is nil if no placement record is readable.
	Placement *clustermap.Placement
	Log       Log
	Condition Condition
	// LossCount is the number of times that this process has found archived tombstones to be lost.
	LossCount int
}

// Summary is a State without its tombstones.
type Summary struct {
	Placement *clustermap.Placement
	Condition Condition
	// Count is Log.Len, and the other fields are those of Log.
	Digest                                uint64
	Count, AbsentCount, CancellationCount int64
}

// Summarize returns the fields of s that need no load.
func (s State) Summarize() Summary {
	return Summary{s.Placement, s.Condition, s.Log.Digest, int64(s.Log.Len()), s.Log.AbsentCount, s.Log.CancellationCount}
}

// PlanDrop returns the state after owner has dropped its journal. It is errcode.Conflict if owner is a
// member of s.Placement, which must not be nil.
func (s State) PlanDrop(owner clustermap.ServerID) (State, error) {
	if s.Placement.HasMember(owner) {
		return s, errcode.Conflict.Errorf("server %s is a member of volume %s at epoch %s", owner, s.Placement.Volume, s.Placement.Epoch)
	}
	return State{Placement: s.Placement, Condition: Dropped, LossCount: s.LossCount}, nil
}

// Update is an idempotent change to a journal.
type Update struct {
	// Placement is ignored unless it is newer than the journal's.
	Placement  *clustermap.Placement
	Tombstones []Tombstone
	// IsCaughtUp makes a damaged journal intact, unless it has lost tombstones since it had LossCount.
	IsCaughtUp bool
	LossCount  int
}

// IsEmpty reports whether u changes no journal.
func (u Update) IsEmpty() bool { return u.Placement == nil && len(u.Tombstones) == 0 && !u.IsCaughtUp }

// Contents is a journal in memory. The zero value is empty. It is not safe for concurrent use.
type Contents struct {
	State
	// buckets is a hash table with linear probing. A bucket holds 1 plus an index in Log.Entries, or
	// zero. It costs 5 to 11 bytes per tombstone, where a Go map would repeat each key and cookie.
	buckets []uint32
}

// Apply merges update into c.
func (c *Contents) Apply(update Update) {
	if c.isOlderThan(update.Placement) {
		c.Placement = update.Placement
		if c.Condition == Dropped {
			c.Condition = Damaged
		}
	}
	if c.Condition == Dropped {
		return
	}
	for _, tombstone := range update.Tombstones {
		c.addTombstone(tombstone)
	}
	if update.IsCaughtUp && update.LossCount == c.LossCount {
		c.Condition = Intact
	}
}

// Find returns the tombstone with the key and cookie of id, or the one that was stored for id while it was unverified or absent.
func (c *Contents) Find(id photoid.ID) (tombstone Tombstone, found bool) {
	if tombstone, found = c.findEntry(New(id, 0)); found {
		return tombstone, true
	}
	if tombstone, found = c.findEntry(New(id, UnknownRecordSize)); found || c.Log.AbsentCount == 0 {
		return tombstone, found
	}
	return c.findEntry(NewAbsent(id))
}

// findEntry ignores the record size of probe. Of the archived entries, it finds only the marks.
func (c *Contents) findEntry(probe Tombstone) (tombstone Tombstone, found bool) {
	if len(c.buckets) > 0 {
		if bucket := *c.findBucket(probe); !c.isEmptyBucket(bucket) {
			return c.Log.Entries[bucket-1], true
		}
	}
	if c.Log.archive != nil && probe.isMark() {
		for _, mark := range c.Log.archive.marks {
			if mark.Key == probe.Key {
				return mark, true
			}
		}
	}
	return Tombstone{}, false
}

// IsGarbage reports whether the needle of id is deleted, or its upload is canceled.
func (c *Contents) IsGarbage(id photoid.ID) bool {
	_, isDeleted := c.Find(id)
	_, isCanceled := c.findEntry(NewCancellation(id, 0))
	return isDeleted || isCanceled
}

// selectChanges returns the part of update that c lacks, or may have only in its archive.
func (c *Contents) selectChanges(update Update) Update {
	changes := Update{IsCaughtUp: update.IsCaughtUp && c.Condition == Damaged && update.LossCount == c.LossCount, LossCount: update.LossCount}
	if c.isOlderThan(update.Placement) {
		changes.Placement = update.Placement
	}
	for _, tombstone := range update.Tombstones {
		if _, found := c.findEntry(tombstone); !found {
			changes.Tombstones = append(changes.Tombstones, tombstone)
		}
	}
	return changes
}

func (c *Contents) isOlderThan(placement *clustermap.Placement) bool {
	return placement != nil && (c.Placement == nil || placement.Epoch.IsAfter(c.Placement.Epoch))
}

func (c *Contents) addTombstone(tombstone Tombstone) {
	c.reserveBuckets(len(c.Log.Entries) + 1)
	bucket := c.findBucket(tombstone)
	if *bucket != 0 {
		return
	}
	c.Log.appendEntry(tombstone)
	*bucket = uint32(len(c.Log.Entries))
}

// reserveBuckets keeps the load factor at or below 3/4 for entryCount entries.
func (c *Contents) reserveBuckets(entryCount int) {
	if 4*entryCount <= 3*len(c.buckets) {
		return
	}
	c.buckets = make([]uint32, 1<<bits.Len(uint(4*entryCount/3)))
	// A probe that reads a fresh page before the first write causes a second page fault, with a TLB flush on every processor.
	clear(c.buckets)
	for index, entry := range c.Log.Entries {
		*c.findBucket(entry) = uint32(index + 1)
	}
}

// isEmptyBucket also holds for a bucket that was filled after c was copied. A copy thus remains a snapshot,
// although it shares buckets with the original.
func (c *Contents) isEmptyBucket(bucket uint32) bool {
	return bucket == 0 || int(bucket) > len(c.Log.Entries)
}

// findBucket returns the bucket of tombstone, or the empty bucket in which it belongs.
func (c *Contents) findBucket(tombstone Tombstone) *uint32 {
	for probe := tombstone.computeHash(); ; probe++ {
		bucket := &c.buckets[probe&uint64(len(c.buckets)-1)]
		if c.isEmptyBucket(*bucket) {
			return bucket
		}
		if entry := c.Log.Entries[*bucket-1]; entry.Key == tombstone.Key && entry.Cookie == tombstone.Cookie {
			return bucket
		}
	}
}

package journalsync

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// IsDeletedAsAbsent reports whether the only tombstone of id is that of a delete which found no photo.
func (t *Table) IsDeletedAsAbsent(id photoid.ID) (bool, error) {
	entry, found, err := t.findTombstone(id)
	return found && entry.IsAbsent(), err
}

// CheckAbsentCapacity precedes a new tombstone for an absent ID. Those have their own limit, so that
// deletes of invented IDs cannot block the cancellations of uploads.
func (t *Table) CheckAbsentCapacity(id clustermap.VolumeID) error {
	return checkTombstoneCount(id, t.GetJournalSummary(id).AbsentCount, "tombstones of absent photos")
}

package journalsync

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/rules/replication"
)

// getUploadMark returns the ID whose tombstone records that a volume has acknowledged an upload. As a
// tombstone, the mark reaches all 14 members and so outlives the loss of all three logs.
func getUploadMark(volume clustermap.VolumeID) photoid.ID { return photoid.ID{Volume: volume} }

// HasUploadMark reports whether the journal has tombstone.UploadMark.
func (t *Table) HasUploadMark(volume clustermap.VolumeID) bool {
	return t.hasMark(getUploadMark(volume))
}

// StoreUploadMark returns nil once a quorum has the mark under a writable epoch. Every quorum that reports the
// freeze then reports the mark too, so a seal never takes a volume with an acknowledged upload for empty.
func (t *Table) StoreUploadMark(ctx context.Context, volume clustermap.VolumeID) error {
	batches, err := t.waitForDeletes(ctx, volume, []readbarrier.DeleteTarget{{ID: getUploadMark(volume), IsUrgent: true}})
	for pending := range batches {
		err = replication.CheckFreezeMark(pending.placement)
	}
	return err
}

// MustDelayFirstUpload reports whether an empty volume waits for members to catch up. They give no grant
// until then, so the reads of a photo would tolerate fewer than 4 failures.
func (t *Table) MustDelayFirstUpload(volume clustermap.VolumeID) bool {
	if t.HasUploadMark(volume) {
		return false
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.member.HasJoiningMembers(volume, t.readClock())
}

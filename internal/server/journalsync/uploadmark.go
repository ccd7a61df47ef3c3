package journalsync

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// getUploadMark returns the ID whose tombstone records that a volume has acknowledged an upload. As a
// tombstone, the mark reaches all 14 members and so outlives the loss of all three logs.
func getUploadMark(volume clustermap.VolumeID) photoid.ID { return photoid.ID{Volume: volume} }

// HasUploadMark reports whether the volume is known to have acknowledged an upload.
func (t *Table) HasUploadMark(volume clustermap.VolumeID) bool {
	return t.IsDeleted(getUploadMark(volume))
}

// StoreUploadMark records in the background that the volume has acknowledged an upload.
func (t *Table) StoreUploadMark(volume clustermap.VolumeID) {
	if !t.HasUploadMark(volume) {
		t.StartDelete(getUploadMark(volume), 0) // The next upload repeats a refused attempt.
	}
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

package journalsync

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// HasSealMark reports whether the journal forbids uploads to the volume, whatever its placement is.
// Only journals from earlier releases have that mark.
func (t *Table) HasSealMark(volume clustermap.VolumeID) bool {
	mark := tombstone.NewSealMark()
	return t.hasMark(photoid.ID{Volume: volume, Key: mark.Key, Cookie: mark.Cookie})
}

package journalsync

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// MergeTombstones persists the tombstones of a former member. It is errcode.Conflict unless the server is a member.
func (t *Table) MergeTombstones(volume clustermap.VolumeID, tombstones []tombstone.Tombstone) error {
	if placement := t.GetPlacement(volume); placement == nil || !placement.HasMember(t.node.ID) {
		return errcode.Conflict.Errorf("server %s is not a member of volume %s", t.node.ID, volume)
	}
	return t.persistReceived(volume, nil, tombstones)
}

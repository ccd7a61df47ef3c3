package journalsync

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// AcceptRollback calls readbarrier.Member.AcceptRollback. It first stores the upload mark, which every journal may have lost.
func (t *Table) AcceptRollback(volume clustermap.VolumeID) error {
	if t.getStatus(volume).IsRolledBack {
		if err := t.persistReceived(volume, nil, []tombstone.Tombstone{tombstone.UploadMark}); err != nil {
			return err
		}
	}
	t.applyEvent(func() { t.member.AcceptRollback(volume) })
	return nil
}

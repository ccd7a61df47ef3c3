package journalsync

import "github.com/bellhaven-photos/bellstore/internal/clustermap"

// AcceptRollback calls readbarrier.Member.AcceptRollback.
func (t *Table) AcceptRollback(volume clustermap.VolumeID) {
	t.applyEvent(func() { t.member.AcceptRollback(volume) })
}

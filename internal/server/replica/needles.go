package replica

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/needlelog"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// ListNeedleIDs returns the needles of every open log of a volume, after the appends in progress have finished.
func (s *Store) ListNeedleIDs(volume clustermap.VolumeID) (ids []photoid.ID) {
	if r := s.getReplica(volume); r != nil {
		for _, entry := range s.listNeedles(r) {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

// ListSyncedNeedleIDs returns the needles that ReplicaReport.NeedleCount counts. It waits for no append.
func (s *Store) ListSyncedNeedleIDs(volume clustermap.VolumeID) (ids []photoid.ID) {
	if r := s.getReplica(volume); r != nil {
		for _, entry := range r.log.ListNeedles() {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

// VerifyNeedleCopies returns nil if an open log holds a copy of the needle that passes verification. It returns errcode.Corrupt
// if each copy has proved damaged, and errcode.ErrIO if the others are in unreadable blocks.
func (s *Store) VerifyNeedleCopies(id photoid.ID) error {
	var logs []*needlelog.Log
	if r := s.getReplica(id.Volume); r != nil {
		logs = append(s.listUnmergedLogs(r), r.log)
	}
	var failure error = errcode.Corrupt
	for _, log := range logs {
		_, found := log.Find(id)
		switch err := log.VerifyNeedle(id); {
		case found && !needlelog.IsDamage(err):
			return err
		case vfs.IsMediumError(err):
			failure = errcode.ErrIO
		}
	}
	return failure
}

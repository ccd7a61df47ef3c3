package replica

import (
	"errors"
	"io"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/needlelog"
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

// HasIntactNeedle reports whether an open log holds a copy of the needle that passes verification, or whose
// verification ends in an I/O error.
func (s *Store) HasIntactNeedle(id photoid.ID) bool {
	r := s.getReplica(id.Volume)
	return r != nil && slices.ContainsFunc(append(s.listUnmergedLogs(r), r.log), func(log *needlelog.Log) bool {
		_, found := log.Find(id)
		err := log.VerifyNeedle(id)
		return found && !errors.Is(err, errcode.Corrupt) && !errors.Is(err, io.EOF)
	})
}

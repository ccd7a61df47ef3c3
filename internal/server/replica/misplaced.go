package replica

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// chooseDirectory returns the directory for a new log of the volume id.
func (s *Store) chooseDirectory(id clustermap.VolumeID) (*datadir.Directory, error) {
	var growthBytes int64
	if placement := s.getListedPlacement(id); placement != nil {
		growthBytes = placement.SizeLimit
	}
	for _, r := range s.listReplicas() {
		placement := s.getListedPlacement(r.volume)
		if placement != nil && placement.State == clustermap.Writable && r.file.directory != nil && r.file.directory.IsLog {
			growthBytes += max(placement.SizeLimit-r.log.GetStatus(0).FileBytes, 0)
		}
	}
	return s.node.Directories.ChooseForLog(growthBytes)
}

// RequestSeals asks the leader to seal the volumes whose logs are in directory. A log leaves its directory only by that seal.
func (s *Store) RequestSeals(directory *datadir.Directory) {
	for _, r := range s.listReplicas() {
		if r.file.directory == directory && r.isSealRequested.CompareAndSwap(false, true) {
			s.node.MarkChanged(r.volume)
		}
	}
}

// ListLogVolumes returns the volumes of the open logs in directory.
func (s *Store) ListLogVolumes(directory *datadir.Directory) (volumes []clustermap.VolumeID) {
	for _, r := range s.listReplicas() {
		if r.file.directory == directory {
			volumes = append(volumes, r.volume)
		}
	}
	return volumes
}

package datadir

import (
	"maps"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// MarkFilesOutdated raises the expected revisions of the logs and journals of every volume that has a journal or a
// log, none of which may be open. Until its catch-up, each then counts as damaged, and proves no absence of an upload or a delete.
func (s *Set) MarkFilesOutdated() error {
	err := s.raiseRevisions()
	s.RecordFiles(Journals, nil)
	return err
}

func (s *Set) raiseRevisions() error {
	volumes, err := s.listVolumes()
	if err != nil {
		return err
	}
	s.expected.addEntries(expectations{Files: map[Subdirectory]Revisions{
		Journals: s.buildNextRevisions(Journals, volumes), Replicas: s.buildNextRevisions(Replicas, volumes),
	}})
	return nil
}

// MarkLogsRolledBack raises the rollback revision of every volume that has a journal or a log. No log may have caught up.
func (s *Set) MarkLogsRolledBack() error {
	volumes, err := s.listVolumes()
	if err != nil {
		return err
	}
	s.expected.addEntries(expectations{RollbackRevisions: s.buildNextRevisions(Replicas, volumes)})
	s.RecordFiles(Replicas, nil)
	return nil
}

// GetRollbackRevision returns the least revision of a log of volume that has caught up since the last MarkLogsRolledBack, or zero.
func (s *Set) GetRollbackRevision(volume clustermap.VolumeID) uint64 {
	s.expected.mutex.Lock()
	defer s.expected.mutex.Unlock()
	return s.expected.merged.RollbackRevisions[volume]
}

// listVolumes returns the volumes, as keys, for which a journal or a log exists or is expected.
func (s *Set) listVolumes() (Revisions, error) {
	volumes := Revisions{}
	for _, subdirectory := range []Subdirectory{Journals, Replicas} {
		maps.Copy(volumes, s.ListExpectedFiles(subdirectory))
		if err := s.WalkFiles(subdirectory, func(_ *Directory, name string) {
			var volume clustermap.VolumeID
			if match := volumeFilePattern.FindStringSubmatch(name); match != nil && volume.UnmarshalText([]byte(match[1])) == nil {
				volumes[volume] = 0
			}
		}); err != nil {
			return nil, err
		}
	}
	return volumes, nil
}

func (s *Set) buildNextRevisions(subdirectory Subdirectory, volumes Revisions) Revisions {
	expected, next := s.ListExpectedFiles(subdirectory), Revisions{}
	for volume := range volumes {
		next[volume] = expected[volume] + 1
	}
	return next
}

package replica

import (
	"github.com/bellhaven-photos/bellstore/internal/rules/replication"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// getLogState covers the files whose needles a listing of r includes, and those that it cannot include.
func (s *Store) getLogState(r *replica) replication.LogState {
	expectedRevision := s.node.Directories.ListExpectedFiles(datadir.Replicas)[r.volume]
	status := r.log.GetStatus(0)
	state := replication.LogState{
		Revision: status.Revision, ExpectedRevision: expectedRevision, IsDamaged: status.HasLostFrames,
		RollbackRevision: s.node.Directories.GetRollbackRevision(r.volume),
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, file := range s.unreadableFiles[r.volume] {
		if file.unmergedLog == nil || file.isLost() {
			state.IsDamaged = true
			continue
		}
		status := file.unmergedLog.GetStatus(0)
		state.Revision, state.IsDamaged = max(state.Revision, status.Revision), state.IsDamaged || status.HasLostFrames
	}
	return state
}

// clearMark follows the catch-up of r and precedes its first upload. From then on, a start that does not find
// r marks the log that takes its place.
func (s *Store) clearMark(r *replica) {
	revision := s.getLogState(r).GetCaughtUpRevision()
	// A log that fails here takes no uploads, and keeps its mark for the next start.
	if s.reportAppend(r, r.log.MarkComplete(revision)) == nil {
		s.node.Directories.RecordFiles(datadir.Replicas, datadir.Revisions{r.volume: revision})
	}
}

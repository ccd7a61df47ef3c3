package scheduler

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// TakeChangedVolumes returns the volumes whose record, reports or servers have changed since the last call, and the
// lifecycle.ServerState.ReportTime of each live server. No change is tracked before the first call, which must include all.
func (s *Scheduler) TakeChangedVolumes(includesAll bool) (volumes []clustermap.VolumeID, reportTimes map[clustermap.ServerID]time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if volumes = slices.Collect(maps.Keys(s.changedVolumes)); includesAll {
		volumes = slices.Collect(maps.Keys(s.volumes))
	}
	s.changedVolumes, reportTimes = map[clustermap.VolumeID]struct{}{}, map[clustermap.ServerID]time.Time{}
	for _, server := range s.registry.ListServers() {
		if state := s.registry.GetServerState(server.Entry.ID); state.IsLive {
			reportTimes[server.Entry.ID] = state.ReportTime
		}
	}
	return volumes, reportTimes
}

// VisitVolumes calls visit, with the scheduler locked, for each of volumes that has a record. The reports are valid during the call.
func (s *Scheduler) VisitVolumes(volumes []clustermap.VolumeID, visit func(*clustermap.Placement, []lifecycle.Report)) {
	for chunk := range slices.Chunk(volumes, maxBatchVolumeCount) {
		s.mutex.Lock()
		for _, id := range chunk {
			if record := s.state.GetRecord(id); record != nil {
				visit(record.Placement, s.registry.GetReports(id))
			}
		}
		s.mutex.Unlock()
	}
}

// RunBackupJob runs beside the volume's task, because it changes no shard, log or placement.
func (s *Scheduler) RunBackupJob(ctx context.Context, job *lifecycle.Job, checkpoint metadata.CheckpointID, request *protocol.BackupJob) (*protocol.BackupResult, error) {
	message := s.buildJobRequest(job)
	message.Checkpoint, message.Backup = checkpoint, request
	status, err := s.pollJob(ctx, job.Executor, message, func(*protocol.JobStatus) {})
	if err != nil {
		return nil, err
	}
	if status.Backup == nil {
		return nil, errors.New("the backup job has returned no result")
	}
	return status.Backup, nil
}

// CommitBackup records the backup that the cluster owns.
func (s *Scheduler) CommitBackup(url string, id metadata.ID) error {
	_, err := s.commitBatch(func(current *batch) error {
		current.command.Backup = s.state.GetBackup()
		current.command.Backup.URL, current.command.Backup.ID = url, id
		current.addEvent("backup", 0, "the backup is at "+url, "its checkpoint names this cluster")
		return nil
	})
	return err
}

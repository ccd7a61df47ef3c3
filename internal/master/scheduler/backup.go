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
func (s *Scheduler) VisitVolumes(volumes []clustermap.VolumeID, visit func(*clustermap.Placement, []lifecycle.Report, lifecycle.Assessment)) {
	for chunk := range slices.Chunk(volumes, maxBatchVolumeCount) {
		s.mutex.Lock()
		environment := s.newLossEnvironment()
		for _, id := range chunk {
			if record := s.state.GetRecord(id); record != nil {
				reports := s.registry.GetReports(id)
				visit(record.Placement, reports, lifecycle.AssessLoss(environment, record, reports))
			}
		}
		s.mutex.Unlock()
	}
}

// newLossEnvironment returns the argument of lifecycle.AssessLoss.
func (s *Scheduler) newLossEnvironment() *lifecycle.Environment {
	return &lifecycle.Environment{Now: time.Now(), Incarnation: s.state.Incarnation(), Attachment: s.state.GetAttachment(), GetServer: s.registry.GetServerState}
}

// RunBackupJob runs beside the volume's task, because it changes no shard, log or placement. It calls onTransfer with
// the bytes that the job has moved since the last call.
func (s *Scheduler) RunBackupJob(ctx context.Context, job *lifecycle.Job, checkpoint metadata.CheckpointID, request *protocol.BackupJob, onTransfer func(byteCount int64),
) (*protocol.BackupResult, error) {
	message := s.buildJobRequest(job)
	message.Checkpoint, message.Backup = checkpoint, request
	var reportedBytes int64
	reportBytes := func(storeBytes int64) {
		onTransfer(max(storeBytes-reportedBytes, 0))
		reportedBytes = storeBytes
	}
	status, err := s.pollJob(ctx, job.Executor, message, func(status *protocol.JobStatus) { reportBytes(status.StoreBytes) })
	if err != nil {
		return nil, err
	}
	if status.Backup == nil {
		return nil, errors.New("the backup job has returned no result")
	}
	// A server of release 8072b2b reports no StoreBytes.
	reportBytes(max(status.StoreBytes, status.Backup.Record.NeedleBytes-request.Record.NeedleBytes))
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

// ForgetBackup records that the cluster has no backup any more. It keeps the ID, because a zero masterstate.Backup changes nothing.
func (s *Scheduler) ForgetBackup() error {
	_, err := s.commitBatch(func(current *batch) error {
		if state := s.state.GetBackup(); state.URL != "" {
			current.addEvent("backup", 0, "stopped the backup at "+state.URL, "operator request")
			current.command.Backup = state
			current.command.Backup.URL = ""
		}
		return nil
	})
	return err
}

// GetClockOffset calls registry.Registry.GetClockOffset.
func (s *Scheduler) GetClockOffset() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.registry.GetClockOffset()
}

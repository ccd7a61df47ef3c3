package backupsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const (
	// copyDelay lets one job cover many changes of a volume.
	copyDelay = 10 * time.Second
	// minRetryDelay doubles with each failure, up to copyDelay.
	minRetryDelay = 250 * time.Millisecond
	// minReportedFailureCount keeps out of the status the failures that a seal or a restart causes.
	minReportedFailureCount = 4

	// A bulk job copies a whole sealed volume, or removes garbage. The lower limit keeps slots free for new changes.
	maxServerJobCount     = 4
	maxServerBulkJobCount = 2
	// maxPlannedVolumeCount bounds the volumes for which one cycle looks for an executor.
	maxPlannedVolumeCount = 1024
	// The removal of garbage starts this part of the maximum age early.
	garbageMarginDivisor = 8
)

type serverLoad struct{ jobCount, bulkJobCount int }

type job struct {
	lifecycle.Job
	request   protocol.BackupJob
	startTime time.Time
	// coveredTime is that of the volume if the job copies everything.
	coveredTime time.Time
	// inFlightBytes is an estimate, up to maxJobBytes.
	inFlightBytes int64
	// hadLoss is set if the volume had a loss at the start.
	hadLoss bool
	result  *protocol.BackupResult
	err     error
}

func (j *job) isBulk() bool { return !j.IsOverdue }

func (f failure) isReportable() bool { return f.isFinal || f.count >= minReportedFailureCount }

func (f failure) isBefore(other failure) bool {
	return f.isFinal && !other.isFinal || f.isFinal == other.isFinal && f.firstTime.Before(other.firstTime)
}

func (f failure) getRetryTime() time.Time {
	return f.lastTime.Add(min(minRetryDelay<<min(f.count, 8), copyDelay))
}

func (s *session) getGarbageExpiryTime(record metadata.VolumeRecord) time.Time {
	garbageTime := time.Unix(record.GarbageTime, 0)
	if garbageTime.After(time.Now()) {
		// A wrong clock has stored the time, so the garbage may have any age.
		return time.Time{}
	}
	return garbageTime.Add(s.MaxGarbageAge - s.MaxGarbageAge/garbageMarginDivisor)
}

func (s *session) hasExpiredGarbage(record metadata.VolumeRecord) bool {
	return record.GarbageTime != 0 && !time.Now().Before(s.getGarbageExpiryTime(record))
}

// addExpiredGarbage reads all records only when the garbage of one has expired.
func (s *session) addExpiredGarbage(ctx context.Context) {
	if time.Now().Before(s.garbageCheckTime) {
		return
	}
	s.garbageCheckTime = time.Now().Add(s.MaxGarbageAge)
	var retired []metadata.VolumeRecord
	for _, record := range s.checkpoint.ListVolumes() {
		switch {
		case record.GarbageTime == 0:
		case !s.hasExpiredGarbage(record):
			s.garbageCheckTime = getEarlier(s.garbageCheckTime, s.getGarbageExpiryTime(record))
		case record.IsRetired:
			retired = append(retired, record)
		case s.State.Map.GetPlacement(record.Volume) != nil:
			s.getPending(record.Volume)
		}
	}
	s.startErasure(ctx, retired)
}

// startJobs serves the changes before the bulk copies, whose number is that of all volumes at first.
func (s *session) startJobs(ctx context.Context, flushTime time.Time) {
	now := time.Now()
	isCopyDue := func(volume *pendingVolume) bool {
		return volume.isStale && (volume.coveredTime.Before(flushTime) || now.Sub(volume.coveredTime) >= copyDelay)
	}
	var due []*pendingVolume
	for _, volume := range s.pending {
		isReady := !volume.isRunning && !volume.isUnlisted && !s.erasure.hasVolume(volume.id) && !now.Before(volume.failure.getRetryTime())
		if isReady && (isCopyDue(volume) || s.hasExpiredGarbage(s.checkpoint.GetVolume(volume.id))) {
			due = append(due, volume)
		}
	}
	getRank := func(volume *pendingVolume) int {
		if !isCopyDue(volume) {
			return 2
		} else if s.needsBulkCopy(volume) {
			return 1
		}
		return 0
	}
	ranks := make(map[*pendingVolume]int, len(due))
	for _, volume := range due {
		ranks[volume] = getRank(volume)
	}
	slices.SortFunc(due, func(a, b *pendingVolume) int {
		return cmp.Or(cmp.Compare(ranks[a], ranks[b]), a.coveredTime.Compare(b.coveredTime), cmp.Compare(a.id, b.id))
	})
	var ids []clustermap.VolumeID
	for _, volume := range due[:min(len(due), maxPlannedVolumeCount)] {
		ids = append(ids, volume.id)
	}
	s.visitVolumes(ids, func(placement *clustermap.Placement, reports []lifecycle.Report) {
		volume := s.pending[placement.Volume]
		if planned := s.planJob(volume, placement, reports, ranks[volume] > 0); planned != nil {
			s.startJob(ctx, volume, planned)
		}
	})
}

func (s *session) needsBulkCopy(volume *pendingVolume) bool {
	placement := s.State.Map.GetPlacement(volume.id)
	return placement != nil && placement.Generation != 0 && (volume.hasBacklog || s.checkpoint.GetVolume(volume.id).CatalogNumber == 0)
}

// planJob returns nil unless a server can run a job now. A change does not wait for the slot that the garbage of its volume needs.
func (s *session) planJob(volume *pendingVolume, placement *clustermap.Placement, reports []lifecycle.Report, needsBulkSlot bool) *job {
	executors, logs := listExecutors(placement, reports, volume.failure.count)
	if len(executors) == 0 {
		s.recordFailure(volume, time.Now(), "no live member has caught up", false)
		return nil
	}
	if len(executors) > 1 {
		executors = slices.DeleteFunc(executors, func(server clustermap.ServerID) bool { return server == volume.failedExecutor })
		// Without the rotation, the members of the first slots would get all short jobs, and every retry.
		offset := (int(volume.id) + volume.failure.count) % len(executors)
		executors = slices.Concat(executors[offset:], executors[:offset])
	}
	executor := slices.MinFunc(executors, func(a, b clustermap.ServerID) int {
		return cmp.Or(cmp.Compare(s.serverLoads[a].jobCount, s.serverLoads[b].jobCount), cmp.Compare(s.serverLoads[a].bulkJobCount, s.serverLoads[b].bulkJobCount))
	})
	load, record, isSealed := s.serverLoads[executor], s.checkpoint.GetVolume(volume.id), placement.Generation != 0
	hasBulkSlot := load.bulkJobCount < maxServerBulkJobCount && s.hasBudget(true)
	if load.jobCount >= maxServerJobCount || needsBulkSlot && !hasBulkSlot {
		return nil
	}
	removesGarbage, inFlightBytes := hasBulkSlot && s.hasExpiredGarbage(record), estimateMissingBytes(volume, record, placement, reports)
	if !needsBulkSlot && inFlightBytes > 0 && !s.hasBudget(false) {
		return nil
	}
	if removesGarbage {
		inFlightBytes = max(inFlightBytes, min(record.NeedleBytes, maxJobBytes))
	}
	return &job{
		inFlightBytes: inFlightBytes,
		Job: lifecycle.Job{
			Kind: protocol.JobBackup, Executor: executor, Incarnation: s.State.Incarnation(), Placement: placement,
			Sources: logs, ShardHolders: listShardHolders(placement, reports), Priority: lifecycle.PriorityBackground,
			IsOverdue: !needsBulkSlot && (!removesGarbage || !isSealed),
		},
		request: protocol.BackupJob{Record: record, RemovesGarbage: removesGarbage, Repair: volume.repair},
	}
}

func (s *session) countJob(counted *job, increment int) {
	load := s.serverLoads[counted.Executor]
	if load.jobCount += increment; counted.isBulk() {
		load.bulkJobCount += increment
	}
	s.serverLoads[counted.Executor] = load
	s.inFlightBytes[counted.isBulk()] += int64(increment) * counted.inFlightBytes
}

func (s *session) getCheckpointID() metadata.CheckpointID {
	return metadata.CheckpointID{Backup: s.backupID, Number: s.checkpoint.Number, Session: s.checkpoint.Session}
}

func (s *session) startJob(ctx context.Context, volume *pendingVolume, started *job) {
	volume.isRunning, started.startTime, started.hadLoss = true, time.Now(), volume.hasLoss()
	if started.coveredTime = started.startTime; started.Placement.Origin != 0 && started.Placement.Generation == 0 {
		// Only the reports show that the log has the needles of the mirror's other logs.
		started.coveredTime = s.observedTime
	}
	s.countJob(started, 1)
	checkpoint := s.getCheckpointID()
	s.jobs.Go(func() {
		var movedBytes int64
		started.result, started.err = s.Scheduler.RunBackupJob(ctx, &started.Job, checkpoint, &started.request, func(byteCount int64) {
			movedBytes += byteCount
			s.budget.storeRate.addBytes(byteCount)
		})
		if started.err != nil || started.result.Failure != "" {
			s.budget.recordLostBytes(min(movedBytes, started.inFlightBytes))
		}
		if started.err == nil && started.result.Record.CatalogNumber != started.request.Record.CatalogNumber {
			// The server may see a copy of the backup that was made since that checkpoint.
			record := started.result.Record
			started.err = s.useBackup(ctx, s.backupID, func(ctx context.Context, opened *backup.Backup) error { return opened.CheckCatalog(ctx, record) })
		}
		s.finishedMutex.Lock()
		defer s.finishedMutex.Unlock()
		s.finishedJobs = append(s.finishedJobs, started)
		s.wake.Notify()
	})
}

func (s *session) recordFinishedJobs() {
	s.finishedMutex.Lock()
	finishedJobs := s.finishedJobs
	s.finishedJobs = nil
	s.finishedMutex.Unlock()
	for _, finished := range finishedJobs {
		s.countJob(finished, -1)
		volume := s.pending[finished.Placement.Volume]
		if volume == nil {
			continue // It was fenced.
		}
		volume.isRunning, s.uncheckedVolumes = false, append(s.uncheckedVolumes, volume.id)
		var message string
		if finished.err != nil {
			message = finished.err.Error()
		} else {
			message = finished.result.Failure
			s.recordResult(volume, finished)
		}
		if message == "" {
			volume.failure, volume.failedExecutor = failure{}, 0
			continue
		}
		volume.failedExecutor = finished.Executor
		s.recordFailure(volume, finished.startTime, fmt.Sprintf("the job on server %s has failed: %s", finished.Executor, message), errors.Is(finished.err, errcode.Corrupt))
	}
}

func (s *session) recordFailure(volume *pendingVolume, startTime time.Time, message string, isFinal bool) {
	wasReportable := volume.failure.isReportable()
	if volume.failure.recordAttempt(startTime, fmt.Sprintf("volume %s: %s", volume.id, message), isFinal); volume.failure.isReportable() && !wasReportable {
		s.Logger.Warn("the backup of a volume keeps failing", "volume", volume.id, "error", message)
	}
}

func (s *session) recordResult(volume *pendingVolume, finished *job) {
	result := finished.result
	record := result.Record
	switch {
	case result.IsGarbageRemoved:
		record.GarbageTime = 0
	case record.GarbageTime == 0 && record.TombstoneCount != finished.request.Record.TombstoneCount:
		// The backup had every delete from before the first of these times that is known.
		record.GarbageTime = cmp.Or(volume.coveredTime, s.checkpoint.CoveredTime, finished.startTime).Unix()
	}
	if record.GarbageTime != 0 {
		s.garbageCheckTime = getEarlier(s.garbageCheckTime, s.getGarbageExpiryTime(record))
	}
	s.checkpoint.SetVolume(record)
	if volume.repair == finished.request.Repair {
		volume.repair = nil
	}
	// The end of a loss may have brought photos back that the job has not seen.
	if volume.hasBacklog = !result.IsCopied || volume.repair != nil; !volume.hasBacklog && (!finished.hadLoss || volume.hasLoss()) {
		volume.coveredTime = finished.coveredTime
	}
}

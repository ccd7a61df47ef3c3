package scheduler

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

const (
	// jobStallTimeout ends a job that makes no progress on a live server, as on a hung disk.
	jobStallTimeout = 5 * time.Minute
	// backupStallTimeout is shorter, because a server with a hung mount must not keep a volume from its backup.
	backupStallTimeout = 30 * time.Second
	// maxGenerationOffset gives each run of an encode its own generation.
	maxGenerationOffset = 1 << 40
)

var errJobCanceled = errors.New("canceled because a server is down or other work is more urgent")

// updateTask makes the volume's task agree with decision.
func (s *Scheduler) updateTask(entry *volume, decision *lifecycle.Decision) {
	if entry.task != nil && entry.task.cancel != nil {
		if decision.CancelsJob {
			entry.task.cancel(errJobCanceled)
		}
		return
	}
	if entry.task != nil {
		s.jobs.removeTask(entry.task)
		entry.task = nil
	}
	if decision.Job != nil {
		entry.task = newTask(entry, decision.Job)
		s.jobs.addTask(entry.task)
	}
}

func (s *Scheduler) startJobs(ctx context.Context) {
	for next := s.jobs.takeRunnableTask(s.registry.GetServerState); next != nil; next = s.jobs.takeRunnableTask(s.registry.GetServerState) {
		entry := next.volume
		// The inputs of the job have changed, and the next cycle plans it again.
		if entry.isDirty {
			s.updateTask(entry, &lifecycle.Decision{})
			continue
		}
		var jobCtx context.Context
		jobCtx, next.cancel = context.WithCancelCause(ctx)
		next.status = protocol.TaskStatus{Volume: entry.id, Kind: string(next.job.Kind), Reason: next.job.Reason, StartTime: time.Now()}
		s.jobs.startTask(next)
		entry.planner.StartJob(next.job, s.registry.GetReports(entry.id))
		s.workers.Go(func() { s.runTask(jobCtx, next) })
	}
}

func (s *Scheduler) runTask(ctx context.Context, running *task) {
	defer running.cancel(nil)
	status, err := s.pollJob(ctx, running.job.Executor, s.buildJobRequest(running.job), func(status *protocol.JobStatus) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.recordProgress(running, status)
	})
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil && !errors.Is(err, context.Canceled) {
		s.config.Logger.Warn("job failed", "kind", running.job.Kind, "volume", running.volume.id, "server", running.job.Executor, "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		s.recordProgress(running, status)
	}
	s.jobs.finishTask(running)
	running.volume.task = nil
	running.volume.planner.FinishJob(status, err, time.Now())
	s.markDirty(running.volume)
}

func (s *Scheduler) buildJobRequest(job *lifecycle.Job) *protocol.Job {
	var checkpoint metadata.CheckpointID
	if job.Imports {
		checkpoint = s.state.GetBackup().Source
	}
	return &protocol.Job{
		Order: protocol.Order{Incarnation: job.Incarnation, Route: s.state.Map.BuildRoute(job.Placement)},
		ID:    clustermap.NewRandomID[uint64](), Kind: job.Kind, Generation: job.Generation, DiscardsOmitted: job.DiscardsOmitted,
		Sources: s.resolveHolders(job.Sources), Targets: s.resolveHolders(job.Targets), ShardHolders: s.resolveHolders(job.ShardHolders),
		MaxGenerationOffset: maxGenerationOffset, SkippableTargetCount: job.SkippableTargetCount, IsUrgent: job.Priority == lifecycle.PriorityUrgent,
		IsOverdue: job.IsOverdue, UncommittedGenerations: job.UncommittedGenerations, Imports: job.Imports, IsFromPeer: job.IsFromPeer, Checkpoint: checkpoint, MissingShards: job.MissingShards,
	}
}

// pollJob repeats the request until the job ends. A server cancels a job that is no longer polled.
func (s *Scheduler) pollJob(ctx context.Context, executor clustermap.ServerID, request *protocol.Job, onProgress func(*protocol.JobStatus)) (*protocol.JobStatus, error) {
	var lastStatus *protocol.JobStatus
	var doneBytes int64
	stallTimeout := jobStallTimeout
	if request.Kind == protocol.JobBackup {
		stallTimeout = backupStallTimeout
	}
	for progressTime := time.Now(); time.Since(progressTime) < stallTimeout; {
		pollCtx, cancel := context.WithTimeout(ctx, protocol.JobExpiry)
		status, err := s.config.Servers.RunJob(pollCtx, s.getPeer(executor), request)
		cancel()
		if err != nil {
			return lastStatus, err
		}
		if lastStatus = status; status.IsDone {
			return status, nil
		}
		if status.DoneBytes+status.StoreBytes != doneBytes {
			doneBytes, progressTime = status.DoneBytes+status.StoreBytes, time.Now()
		}
		onProgress(status)
	}
	return lastStatus, fmt.Errorf("no progress for %s", stallTimeout)
}

func (s *Scheduler) resolveHolders(holders []lifecycle.Holder) []protocol.ShardHolder {
	resolved := make([]protocol.ShardHolder, len(holders))
	for index, holder := range holders {
		resolved[index].Server, _ = s.state.Map.GetServer(holder.Server)
		resolved[index].ShardIndex = holder.Slot
	}
	return resolved
}

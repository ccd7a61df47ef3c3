// Package shardjob runs the master's long-running orders on a server: encode, copy, rebuild, scrub,
// replica check and backup.
package shardjob

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/progress"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/shardstore"
	"github.com/bellhaven-photos/bellstore/internal/storage/ioscheduler"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/volumesource/peersource"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// A server runs maxRunningJobCount jobs, and the scrubs of each disk after the first.
	maxRunningJobCount, maxScrubCountPerDisk = 32, 2
	// cancellationTimeout is how long a cancelled job keeps its slot while it waits for a disk.
	cancellationTimeout = 3 * abortTimeout
)

// Membership is the part of journalsync.Table that jobs use.
type Membership interface {
	WaitForFullSync(ctx context.Context, volume clustermap.VolumeID) error
	SnapshotTombstones(volume clustermap.VolumeID) (isDeleted func(photoid.ID) bool, log tombstone.Log, err error)
	ReplicateTombstones(ctx context.Context, volume clustermap.VolumeID, tombstones []tombstone.Tombstone) error
	VerifyJournal(volume clustermap.VolumeID) (wasCorrupt bool, err error)
}

// ReplicaStore is the part of replica.Store that jobs use.
type ReplicaStore interface {
	Find(id photoid.ID) (vfs.Section, error)
	Scrub(ctx context.Context, volume clustermap.VolumeID, counter *progress.Counter) (corruptFileCount int, err error)
}

// Runner runs the jobs of one server. It is safe for concurrent use.
type Runner struct {
	node         *node.Node
	shards       *shardstore.Store
	members      Membership
	replicas     ReplicaStore
	peer         *peersource.Client
	running      sync.WaitGroup
	runningCount atomic.Int64

	mutex sync.Mutex
	// executions keeps a finished job until it expires, so that a repeated request gets its result.
	// It is nil once the runner is closed.
	executions map[uint64]*execution
}

// execution is one run of a job.
type execution struct {
	*Runner
	job       *protocol.Job
	placement *clustermap.Placement
	cancel    context.CancelFunc
	expiry    *time.Timer

	// imported is nil unless the job imports.
	imported *volumeImport

	progress      progress.Counter
	storeBytes    atomic.Int64
	failedTargets targetFailures
	// areFailedTargetsReported is set once the status of a job that has failed was returned.
	areFailedTargetsReported atomic.Bool

	// done is closed once result and err are final.
	done   chan struct{}
	result protocol.JobStatus
	err    error
}

// New returns a runner, which the caller must close before it closes shards.
func New(n *node.Node, shards *shardstore.Store, members Membership, replicas ReplicaStore) *Runner {
	return &Runner{node: n, shards: shards, members: members, replicas: replicas, peer: peersource.NewClient(n.PeerSite), executions: map[uint64]*execution{}}
}

// Close cancels the jobs and waits for them to end.
func (r *Runner) Close() {
	r.mutex.Lock()
	for _, running := range r.executions {
		running.expiry.Stop()
		running.cancel()
	}
	r.executions = nil
	r.mutex.Unlock()
	r.running.Wait()
}

// RunJob starts job unless its ID is known, and waits up to protocol.JobPollTimeout for it to end. A
// job that is not polled for protocol.JobExpiry is cancelled.
func (r *Runner) RunJob(ctx context.Context, job *protocol.Job) (*protocol.JobStatus, error) {
	if err := validateJob(job); err != nil {
		return nil, err
	}
	running, err := r.startOrRenew(job)
	if err != nil {
		return nil, err
	}
	var status protocol.JobStatus
	select {
	case <-running.done:
		if running.err == nil {
			status = running.result
			status.IsDone = true
		} else if len(running.failedTargets.listServers()) == 0 || running.areFailedTargetsReported.Swap(true) {
			return nil, running.err
		}
	case <-time.After(protocol.JobPollTimeout):
	case <-ctx.Done():
	}
	status.DoneBytes, status.TotalBytes = running.progress.DoneBytes.Load(), running.progress.TotalBytes.Load()
	status.FailedTargets, status.StoreBytes = running.failedTargets.listServers(), running.storeBytes.Load()
	return &status, nil
}

func validateJob(job *protocol.Job) error {
	if job.Route == nil || job.Route.Placement == nil {
		return errcode.InvalidArgument.Errorf("job %d has no placement", job.ID)
	}
	for _, holder := range slices.Concat(job.Sources, job.Targets, job.ShardHolders) {
		if holder.ShardIndex < 0 || holder.ShardIndex >= clustermap.ShardCount {
			return errcode.InvalidArgument.Errorf("job %d has shard index %d, expected 0 to %d", job.ID, holder.ShardIndex, clustermap.ShardCount-1)
		}
	}
	return nil
}

func (r *Runner) startOrRenew(job *protocol.Job) (*execution, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.executions == nil {
		return nil, errcode.Unavailable.Errorf("server %s is shutting down", r.node.ID)
	}
	if running := r.executions[job.ID]; running != nil {
		if running.expiry.Stop() {
			running.expiry.Reset(protocol.JobExpiry)
		}
		return running, nil
	}
	if limit := maxRunningJobCount + maxScrubCountPerDisk*max(len(r.node.Directories.List())-1, 0); r.runningCount.Load() >= int64(limit) {
		return nil, errcode.Overloaded.Errorf("server %s is at its limit of %d running jobs", r.node.ID, limit)
	}
	ctx, cancel := context.WithCancel(context.Background())
	started := &execution{Runner: r, job: job, placement: job.Route.Placement, cancel: cancel, done: make(chan struct{})}
	r.runningCount.Add(1)
	r.running.Go(func() {
		defer r.runningCount.Add(-1)
		started.runAndLog(ctx)
	})
	started.expiry = time.AfterFunc(protocol.JobExpiry, func() {
		cancel()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.executions, job.ID)
	})
	r.executions[job.ID] = started
	return started, nil
}

func (e *execution) runAndLog(ctx context.Context) {
	defer close(e.done)
	startTime := time.Now()
	for _, holder := range slices.Concat(e.job.Sources, e.job.Targets, e.job.ShardHolders) {
		e.node.Map.MergeServers(holder.Server)
	}
	ctx = objectstore.WithProgress(ctx, func(byteCount int) { e.storeBytes.Add(int64(max(byteCount, 1))) })
	_, err := wait.CallBlocking(ctx, cancellationTimeout, func() (struct{}, error) {
		return struct{}{}, e.dispatchKind(ioscheduler.WithJobClass(ctx, getJobClass(e.job)))
	})
	logger := e.node.Logger.With("kind", e.job.Kind, "volume", e.placement.Volume, "bytes", e.progress.DoneBytes.Load(), "duration", time.Since(startTime))
	if err != nil {
		e.err = errcode.Classify(err).Errorf("%s", formatOnOneLine(err))
		logger.Warn("job failed", "error", e.err)
	} else if e.job.Kind != protocol.JobBackup {
		logger.Info("job finished")
	}
}

// formatOnOneLine is for a status line of the master. errors.Join separates causes with newlines.
func formatOnOneLine(err error) string { return strings.ReplaceAll(err.Error(), "\n", "; ") }

func getJobClass(job *protocol.Job) ioscheduler.Class {
	switch {
	case job.Kind == protocol.JobRebuild && job.IsUrgent:
		return ioscheduler.UrgentRepair
	case job.Kind == protocol.JobRebuild:
		return ioscheduler.Repair
	case job.IsOverdue, job.Imports:
		return ioscheduler.Overdue
	case job.Kind == protocol.JobCopy:
		return ioscheduler.Move
	case job.Kind == protocol.JobScrub:
		return ioscheduler.Scrub
	}
	return ioscheduler.Seal
}

func (e *execution) dispatchKind(ctx context.Context) error {
	switch e.job.Kind {
	case protocol.JobEncode:
		return e.encodeVolume(ctx)
	case protocol.JobCopy:
		return e.copyShard(ctx)
	case protocol.JobRebuild:
		return e.restoreShards(ctx)
	case protocol.JobScrub:
		return e.scrubVolume(ctx)
	case protocol.JobCheckReplica:
		return e.checkReplicas(ctx)
	case protocol.JobCheckRetained:
		return e.checkRetainedGenerations(ctx)
	case protocol.JobBackup:
		return e.backUpVolume(ctx)
	case protocol.JobMergeJournals:
		return e.mergeJournals(ctx)
	case protocol.JobCompareWithPeer:
		return e.compareWithPeer(ctx)
	}
	return errcode.InvalidArgument.Errorf("job %d has unknown kind %q", e.job.ID, e.job.Kind)
}

func (e *execution) scrubVolume(ctx context.Context) error {
	volume := e.placement.Volume
	corruptStateFileCount, stateErr := e.node.Directories.VerifyStateFiles()
	wasJournalCorrupt, journalErr := e.members.VerifyJournal(volume)
	corruptShardCount, shardErr := e.shards.Scrub(ctx, volume, &e.progress)
	corruptLogCount, logErr := e.replicas.Scrub(ctx, volume, &e.progress)
	e.result.CorruptFileCount = corruptStateFileCount + corruptShardCount + corruptLogCount
	if wasJournalCorrupt {
		e.result.CorruptFileCount++
	}
	return errors.Join(stateErr, journalErr, shardErr, logErr)
}

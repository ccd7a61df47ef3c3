// Package backupsync is the leader's side of the continuous backup. It compares the servers' reports with the last
// checkpoint, has the servers copy the volumes that differ, and commits the time that the backup covers.
package backupsync

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/flowcontrol"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// checkpointInterval also holds without changes, so a checkpoint that stays the newest shows that its owner has stopped.
	checkpointInterval = 5 * time.Second
	// storeTimeout ends a call of the leader to the store that makes no progress.
	storeTimeout = 30 * time.Second
	// failureTimeout is the time after which a repeated failure ends the wait of a flush. It exceeds that in which a
	// stopped server is detected, and a job on an unresponsive one times out.
	failureTimeout = 40 * time.Second
)

// Scheduler is the part of scheduler.Scheduler that a Coordinator uses.
type Scheduler interface {
	WaitUntilSettled(context.Context) error
	CheckVolumeSet() error
	GetClockOffset() time.Duration
	TakeChangedVolumes(includesAll bool) (volumes []clustermap.VolumeID, reportTimes map[clustermap.ServerID]time.Time)
	VisitVolumes(volumes []clustermap.VolumeID, visit func(*clustermap.Placement, []lifecycle.Report, lifecycle.Assessment))
	RunBackupJob(ctx context.Context, job *lifecycle.Job, checkpoint metadata.CheckpointID, request *protocol.BackupJob, onTransfer func(byteCount int64)) (*protocol.BackupResult, error)
	CommitBackup(url string, id metadata.ID) error
	StartRestore(ctx context.Context, request *protocol.Operation, source masterstate.Restore, volumes []metadata.VolumeRecord,
		lacksCoveredTime func(clustermap.VolumeID) bool) (*protocol.OperationStatus, error)
}

// Config configures a Coordinator.
type Config struct {
	Location      objectstore.Location
	MaxGarbageAge time.Duration
	State         *masterstate.State
	Scheduler     Scheduler
	VerifyLeader  func(context.Context) error
	// GetMirrorStatus returns nil if the leader does not mirror a peer site.
	GetMirrorStatus func() *protocol.MirrorStatus
	Logger          *slog.Logger
}

// Coordinator lives as long as its scheduler. It is safe for concurrent use.
type Coordinator struct {
	Config
	term      uint64
	startTime time.Time
	wake      wait.Signal
	// foreign is used only by Run.
	foreign foreignCheckpoint
	budget  transferBudget

	// mutex guards the fields below.
	mutex  sync.Mutex
	status protocol.BackupStatus
	// failure is that of the store, or else the oldest one of a volume.
	failure failure
	// coveredTime is the committed one on the monotonic clock. It is zero until this leader has established one.
	coveredTime time.Time
	// flushTime is the latest time that a caller waits for.
	flushTime time.Time
	// repairs holds the requests that no session has taken yet.
	repairs map[clustermap.VolumeID]*protocol.BackupRepair
	// published is closed and replaced after each change of status.
	published chan struct{}
}

// failure is a series of failed attempts. It is zero after a success.
type failure struct {
	message string
	// isFinal is set if a retry is useless until an operator acts.
	isFinal bool
	count   int
	// firstTime and lastTime are the starts of the first and of the last attempt.
	firstTime, lastTime time.Time
}

func (f *failure) recordAttempt(startTime time.Time, message string, isFinal bool) {
	if f.count++; f.count == 1 {
		f.firstTime = startTime
	}
	f.message, f.isFinal, f.lastTime = message, isFinal, startTime
}

// New returns a coordinator that does nothing before Run.
func New(config Config) *Coordinator {
	c := &Coordinator{
		Config: config, term: clustermap.NewRandomID[uint64](), startTime: time.Now(), wake: wait.NewSignal(),
		status: protocol.BackupStatus{URL: config.Location.String()}, published: make(chan struct{}),
	}
	c.budget.interruptionTime.Store(&c.startTime)
	return c
}

// Run keeps the backup current until ctx ends. After any error of the store, it starts again from the newest checkpoint.
func (c *Coordinator) Run(ctx context.Context) {
	var failures failure
	for c.Scheduler.WaitUntilSettled(ctx) == nil {
		startTime := time.Now()
		current, err := c.openSession(ctx)
		isFinal := errors.Is(err, backup.ErrMissing) || errors.Is(err, errcode.Corrupt) || errors.Is(err, errcode.Conflict)
		if err == nil {
			if err = current.run(ctx); current.hasCommitted {
				failures, startTime = failure{}, time.Now()
			}
		}
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, errTakeoverPending) {
			failures = failure{}
			c.publish(func() { c.failure, c.status.WaitReason = failures, err.Error() })
			c.wake.Wait(ctx, checkpointInterval/2)
			continue
		}
		if err.Error() != failures.message {
			c.Logger.Warn("the backup does not advance", "error", err)
		}
		failures.recordAttempt(startTime, err.Error(), isFinal)
		c.publish(func() { c.failure, c.status.WaitReason = failures, "" })
		c.wake.Wait(ctx, min(time.Duration(failures.count)*time.Second, checkpointInterval))
	}
}

// useBackup opens the backup for use, which may outlive the call on a hung mount. After an error, the caller must
// therefore discard whatever use changes.
func (c *Coordinator) useBackup(ctx context.Context, expectedID metadata.ID, use func(context.Context, *backup.Backup) error) error {
	return callStore(ctx, func(ctx context.Context) error {
		opened, err := backup.Open(ctx, c.Location, expectedID)
		if err != nil {
			return err
		}
		defer opened.Close()
		return use(ctx, opened)
	})
}

func callStore(ctx context.Context, call func(context.Context) error) error {
	ctx, recordProgress, cancel := flowcontrol.WithIdleTimeout(ctx, storeTimeout)
	defer cancel()
	ctx = objectstore.WithProgress(ctx, func(int) { recordProgress() })
	_, err := wait.CallBlocking(ctx, 0, func() (struct{}, error) { return struct{}{}, call(ctx) })
	if err != nil && ctx.Err() != nil {
		return errcode.Unavailable.Errorf("the backup has not answered in time: %v", err)
	}
	return err
}

// readCheckpoint returns a closed backup, which still knows its ID and its URL.
func (c *Coordinator) readCheckpoint(ctx context.Context) (*backup.Backup, *backup.Checkpoint, error) {
	var source *backup.Backup
	var checkpoint *backup.Checkpoint
	err := c.useBackup(ctx, 0, func(ctx context.Context, opened *backup.Backup) (err error) {
		source = opened
		checkpoint, err = opened.ReadCheckpoint(ctx)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return source, checkpoint, nil
}

// setCoveredTimes needs mutex.
func (c *Coordinator) setCoveredTimes(checkpoint *backup.Checkpoint) {
	c.status.CoveredTime, c.status.LaggingVolumeCount, c.status.CommonCoveredTime = checkpoint.GetCoveredTime(), len(checkpoint.LaggingTimes), time.Time{}
	if len(checkpoint.LaggingTimes) > 0 {
		c.status.CommonCoveredTime = checkpoint.CommonCoveredTime
	}
}

// publish calls update with mutex held.
func (c *Coordinator) publish(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
	close(c.published)
	c.published = make(chan struct{})
}

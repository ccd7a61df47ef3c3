package backupsync

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// maxClockDifference is the time by which a covered time may be in the future of another cluster.
const maxClockDifference = 5 * time.Second

// GetStatus never waits for the store.
func (c *Coordinator) GetStatus() *protocol.BackupStatus {
	clockOffset := c.Scheduler.GetClockOffset()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status := c.status
	if status.Failure = c.failure.message; status.CoveredTime.IsZero() {
		return &status
	}
	if !c.coveredTime.IsZero() {
		status.AgeSeconds = time.Since(c.coveredTime).Seconds()
	} else {
		status.AgeSeconds = max(time.Since(status.CoveredTime)+clockOffset, 0).Seconds()
	}
	return &status
}

// Initialize implements protocol.InitializeBackup.
func (c *Coordinator) Initialize(ctx context.Context, request *protocol.InitializeBackupRequest) (*protocol.Empty, error) {
	if err := c.Scheduler.WaitUntilSettled(ctx); err != nil {
		return nil, err
	}
	if c.State.GetBackup().URL == c.Location.String() && !request.IsPreviousLost {
		if _, _, err := c.readCheckpoint(ctx); errors.Is(err, backup.ErrMissing) {
			return nil, errcode.Conflict.Errorf("this cluster has had a backup at %s, which is missing: mount it, or pass --previous-is-lost to start a new one", c.Location)
		}
	}
	if err := callStore(ctx, func(ctx context.Context) error { return backup.Initialize(ctx, c.Location, c.State.Cluster()) }); err != nil {
		return nil, describeRefusal(err)
	}
	c.publish(func() { c.failure = failure{} })
	c.wake.Notify()
	return &protocol.Empty{}, nil
}

// describeRefusal returns err with a class that no client retries.
func describeRefusal(err error) error { return errcode.Conflict.Errorf("%v", err) }

// Flush implements protocol.FlushBackup.
func (c *Coordinator) Flush(ctx context.Context, point *protocol.FlushPoint) (*protocol.FlushBackupResponse, error) {
	response := &protocol.FlushBackupResponse{Point: *point}
	if point.Term != c.term {
		response.Point = protocol.FlushPoint{Term: c.term, Offset: time.Since(c.startTime)}
	}
	flushTime := c.startTime.Add(min(response.Point.Offset, time.Since(c.startTime)))
	ctx, cancel := context.WithTimeout(ctx, protocol.JobPollTimeout)
	defer cancel()
	for published := c.checkFlush(flushTime, response); !response.IsCovered && response.Failure == "" && ctx.Err() == nil; {
		select {
		case <-published:
		case <-ctx.Done():
		}
		published = c.checkFlush(flushTime, response)
	}
	response.Status = *c.GetStatus()
	return response, nil
}

// checkFlush fills in the outcome, and returns a channel that is closed when it may have changed.
func (c *Coordinator) checkFlush(flushTime time.Time, response *protocol.FlushBackupResponse) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if flushTime.After(c.flushTime) {
		c.flushTime = flushTime
		c.wake.Notify()
	}
	response.IsCovered = !c.coveredTime.Before(flushTime)
	isPersistent := c.failure.isFinal || c.failure.lastTime.Sub(c.failure.firstTime) >= failureTimeout
	if !response.IsCovered && isPersistent && c.failure.lastTime.After(flushTime) {
		response.Failure = c.failure.message
	}
	return c.published
}

// StartRestore implements protocol.StartOperation for protocol.OperationRestore.
func (c *Coordinator) StartRestore(ctx context.Context, request *protocol.Operation) (*protocol.OperationStatus, error) {
	var volumes []metadata.VolumeRecord
	source, checkpoint, err := c.readCheckpoint(ctx)
	if err == nil {
		volumes, err = c.selectVolumes(checkpoint, request)
	}
	if err != nil {
		return nil, describeRefusal(fmt.Errorf("nothing was restored: %w", err))
	}
	coveredTime := checkpoint.CoveredTime
	if !request.All {
		coveredTime = checkpoint.GetCoveredTime(request.Volumes...)
	}
	for _, id := range request.Volumes {
		if restoreTime, isRestored := checkpoint.RestoreTimes[id]; isRestored {
			coveredTime = getEarlier(coveredTime, restoreTime)
		}
	}
	if time.Until(coveredTime) > c.Scheduler.GetClockOffset()+maxClockDifference {
		// The clocks of the cluster that stored it were fast by an unknown amount, or those of this one are slow.
		coveredTime = time.Time{}
	}
	return c.Scheduler.StartRestore(ctx, request, masterstate.Restore{Checkpoint: source.GetCheckpointID(checkpoint), CoveredTime: coveredTime}, volumes, checkpoint.LacksCoveredTime)
}

func (c *Coordinator) selectVolumes(checkpoint *backup.Checkpoint, request *protocol.Operation) (volumes []metadata.VolumeRecord, err error) {
	if request.All {
		return checkpoint.ListUnretiredVolumes(), backup.CheckComplete(c.Location.String(), checkpoint.HasFirstCopy)
	}
	for _, id := range request.Volumes {
		record := checkpoint.GetVolume(id)
		if record.Volume == 0 || record.IsRetired {
			return nil, fmt.Errorf("the backup has no volume %s", id)
		}
		volumes = append(volumes, record)
	}
	return volumes, nil
}

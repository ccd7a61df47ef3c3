package backupsync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// takeoverDelay is the time for which the owner of a backup must have written no checkpoint. It keeps the restore
// of a running cluster's backup, as in a drill, from ending that backup.
const takeoverDelay = 3 * checkpointInterval

var errTakeoverPending = errors.New("this cluster continues the backup")

// foreignCheckpoint is the newest checkpoint of another cluster, which this leader first read at firstReadTime.
type foreignCheckpoint struct {
	backup        metadata.ID
	number        uint64
	firstReadTime time.Time
}

// openSession fails unless the cluster owns the backup, or may take it over with its first checkpoint.
func (c *Coordinator) openSession(ctx context.Context) (*session, error) {
	source, checkpoint, err := c.readCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	refusal := source.CheckOwner(checkpoint, c.State.Cluster())
	c.publish(func() {
		// The time of another cluster's backup says nothing about the uploads to this one.
		if c.coveredTime = (time.Time{}); refusal == nil {
			c.setCoveredTimes(checkpoint)
		} else {
			c.setCoveredTimes(new(backup.Checkpoint))
		}
	})
	if refusal != nil {
		if err := c.checkTakeover(source.ID, checkpoint, refusal); err != nil {
			return nil, err
		}
		checkpoint.Owner = c.State.Cluster()
	}
	if state := c.State.GetBackup(); state.ID != source.ID || state.URL != c.Location.String() {
		if err := c.Scheduler.CommitBackup(c.Location.String(), source.ID); err != nil {
			return nil, err
		}
	}
	checkpoint.Session = clustermap.NewRandomID[uint64]()
	return newSession(c, source.ID, checkpoint), nil
}

// checkTakeover returns nil if the cluster has restored every volume of checkpoint, and that is still the newest.
func (c *Coordinator) checkTakeover(id metadata.ID, checkpoint *backup.Checkpoint, refusal error) error {
	if c.foreign.backup != id || c.foreign.number != checkpoint.Number {
		c.foreign = foreignCheckpoint{id, checkpoint.Number, time.Now()}
	}
	isUnrestored := func(record metadata.VolumeRecord) bool {
		placement := c.State.Map.GetPlacement(record.Volume)
		return placement == nil || placement.IsAwaitingImport()
	}
	switch restored := c.State.GetBackup().FullRestore.Checkpoint; {
	case restored.Backup != id:
		return refusal
	case restored.Number != checkpoint.Number:
		return fmt.Errorf("%w: the owner has written to it since the restore started", refusal)
	case slices.ContainsFunc(checkpoint.ListUnretiredVolumes(), isUnrestored):
		return fmt.Errorf("%w once every volume is restored", errTakeoverPending)
	case time.Since(c.foreign.firstReadTime) < takeoverDelay:
		return fmt.Errorf("%w once its previous owner has been unresponsive for %s", errTakeoverPending, takeoverDelay)
	}
	return nil
}

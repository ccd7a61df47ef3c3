package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
)

var (
	checkpointFormat = fileheader.Format{Magic: "BELLBCKP", Version: 1}
	volumeListFormat = fileheader.Format{Magic: "BELLBLST", Version: 1}
)

// Checkpoint lists the volumes of a backup. It is not safe for concurrent use.
type Checkpoint struct {
	// Number is that of the commit that was last read or written.
	Number uint64
	// Owner is the only cluster that may write to the backup.
	Owner clustermap.ClusterID
	// Session is random for each run of a leader that writes checkpoints.
	Session uint64
	// CoveredTime is a time before which every acknowledged upload and delete is in the backup. It is zero if none is known.
	// It does not hold for a volume with LacksCoveredTime, which has brought older photos to the cluster since.
	CoveredTime time.Time
	// CommonCoveredTime is that time for each volume that has none in LaggingTimes.
	CommonCoveredTime time.Time
	LaggingTimes      map[clustermap.VolumeID]time.Time
	// RestoreTimes has the earliest covered time of the restores of each volume that has been incomplete since.
	RestoreTimes map[clustermap.VolumeID]time.Time
	// HasFirstCopy is set once the files of every volume have been copied. A nonzero CoveredTime implies it.
	HasFirstCopy bool

	volumes map[clustermap.VolumeID]metadata.VolumeRecord
	// changes holds the records that differ from the object listName, and isChanged is set if they differ
	// from the object changesName. writtenCount totals their number over the commits since listName was written.
	changes               map[clustermap.VolumeID]metadata.VolumeRecord
	listName, changesName string
	isChanged             bool
	writtenCount          int
}

// GetCoveredTime returns a time before which the backup has every upload and delete of volumes, or zero. Without volumes,
// it is that of all.
func (c *Checkpoint) GetCoveredTime(volumes ...clustermap.VolumeID) time.Time {
	coveredTime := c.CommonCoveredTime
	if len(volumes) == 0 {
		coveredTime, volumes = c.CoveredTime, slices.Collect(maps.Keys(c.LaggingTimes))
	}
	for _, volume := range volumes {
		if c.LacksCoveredTime(volume) {
			return time.Time{}
		}
		if laggingTime, isLagging := c.LaggingTimes[volume]; isLagging && laggingTime.Before(coveredTime) {
			coveredTime = laggingTime
		}
	}
	if coveredTime.Before(c.CoveredTime) {
		return c.CoveredTime
	}
	return coveredTime
}

// LacksCoveredTime reports whether the backup may lack photos of volume of any age, whatever CoveredTime is.
func (c *Checkpoint) LacksCoveredTime(volume clustermap.VolumeID) bool {
	laggingTime, isLagging := c.LaggingTimes[volume]
	return isLagging && laggingTime.IsZero()
}

// GetVolume returns the record of volume, which is zero if there is none.
func (c *Checkpoint) GetVolume(volume clustermap.VolumeID) metadata.VolumeRecord {
	return c.volumes[volume]
}

// ListVolumes returns the records in the order of their IDs.
func (c *Checkpoint) ListVolumes() []metadata.VolumeRecord { return sortRecords(c.volumes) }

// ListUnretiredVolumes returns the records of the volumes that a restore creates.
func (c *Checkpoint) ListUnretiredVolumes() []metadata.VolumeRecord {
	return slices.DeleteFunc(c.ListVolumes(), func(record metadata.VolumeRecord) bool { return record.IsRetired })
}

func sortRecords(records map[clustermap.VolumeID]metadata.VolumeRecord) []metadata.VolumeRecord {
	return slices.SortedFunc(maps.Values(records), func(a, b metadata.VolumeRecord) int { return cmp.Compare(a.Volume, b.Volume) })
}

// SetVolume adds or replaces a record. No record is ever removed.
func (c *Checkpoint) SetVolume(record metadata.VolumeRecord) {
	if c.volumes == nil {
		c.volumes, c.changes = map[clustermap.VolumeID]metadata.VolumeRecord{}, map[clustermap.VolumeID]metadata.VolumeRecord{}
	}
	if c.volumes[record.Volume] != record {
		c.volumes[record.Volume], c.changes[record.Volume] = record, record
		c.isChanged = true
	}
}

func (b *Backup) getCheckpoints() sequence {
	return sequence{Backup: b, format: checkpointFormat, commitDirectory: "checkpoints", dataDirectory: "lists"}
}

// readCheckpointBody calls visit with the newest checkpoint, and again with a later one if visit misses an object.
func (b *Backup) readCheckpointBody(ctx context.Context, visit func(number uint64, body *checkpointBody) error) error {
	checkpoints := b.getCheckpoints()
	return checkpoints.readNewest(ctx, 1, func(number uint64) error {
		var body checkpointBody
		if err := b.readObject(ctx, checkpointFormat, checkpoints.getCommitName(number), &body); err != nil {
			return err
		}
		return visit(number, &body)
	})
}

// ReadCheckpoint returns the newest checkpoint.
func (b *Backup) ReadCheckpoint(ctx context.Context) (checkpoint *Checkpoint, err error) {
	err = b.readCheckpointBody(ctx, func(number uint64, body *checkpointBody) error {
		checkpoint = decodeCheckpoint(number, body)
		for _, name := range []string{body.ListName, body.ChangesName} {
			var records []metadata.VolumeRecord
			if clear(checkpoint.changes); name == "" {
				continue
			}
			if err := b.readObject(ctx, volumeListFormat, b.getCheckpoints().getDataName(name), &records); err != nil {
				return err
			}
			for _, record := range records {
				checkpoint.SetVolume(record)
			}
		}
		checkpoint.isChanged = false
		return nil
	})
	return checkpoint, err
}

// CommitCheckpoint stores checkpoint under the next number. It returns errcode.Conflict if the newest one in the
// store is another than that from which checkpoint descends. After an error, the caller must read it again.
func (b *Backup) CommitCheckpoint(ctx context.Context, checkpoint *Checkpoint) error {
	checkpoints, number := b.getCheckpoints(), checkpoint.Number+1
	if newest, _, err := checkpoints.findNewest(ctx); err != nil {
		return err
	} else if newest != checkpoint.Number {
		return errcode.Conflict.Errorf("the newest checkpoint at %s has number %d, expected %d", b.url, newest, checkpoint.Number)
	}
	wasChanged := checkpoint.isChanged
	if wasChanged {
		if err := b.writeChanges(ctx, checkpoint, newDataName(number, ".list")); err != nil {
			return err
		}
	}
	if err := checkpoints.commit(ctx, number, checkpoint.encodeBody()); err != nil {
		return err
	}
	if checkpoint.Number = number; !wasChanged {
		return nil
	}
	return checkpoints.removeUnreferenced(ctx, number, map[string]bool{checkpoint.listName: true, checkpoint.changesName: true})
}

// writeChanges writes the whole list instead once the changes have cost as much, so that the cost of a commit follows the changes.
func (b *Backup) writeChanges(ctx context.Context, checkpoint *Checkpoint, name string) error {
	records := checkpoint.changes
	checkpoint.isChanged, checkpoint.changesName = false, name
	if checkpoint.writtenCount += len(records); checkpoint.writtenCount >= len(checkpoint.volumes) {
		records, checkpoint.listName, checkpoint.changesName, checkpoint.writtenCount = checkpoint.volumes, name, "", 0
		clear(checkpoint.changes)
	}
	return b.createObject(ctx, volumeListFormat, b.getCheckpoints().getDataName(name), sortRecords(records))
}

// GetCheckpointID returns the ID of a checkpoint that was read from b, or committed to it.
func (b *Backup) GetCheckpointID(checkpoint *Checkpoint) metadata.CheckpointID {
	return metadata.CheckpointID{Backup: b.ID, Number: checkpoint.Number, Session: checkpoint.Session}
}

// CheckWriter fails unless the newest checkpoint is expected, or a later one of its session. That excludes a copy of
// the backup, and the job of a former leader or owner.
func (b *Backup) CheckWriter(ctx context.Context, expected metadata.CheckpointID) error {
	return b.readCheckpointBody(ctx, func(number uint64, body *checkpointBody) error {
		if number < expected.Number || body.Session != expected.Session {
			return b.newOtherCopyError(number, expected)
		}
		return nil
	})
}

func (b *Backup) newOtherCopyError(number uint64, expected metadata.CheckpointID) error {
	return errcode.Conflict.Errorf("checkpoint %d at %s does not follow the leader's checkpoint %d: every node must have the same backup there, and not a copy", number, b.url, expected.Number)
}

// CheckOwner fails unless cluster may write to the backup.
func (b *Backup) CheckOwner(checkpoint *Checkpoint, cluster clustermap.ClusterID) error {
	if checkpoint.Owner != cluster {
		return errcode.Conflict.Errorf("the backup at %s belongs to cluster %s, and this is cluster %s, which writes nothing to it", b.url, checkpoint.Owner, cluster)
	}
	return nil
}

// CheckReader fails unless the newest checkpoint is expected, or a later one. An earlier one would lack deletes.
func (b *Backup) CheckReader(ctx context.Context, expected metadata.CheckpointID) error {
	return b.readCheckpointBody(ctx, func(number uint64, _ *checkpointBody) error {
		if number < expected.Number {
			return b.newOtherCopyError(number, expected)
		}
		return nil
	})
}

// CheckComplete fails if the backup at url, whose checkpoint has hasFirstCopy, may lack whole volumes.
func CheckComplete(url string, hasFirstCopy bool) error {
	if !hasFirstCopy {
		return errcode.Conflict.Errorf("the backup at %s is incomplete: its first copy of every volume has not finished", url)
	}
	return nil
}

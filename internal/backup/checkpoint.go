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
	// CoveredTime is a time before which every acknowledged upload and delete is in the backup. It is zero until the first
	// copy of every volume is complete.
	CoveredTime time.Time

	volumes map[clustermap.VolumeID]metadata.VolumeRecord
	// changes holds the records that differ from the object listName. writtenCount totals their number over the commits since.
	changes      map[clustermap.VolumeID]metadata.VolumeRecord
	listName     string
	writtenCount int
}

type checkpointBody struct {
	Owner clustermap.ClusterID `cbor:"1,keyasint"`
	// CoveredTime is in Unix milliseconds.
	CoveredTime int64                   `cbor:"2,keyasint,omitempty"`
	ListName    string                  `cbor:"3,keyasint,omitempty"`
	Changes     []metadata.VolumeRecord `cbor:"4,keyasint,omitempty"`
}

// GetVolume returns the record of volume, which is zero if there is none.
func (c *Checkpoint) GetVolume(volume clustermap.VolumeID) metadata.VolumeRecord {
	return c.volumes[volume]
}

// ListVolumes returns the records in the order of their IDs.
func (c *Checkpoint) ListVolumes() []metadata.VolumeRecord { return sortRecords(c.volumes) }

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
	}
}

func (b *Backup) getCheckpoints() sequence {
	return sequence{Backup: b, format: checkpointFormat, commitDirectory: "checkpoints", dataDirectory: "lists"}
}

// ReadCheckpoint returns the newest checkpoint.
func (b *Backup) ReadCheckpoint(ctx context.Context) (checkpoint *Checkpoint, err error) {
	checkpoints := b.getCheckpoints()
	err = checkpoints.readNewest(ctx, 1, func(number uint64) error {
		var body checkpointBody
		var list []metadata.VolumeRecord
		err := b.readObject(ctx, checkpointFormat, checkpoints.getCommitName(number), &body)
		if err == nil && body.ListName != "" {
			err = b.readObject(ctx, volumeListFormat, checkpoints.getDataName(body.ListName), &list)
		}
		checkpoint = &Checkpoint{Number: number, Owner: body.Owner, listName: body.ListName}
		if body.CoveredTime != 0 {
			checkpoint.CoveredTime = time.UnixMilli(body.CoveredTime)
		}
		for _, record := range list {
			checkpoint.SetVolume(record)
		}
		clear(checkpoint.changes)
		for _, record := range body.Changes {
			checkpoint.SetVolume(record)
		}
		return err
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
	// The list is rewritten once the changes have cost as much, so that the cost of a commit follows the changes.
	checkpoint.writtenCount += len(checkpoint.changes)
	replacesList := len(checkpoint.changes) > 0 && checkpoint.writtenCount >= len(checkpoint.volumes)
	if replacesList {
		checkpoint.listName, checkpoint.writtenCount = newDataName(number, ".list"), 0
		clear(checkpoint.changes)
		if err := b.createObject(ctx, volumeListFormat, checkpoints.getDataName(checkpoint.listName), checkpoint.ListVolumes()); err != nil {
			return err
		}
	}
	body := checkpointBody{Owner: checkpoint.Owner, ListName: checkpoint.listName, Changes: sortRecords(checkpoint.changes)}
	if !checkpoint.CoveredTime.IsZero() {
		body.CoveredTime = checkpoint.CoveredTime.UnixMilli()
	}
	if err := checkpoints.commit(ctx, number, body); err != nil {
		return err
	}
	if checkpoint.Number = number; !replacesList {
		return nil
	}
	return checkpoints.removeUnreferenced(ctx, number, map[string]bool{checkpoint.listName: true})
}

// CheckOwner fails unless cluster may write to the backup.
func (b *Backup) CheckOwner(checkpoint *Checkpoint, cluster clustermap.ClusterID) error {
	if checkpoint.Owner != cluster {
		return errcode.Conflict.Errorf("the backup at %s belongs to cluster %s, and this is cluster %s, which writes nothing to it", b.url, checkpoint.Owner, cluster)
	}
	return nil
}

// CheckComplete fails if the backup may lack whole volumes.
func (b *Backup) CheckComplete(checkpoint *Checkpoint) error {
	if checkpoint.CoveredTime.IsZero() {
		return errcode.Conflict.Errorf("the backup at %s is incomplete: its first copy of every volume has not finished", b.url)
	}
	return nil
}

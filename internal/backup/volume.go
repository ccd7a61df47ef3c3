package backup

import (
	"context"
	"path"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
)

const volumesDirectory = "volumes"

var (
	catalogFormat = fileheader.Format{Magic: "BELLBCAT", Version: 1}
	indexFormat   = fileheader.Format{Magic: "BELLBIDX", Version: 1}
)

// catalog is the commit of a volume. The index is another object, so that a delete does not rewrite it.
type catalog struct {
	Origin clustermap.ClusterID `cbor:"1,keyasint"`
	// Tombstones is a result of tombstone.EncodeList.
	Tombstones  []byte `cbor:"2,keyasint,omitempty"`
	IndexName   string `cbor:"3,keyasint,omitempty"`
	NeedleBytes int64  `cbor:"4,keyasint,omitempty"`
	// Generation is the last one of which the index has every undeleted needle, or zero.
	Generation clustermap.Generation `cbor:"5,keyasint,omitempty"`
	// IsFinal is that of volumesource.Volume. It is never cleared.
	IsFinal bool `cbor:"6,keyasint,omitempty"`
}

// segment is an element of an index. Its object consists of the records of Needles.
type segment struct {
	Name    string                `cbor:"1,keyasint"`
	Needles []volumesource.Needle `cbor:"2,keyasint"`
	// IsDamaged is set from the start of a repair until other segments have each of its undeleted needles. The object may not exist.
	IsDamaged bool `cbor:"3,keyasint,omitempty"`
}

func (s *segment) getSize() (size int64) {
	for _, needle := range s.Needles {
		size += int64(needle.RecordSize)
	}
	return size
}

// snapshot is the state of a volume at one commit.
type snapshot struct {
	catalog
	sequence sequence
	// number is zero before the first commit.
	number     uint64
	tombstones tombstone.Contents
	// segments is nil until the index is read.
	segments []segment
}

func (b *Backup) getCatalogs(volume clustermap.VolumeID) sequence {
	directory := path.Join(volumesDirectory, volume.String())
	return sequence{Backup: b, format: catalogFormat, commitDirectory: path.Join(directory, "catalogs"), dataDirectory: path.Join(directory, "data")}
}

// CheckCatalog fails unless the store has the catalog of record, which a server has committed to the store that it sees.
func (b *Backup) CheckCatalog(ctx context.Context, record metadata.VolumeRecord) error {
	number, _, err := b.getCatalogs(record.Volume).findNewest(ctx)
	if err == nil && number < record.CatalogNumber {
		return errcode.Conflict.Errorf("its catalog is not in the leader's backup at %s: every node must have the same backup, and not a copy", b.url)
	}
	return err
}

// readVolume calls visit with the newest snapshot, and again with a later one if visit misses an object.
func (b *Backup) readVolume(ctx context.Context, record metadata.VolumeRecord, visit func(*snapshot) error) error {
	catalogs := b.getCatalogs(record.Volume)
	return catalogs.readNewest(ctx, record.CatalogNumber, func(number uint64) error {
		current := &snapshot{sequence: catalogs, number: number, catalog: catalog{Origin: record.Origin}}
		if number == 0 {
			return visit(current)
		}
		name := catalogs.getCommitName(number)
		if err := b.readObject(ctx, catalogFormat, name, &current.catalog); err != nil {
			return err
		}
		if current.Origin != record.Origin {
			return errcode.Conflict.Errorf("volume %s in the backup at %s is from cluster %s, expected %s", record.Volume, b.url, current.Origin, record.Origin)
		}
		tombstones, err := tombstone.DecodeList(current.Tombstones)
		if err != nil {
			return b.newDamageError(name, "is invalid: %v", err)
		}
		current.tombstones.Apply(tombstone.Update{Tombstones: tombstones})
		return visit(current)
	})
}

func (s *snapshot) readIndex(ctx context.Context) error {
	if s.IndexName == "" {
		return nil
	}
	return s.sequence.readObject(ctx, indexFormat, s.sequence.getDataName(s.IndexName), &s.segments)
}

// readSegment checks only the size of the object. It returns the contents with that error, and nil with any other.
func (s *snapshot) readSegment(ctx context.Context, stored segment) ([]byte, error) {
	name := s.sequence.getDataName(stored.Name)
	records, err := s.sequence.readContents(ctx, name, segmentOutageTimeout)
	if err != nil {
		return nil, err
	}
	if int64(len(records)) != stored.getSize() {
		return records, s.sequence.newDamageError(name, "has %d bytes, expected %d", len(records), stored.getSize())
	}
	return records, nil
}

func (s *snapshot) hasGarbage(stored segment) bool {
	return slices.ContainsFunc(stored.Needles, func(needle volumesource.Needle) bool { return s.tombstones.IsGarbage(needle.ID) })
}

package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
)

// MaxSegmentSize bounds a segment with more than one needle. A writer holds a segment in memory, and rewrites
// it whole to erase one needle.
const MaxSegmentSize = 8 << 20

// GetJournalDigest identifies a set of tombstones. It is never zero, which is what a server without a backup reports.
func GetJournalDigest(logDigest uint64) uint64 { return logDigest | 1 }

// Writer prepares the next catalog of a volume. Only its calls of WriteSegment may be concurrent.
type Writer struct {
	*snapshot
	record   metadata.VolumeRecord
	hasIndex bool
	// isChanged covers the catalog. needsCleanup is set if objects that no commit refers to must be searched for.
	isChanged, needsCleanup bool
	// hasLostIndex is set from the start of a rebuild until ExpectNeedles.
	hasLostIndex bool

	// mutex guards segments and isIndexChanged.
	mutex          sync.Mutex
	isIndexChanged bool
}

// OpenWriter reads the newest catalog of the volume of record. It also reads the index if needsIndex, which gets
// the generation that the catalog has copied, returns true. Without the index, only tombstones can be added.
func (b *Backup) OpenWriter(ctx context.Context, record metadata.VolumeRecord, needsIndex func(clustermap.Generation) bool) (*Writer, error) {
	writer := &Writer{record: record}
	return writer, b.readVolume(ctx, record, func(current *snapshot) error {
		// The writer of a catalog that no checkpoint confirms may have stopped before its second copy.
		writer.isChanged = current.number > record.CatalogNumber
		if writer.snapshot, writer.hasIndex = current, needsIndex(current.Generation); writer.hasIndex {
			return current.readIndex(ctx)
		}
		return nil
	})
}

// GetCopiedGeneration returns the argument of the last MarkCopied of any writer, or zero.
func (w *Writer) GetCopiedGeneration() clustermap.Generation { return w.Generation }

// CollectIntactNeedles returns the IDs in the segments that no repair is replacing, deleted ones included.
func (w *Writer) CollectIntactNeedles() map[photoid.ID]bool {
	isIntact := map[photoid.ID]bool{}
	for _, stored := range w.segments {
		for _, needle := range stored.Needles {
			isIntact[needle.ID] = isIntact[needle.ID] || !stored.IsDamaged
		}
	}
	return isIntact
}

// SelectMissingTombstones returns those that AddTombstones would add. The upload mark and the seal mark are never stored.
func (w *Writer) SelectMissingTombstones(tombstones []tombstone.Tombstone) []tombstone.Tombstone {
	var merged tombstone.Contents
	merged.Apply(tombstone.Update{Tombstones: slices.DeleteFunc(slices.Concat(w.tombstones.Log.Entries, tombstones), tombstone.Tombstone.IsMark)})
	return merged.Log.Entries[len(w.tombstones.Log.Entries):]
}

// AddTombstones merges tombstones into the catalog.
func (w *Writer) AddTombstones(tombstones []tombstone.Tombstone) {
	if missing := w.SelectMissingTombstones(tombstones); len(missing) > 0 {
		w.tombstones.Apply(tombstone.Update{Tombstones: missing})
		w.isChanged = true
	}
}

// IsDeleted reports whether a stored or added tombstone matches needle.
func (w *Writer) IsDeleted(needle volumesource.Needle) bool { return w.tombstones.IsGarbage(needle.ID) }

// WriteSegment stores records, which are those of needles. No reader sees them before Commit.
func (w *Writer) WriteSegment(ctx context.Context, needles []volumesource.Needle, records []byte) error {
	return w.addSegment(ctx, segment{Needles: needles}, records)
}

func (w *Writer) addSegment(ctx context.Context, written segment, records []byte) error {
	if len(written.Needles) == 0 {
		return nil
	}
	written.Name = newDataName(w.number+1, ".segment")
	// The name is random, so only an attempt of this call whose reply was lost can have used it.
	if err := w.sequence.store.Create(ctx, w.sequence.getDataName(written.Name), records); err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("write to the backup at %s: %w", w.sequence.url, err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.segments, w.isIndexChanged = append(w.segments, written), true
	return nil
}

// MarkCopied records that the index has every undeleted needle of a generation.
func (w *Writer) MarkCopied(generation clustermap.Generation, isComplete bool) {
	if generation != w.Generation {
		w.Generation, w.IsFinal, w.isChanged, w.needsCleanup = generation, w.IsFinal || isComplete, true, true
		// Any needle that a complete generation lacks is deleted, or was never acknowledged.
		w.removeSegments(func(stored segment) bool { return isComplete && stored.IsDamaged })
	}
}

// RemoveGarbage rewrites the segments that have deleted needles, each inside a call of runStep, until that returns false.
// It reports whether none is left. A damaged segment gives errcode.Corrupt after the others, and Commit may follow any error.
func (w *Writer) RemoveGarbage(ctx context.Context, runStep StepRunner) (isDone bool, err error) {
	// An interrupted job may have left deleted bytes outside the index, under a number that only a commit releases.
	w.isChanged, w.needsCleanup = true, true
	w.removeRepairedSegments()
	for _, stored := range slices.Clone(w.segments) {
		var stepErr error
		if w.hasGarbage(stored) && !runStep(min(stored.getSize(), MaxSegmentSize), func() { stepErr = w.rewriteSegment(ctx, stored) }) {
			return false, err
		}
		if stepErr != nil && !errors.Is(stepErr, errcode.Corrupt) {
			return false, stepErr
		}
		if stepErr != nil {
			err = stepErr
		}
	}
	return err == nil, err
}

// rewriteSegment copies the records unverified, so that a corrupt one keeps no deleted one from being erased.
func (w *Writer) rewriteSegment(ctx context.Context, stored segment) error {
	if needles := slices.DeleteFunc(slices.Clone(stored.Needles), w.IsDeleted); len(needles) > 0 {
		records, err := w.readSegment(ctx, stored)
		if missingSize := stored.getSize() - int64(len(records)); stored.IsDamaged && records != nil && missingSize != 0 {
			// The repair has found no other copy, and the rest of a truncated segment must not keep its deleted needles.
			records, err = append(records, make([]byte, max(missingSize, 0))...), nil
		}
		if errors.Is(err, fs.ErrNotExist) && stored.IsDamaged {
			return nil
		} else if errors.Is(err, fs.ErrNotExist) {
			return w.sequence.newDamageError(w.sequence.getDataName(stored.Name), "is missing")
		} else if err != nil {
			return err
		}
		kept := records[:0]
		for _, needle := range stored.Needles {
			if !w.IsDeleted(needle) {
				kept = append(kept, records[:needle.RecordSize]...)
			}
			records = records[needle.RecordSize:]
		}
		if err := w.addSegment(ctx, segment{Needles: needles, IsDamaged: stored.IsDamaged}, kept); err != nil {
			return err
		}
	}
	w.removeSegments(func(other segment) bool { return other.Name == stored.Name })
	return nil
}

func (w *Writer) removeSegments(isRemoved func(segment) bool) {
	if slices.ContainsFunc(w.segments, isRemoved) {
		w.segments, w.isIndexChanged, w.needsCleanup = slices.DeleteFunc(w.segments, isRemoved), true, true
	}
}

// Commit stores the changes, if any, and removes what they replace. It returns the record of OpenWriter with the fields that
// describe the catalog, or errcode.Conflict if another writer has committed since. It ends the use of w.
func (w *Writer) Commit(ctx context.Context) (metadata.VolumeRecord, error) {
	if w.hasLostIndex {
		return metadata.VolumeRecord{}, errors.New("the index is lost, and the needles of the cluster could not be listed")
	}
	w.removeRepairedSegments()
	if !w.hasIndex && (w.isIndexChanged || w.needsCleanup) {
		return metadata.VolumeRecord{}, errors.New("a writer that has not read the index would remove its segments")
	}
	previousIndexName := w.IndexName
	if w.isIndexChanged {
		w.IndexName, w.NeedleBytes = newDataName(w.number+1, ".index"), 0
		for _, needle := range newLayout(w.snapshot).needles {
			w.NeedleBytes += int64(needle.RecordSize)
		}
		if err := w.sequence.createObject(ctx, indexFormat, w.sequence.getDataName(w.IndexName), w.segments); err != nil {
			return metadata.VolumeRecord{}, fmt.Errorf("write to the backup at %s: %w", w.sequence.url, err)
		}
	}
	if w.isChanged || w.isIndexChanged {
		w.number, w.Tombstones = w.number+1, tombstone.EncodeList(w.tombstones.Log.Entries)
		if err := w.sequence.commit(ctx, w.number, w.catalog); err != nil {
			return metadata.VolumeRecord{}, err
		}
	}
	w.record.CatalogNumber, w.record.NeedleBytes, w.record.TombstoneCount = w.number, w.NeedleBytes, len(w.tombstones.Log.Entries)
	return w.record, w.removeReplacedObjects(ctx, previousIndexName)
}

// removeReplacedObjects lists the data objects only if it must, because a volume has thousands.
func (w *Writer) removeReplacedObjects(ctx context.Context, previousIndexName string) error {
	if w.needsCleanup {
		return w.removeOrphans(ctx)
	}
	return w.sequence.removeObjects(ctx, w.sequence.dataDirectory, []string{previousIndexName, previousIndexName + copySuffix}, w.number, map[string]bool{w.IndexName: true})
}

// removeOrphans needs the index. No later commit can refer to what it removes.
func (s *snapshot) removeOrphans(ctx context.Context) error {
	isReferenced := map[string]bool{s.IndexName: true}
	for _, stored := range s.segments {
		isReferenced[stored.Name] = true
	}
	return s.sequence.removeUnreferenced(ctx, s.number, isReferenced)
}

// RemoveOrphans follows a job that has failed. If that was paused, it may have stored deleted needles after the
// garbage removal of another job, and no later one is then due.
func (b *Backup) RemoveOrphans(ctx context.Context, record metadata.VolumeRecord) error {
	return b.readVolume(ctx, record, func(newest *snapshot) error {
		if err := newest.readIndex(ctx); err != nil {
			return err
		}
		return newest.removeOrphans(ctx)
	})
}

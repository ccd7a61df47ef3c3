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
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
)

// MaxSegmentSize bounds a segment with more than one needle. A writer holds a segment in memory, and rewrites
// it whole to erase one needle.
const MaxSegmentSize = 8 << 20

// GetJournalDigest identifies a set of tombstones. It is never zero, which is what a server without a backup reports.
func GetJournalDigest(log tombstone.Log) uint64 { return log.Digest | 1 }

// Writer prepares the next catalog of a volume. Only its calls of WriteSegment may be concurrent.
type Writer struct {
	*snapshot
	record   metadata.VolumeRecord
	hasIndex bool
	// isChanged covers the catalog. needsCleanup is set if objects that no commit refers to must be searched for.
	isChanged, needsCleanup bool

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

// ListNeedles returns the stored needles, deleted ones included.
func (w *Writer) ListNeedles() []volumesource.Needle { return w.listNeedles() }

// SelectMissingTombstones returns those that AddTombstones would add. The upload mark and the seal mark are never stored.
func (w *Writer) SelectMissingTombstones(tombstones []tombstone.Tombstone) []tombstone.Tombstone {
	isMark := func(entry tombstone.Tombstone) bool { return entry.Cookie == 0 && entry.RecordSize == 0 }
	var merged tombstone.Contents
	merged.Apply(tombstone.Update{Tombstones: slices.DeleteFunc(slices.Concat(w.tombstones.Log.Entries, tombstones), isMark)})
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
	if len(needles) == 0 {
		return nil
	}
	written := segment{Name: newDataName(w.number+1, ".segment"), Needles: needles}
	if err := w.sequence.store.Create(ctx, w.sequence.getDataName(written.Name), records); err != nil {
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
	}
}

// RemoveGarbage rewrites the segments that have deleted needles, each inside a call of runStep, until that returns false.
// It reports whether none is left. A damaged segment gives errcode.Corrupt after the others, and Commit may follow any error.
func (w *Writer) RemoveGarbage(ctx context.Context, runStep func(size int64, step func()) bool) (isDone bool, err error) {
	// An interrupted job may have left deleted bytes outside the index, under a number that only a commit releases.
	w.isChanged, w.needsCleanup = true, true
	for _, stored := range slices.Clone(w.segments) {
		var stepErr error
		if w.hasGarbage(stored) && !runStep(stored.getSize(), func() { stepErr = w.rewriteSegment(ctx, stored) }) {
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
		if errors.Is(err, fs.ErrNotExist) {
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
		if err := w.WriteSegment(ctx, needles, kept); err != nil {
			return err
		}
	}
	w.segments, w.isIndexChanged = slices.DeleteFunc(w.segments, func(other segment) bool { return other.Name == stored.Name }), true
	return nil
}

// Commit stores the changes, if any, and removes what they replace. It returns the record of OpenWriter with the fields that
// describe the catalog, or errcode.Conflict if another writer has committed since. It ends the use of w.
func (w *Writer) Commit(ctx context.Context) (metadata.VolumeRecord, error) {
	if !w.hasIndex && (w.isIndexChanged || w.needsCleanup) {
		return metadata.VolumeRecord{}, errors.New("a writer that has not read the index would remove its segments")
	}
	previousIndexName := w.IndexName
	if w.isIndexChanged {
		w.IndexName, w.NeedleBytes = newDataName(w.number+1, ".index"), 0
		for _, stored := range w.segments {
			w.NeedleBytes += stored.getSize()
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
	isReferenced := map[string]bool{w.IndexName: true}
	if !w.needsCleanup {
		return w.sequence.removeObjects(ctx, w.sequence.dataDirectory, []string{previousIndexName, previousIndexName + copySuffix}, w.number, isReferenced)
	}
	for _, stored := range w.segments {
		isReferenced[stored.Name] = true
	}
	return w.sequence.removeUnreferenced(ctx, w.number, isReferenced)
}

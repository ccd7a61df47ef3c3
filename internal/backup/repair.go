package backup

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
)

// OpenRepairWriter returns a writer that replaces the catalog and the index, and takes the needles of damagedNames, which are
// keys of metadata.Verification.Damage, as not stored. If no index is readable, it starts a new one, which needs ExpectNeedles.
func (b *Backup) OpenRepairWriter(ctx context.Context, record metadata.VolumeRecord, damagedNames []string) (*Writer, error) {
	record.Version = metadata.Version{}
	w, err := b.OpenWriter(ctx, record, func(clustermap.Generation) bool { return true })
	if errors.Is(err, errcode.Corrupt) {
		err = w.discardIndex(ctx, b.getCatalogs(record.Volume))
	}
	if err != nil {
		return nil, err
	}
	isDamaged := map[string]bool{}
	for _, name := range damagedNames {
		isDamaged[name] = true
	}
	for index, stored := range w.segments {
		w.segments[index].IsDamaged = stored.IsDamaged || isDamaged[w.sequence.getDataName(stored.Name)]
	}
	w.Generation, w.isIndexChanged, w.needsCleanup = 0, true, true
	return w, nil
}

// discardIndex keeps the tombstones if the catalog was readable.
func (w *Writer) discardIndex(ctx context.Context, catalogs sequence) error {
	newest, _, err := catalogs.findNewest(ctx)
	if w.snapshot == nil {
		w.snapshot = &snapshot{sequence: catalogs, number: max(newest, w.record.CatalogNumber), catalog: catalog{Origin: w.record.Origin}}
	}
	w.segments, w.IsFinal, w.hasIndex, w.hasLostIndex = nil, false, true, true
	return err
}

// ExpectNeedles gives a new index the needles that the cluster has, as a missing segment. Until they are copied again, a restore
// and a verification therefore report them. It does nothing for any other index.
func (w *Writer) ExpectNeedles(needles []volumesource.Needle) {
	if w.hasLostIndex {
		w.segments, w.hasLostIndex = []segment{{Name: newDataName(w.number+1, ".segment"), Needles: needles, IsDamaged: true}}, false
	}
}

// removeRepairedSegments keeps a damaged segment with a needle that the cluster could not supply.
func (w *Writer) removeRepairedSegments() {
	if !slices.ContainsFunc(w.segments, func(stored segment) bool { return stored.IsDamaged }) {
		return
	}
	isIntact := w.CollectIntactNeedles()
	isMissing := func(needle volumesource.Needle) bool { return !isIntact[needle.ID] && !w.IsDeleted(needle) }
	w.removeSegments(func(stored segment) bool { return stored.IsDamaged && !slices.ContainsFunc(stored.Needles, isMissing) })
}

// EraseVolume removes every needle of a volume. It leaves an empty catalog, with which the commit of any earlier job conflicts.
func (b *Backup) EraseVolume(ctx context.Context, record metadata.VolumeRecord) (metadata.VolumeRecord, error) {
	w, err := b.OpenRepairWriter(ctx, record, nil)
	if err != nil {
		return record, err
	}
	w.segments, w.IsFinal, w.hasLostIndex = nil, false, false
	return w.Commit(ctx)
}

// RepairCommonObjects replaces a damaged copy of the marker, and makes the next commit of checkpoint replace its lists.
func (b *Backup) RepairCommonObjects(ctx context.Context, checkpoint *Checkpoint) error {
	checkpoint.isChanged, checkpoint.writtenCount = true, len(checkpoint.volumes)
	contents, err := markerFormat.Encode(b.marker)
	if err != nil {
		return err
	}
	for _, name := range []string{markerName, markerName + copySuffix} {
		err := b.readCopy(ctx, name, b.newMarkerDecoder(new(marker)))
		if errors.Is(err, errcode.Corrupt) || errors.Is(err, fs.ErrNotExist) {
			err = errors.Join(b.store.Remove(ctx, name), b.store.Create(ctx, name, contents))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

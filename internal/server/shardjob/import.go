package shardjob

import (
	"context"
	"errors"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/backup"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/shard"
	"github.com/bellhaven-photos/bellstore/internal/volumesource"
	"github.com/bellhaven-photos/bellstore/internal/volumesource/peersource"
)

// volumeImport is the source of an encode with protocol.Job.Imports.
type volumeImport struct {
	volumesource.Volume
	// storedTombstoneCount is the length of the last list of the source that is on a quorum.
	storedTombstoneCount int
}

// openImport stores the source's tombstones before the job reads the journal, so that the new index omits their needles.
func (e *execution) openImport(ctx context.Context) error {
	var source volumesource.Source = backup.Source{Location: e.node.Backup, Checkpoint: e.job.Checkpoint}
	if e.job.IsFromPeer {
		source = peersource.Source{
			Client: e.peer, Attachment: e.placement.Attachment, OmitsNeedles: e.job.Kind == protocol.JobMergeJournals,
			OnBytes: func(count int) { e.storeBytes.Add(int64(count)) },
		}
	} else if err := e.checkBackupIsConfigured(); err != nil {
		return err
	}
	volume, err := source.OpenVolume(ctx, e.placement.Volume, e.placement.GetOrigin(e.node.Directories.Cluster()))
	if err != nil {
		return err
	}
	e.imported = &volumeImport{Volume: volume}
	return e.importTombstones(ctx)
}

func (e *execution) closeImport() {
	if e.imported != nil {
		_ = e.imported.Close() // The job has only read from it.
	}
}

// importTombstones is also called before the shards are committed, which hold zeros for the needles that the source has erased since.
func (e *execution) importTombstones(ctx context.Context) error {
	if e.imported == nil {
		return nil
	}
	tombstones := e.imported.ListTombstones()
	if len(tombstones) == e.imported.storedTombstoneCount {
		return nil
	}
	if err := e.members.ReplicateTombstones(ctx, e.placement.Volume, tombstones); err != nil {
		return err
	}
	e.imported.storedTombstoneCount = len(tombstones)
	return nil
}

// addImportedNeedles adds the undeleted needles that only the source has. A complete index lacks only those that were
// never acknowledged, or are deleted. If the generation cannot be decoded, the source also supplies those that it lists.
func (e *execution) addImportedNeedles(needles *catalog) {
	if e.imported == nil {
		return
	}
	listed, isFinal := e.imported.ListNeedles()
	var added []*catalogEntry
	for _, needle := range listed {
		entry := &catalogEntry{IndexEntry: shard.IndexEntry{ID: needle.ID, RecordSize: needle.RecordSize}, source: e.imported}
		index, found := slices.BinarySearchFunc(needles.entries, entry, compareEntries)
		if found && e.job.MissingShards != 0 {
			needles.entries[index].source = e.imported
		} else if !found && !needles.isDeleted(entry.ID) && !needles.hasCompleteGeneration() {
			added = append(added, entry)
		}
	}
	needles.entries, needles.isComplete = append(needles.entries, added...), needles.isComplete || isFinal
	needles.hasFinalSource = isFinal
	slices.SortFunc(needles.entries, compareEntries)
}

// readImportedSegment marks a corrupt needle as lost. It writes zeros for one that the source has erased, because the
// layout is fixed, and a job that started again after each delete might never finish.
func (s *dataStream) readImportedSegment(ctx context.Context, entry *catalogEntry, segment []byte) error {
	if s.sourceReader == nil {
		var needles []volumesource.Needle
		for _, remaining := range s.entries {
			if remaining.source != nil {
				needles = append(needles, remaining.getNeedle())
			}
		}
		s.sourceReader = entry.source.NewReader(needles)
	}
	if s.readLength == 0 {
		s.record = &recordStream{entry: entry, readRange: func(ctx context.Context, entry *catalogEntry, offset int, segment []byte) error {
			return s.sourceReader.ReadRange(ctx, entry.ID, offset, segment)
		}}
	}
	if s.record != nil {
		err := s.record.readSegment(ctx, segment)
		if entry.isLost = errors.Is(err, errcode.Corrupt); !entry.isLost && !errors.Is(err, volumesource.ErrDeleted) {
			return err
		}
		s.record = nil
	}
	clear(segment)
	return nil
}

package shardjob

import (
	"context"
	"slices"
)

// recoverUncommittedNeedles adds the decodable needles of earlier attempts, or of rolled-back disks, to a catalog that may lack them.
// The index stays incomplete unless it gets all of a complete generation. A shard with further needles stays as irreplaceable.
func (e *execution) recoverUncommittedNeedles(ctx context.Context, needles *catalog) error {
	for _, generation := range e.job.UncommittedGenerations {
		if needles.isComplete {
			return nil
		}
		reader, indexed, err := e.listGeneration(ctx, generation, e.job.ShardHolders)
		if err := e.checkSkippable(err); err != nil {
			return err
		}
		var recovered []*catalogEntry
		isComplete := err == nil && !reader.manifest.IsIncomplete
		for _, indexEntry := range indexed {
			entry := &catalogEntry{IndexEntry: indexEntry, generation: reader}
			if needles.hasEntry(entry) || needles.isDeleted(entry.ID) {
				continue
			}
			if err := entry.checkDecodable(ctx); err == nil {
				recovered = append(recovered, entry)
			} else if err := e.checkSkippable(err); err != nil {
				return err
			} else {
				isComplete = false
			}
			e.progress.DoneBytes.Add(int64(entry.RecordSize))
		}
		needles.entries = append(needles.entries, recovered...)
		slices.SortFunc(needles.entries, compareEntries)
		if e.result.MissingNeedleCount = max(e.result.MissingNeedleCount-len(recovered), 0); isComplete {
			needles.isComplete, needles.omitsIndexedNeedle, needles.retainedGenerations, e.result.MissingNeedleCount = true, false, nil, 0
		}
	}
	return nil
}

// checkSkippable returns nil if the encode may omit the needles whose read has returned readErr.
func (e *execution) checkSkippable(readErr error) error {
	if isTransient(readErr) {
		return readErr
	}
	return e.checkDiscard(readErr)
}

package shardjob

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

// maxCheckedNeedleCount bounds the random sample of omitted needles that one check reads.
const maxCheckedNeedleCount = 16

func compareEntries(a, b *catalogEntry) int { return photoid.Compare(a.ID, b.ID) }

// omissions describes what the retained generations add to a catalog.
type omissions struct {
	// entries holds the undeleted needles that the catalog lacks, once for each generation that has them.
	entries []*catalogEntry
	// indexErr joins the failures to read an index. If it is set, entries may lack needles.
	indexErr         error
	hasCompleteIndex bool
}

func (e *execution) listOmissions(ctx context.Context, needles *catalog) (omitted omissions) {
	if needles.generation == nil {
		return omitted
	}
	for _, generation := range needles.generation.manifest.RetainedGenerations {
		reader, indexed, err := e.listGeneration(ctx, generation, e.job.ShardHolders)
		if err != nil {
			omitted.indexErr = errors.Join(omitted.indexErr, err)
			continue
		}
		omitted.hasCompleteIndex = omitted.hasCompleteIndex || !reader.manifest.IsIncomplete
		for _, indexEntry := range indexed {
			if entry := (&catalogEntry{IndexEntry: indexEntry, generation: reader}); !needles.hasEntry(entry) && !needles.isDeleted(entry.ID) {
				omitted.entries = append(omitted.entries, entry)
			}
		}
	}
	return omitted
}

func (c *catalog) hasEntry(entry *catalogEntry) bool {
	_, found := slices.BinarySearchFunc(c.entries, entry, compareEntries)
	return found
}

// recoverOmittedNeedles adds the decodable needles of the retained generations, which stay retained
// while they may hold any other, unless the job discards those.
func (e *execution) recoverOmittedNeedles(ctx context.Context, needles *catalog) error {
	if needles.hasFinalSource {
		// If the source fails to supply a needle, omitLostNeedles keeps the generations retained.
		return nil
	}
	omitted := e.listOmissions(ctx, needles)
	if err := e.checkDiscard(omitted.indexErr); err != nil {
		return err
	}
	for _, entry := range omitted.entries {
		if index, found := slices.BinarySearchFunc(needles.entries, entry, compareEntries); !found {
			if decodeErr := entry.checkDecodable(ctx); decodeErr == nil {
				needles.entries = slices.Insert(needles.entries, index, entry)
			} else if err := e.checkDiscard(decodeErr); err != nil {
				return err
			}
		}
		e.progress.DoneBytes.Add(int64(entry.RecordSize))
	}
	if omitted.indexErr != nil || len(slices.DeleteFunc(omitted.entries, needles.hasEntry)) > 0 {
		needles.isComplete = false
		if !e.job.DiscardsOmitted {
			needles.retainedGenerations = needles.generation.manifest.RetainedGenerations
		}
	} else if omitted.hasCompleteIndex {
		needles.isComplete = true
	}
	return nil
}

// checkDiscard fails a job that would discard needles after readErr, which a later attempt may not get.
func (e *execution) checkDiscard(readErr error) error {
	if e.job.DiscardsOmitted && isTransient(readErr) {
		return fmt.Errorf("omitted photos are kept until every source has replied: %w", readErr)
	}
	if e.job.DiscardsOmitted && errors.Is(readErr, errcode.ErrIO) {
		return fmt.Errorf("omitted photos are kept while a shard file has an I/O error; repair its disk, or remove the file: %w", readErr)
	}
	return nil
}

func (e *execution) checkRetainedGenerations(ctx context.Context) error {
	needles, err := e.buildCatalog(ctx, e.job.ShardHolders)
	if err != nil {
		return err
	}
	omitted := e.listOmissions(ctx, needles)
	sample := rand.Perm(len(omitted.entries))[:min(len(omitted.entries), maxCheckedNeedleCount)]
	e.result.IsRecoverable = len(sample) == 0 && omitted.indexErr == nil ||
		slices.ContainsFunc(sample, func(index int) bool { return omitted.entries[index].checkDecodable(ctx) == nil })
	return nil
}

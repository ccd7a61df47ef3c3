package tombstone

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/parallel"
)

const (
	maxConcurrentRelocations = 8
	// relocationBatchSize journals share one record of their new revisions, which rewrites a file in every directory.
	relocationBatchSize = 1024
)

// RelocateJournals rewrites each journal whose directory is failed, is draining, or is not the log directory.
// It returns the first error, and a later call repeats what has failed.
func (s *Store) RelocateJournals(ctx context.Context) (err error) {
	misplaced := slices.DeleteFunc(s.List(), func(journal *Journal) bool {
		directory := journal.getDirectory()
		return directory == nil || !directory.IsMisplaced()
	})
	for journals := range slices.Chunk(misplaced, relocationBatchSize) {
		err = cmp.Or(err, parallel.RunAll(journals, maxConcurrentRelocations, func(journal *Journal) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return journal.relocateFile()
		}))
		s.recordRevisions(journals)
	}
	s.removeUnreadCopies()
	return err
}

// removeUnreadCopies lets a drain finish. Other directories keep the files that were set aside, for the next start to merge.
func (s *Store) removeUnreadCopies() {
	for key, journal := range s.unreadCopies.Range {
		if unread := key.(location); unread.directory.IsDraining() && journal.(*Journal).GetState().Condition != Damaged {
			if err := unread.remove(s.directories.FS); err == nil || errors.Is(err, fs.ErrNotExist) {
				s.unreadCopies.Delete(unread)
			}
		}
	}
}

func (j *Journal) relocateFile() error {
	j.writeMutex.Lock()
	defer j.unlockWrites()
	previous, state := j.file.directory, j.contents.State
	if !previous.IsMisplaced() {
		return nil
	}
	chosen, err := j.file.chooseDirectory(state)
	if !previous.IsFailed() && (err != nil || chosen.IsMisplaced()) {
		return err
	}
	// A failed move may leave a copy with a higher revision, so no append may follow it.
	j.mutex.Lock()
	j.isDurable = false
	j.mutex.Unlock()
	if err == nil {
		err = j.loadArchive()
	}
	if err == nil {
		err = j.file.moveContents(chosen, j.contents.State, j.contents.State)
	}
	return j.finishWrite(Update{}, err)
}

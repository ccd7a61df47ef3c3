package tombstone

import (
	"cmp"
	"container/list"
	"context"
	"sync"
	"sync/atomic"
)

const (
	// DefaultResidentLimit is about 350 MB. It holds all tombstones of 1,400 shards of which a tenth is deleted.
	DefaultResidentLimit = 16 << 20
	// maxUnsummarizedCount bounds the further records that a start reads, and the rewrites to one per that many deletes.
	maxUnsummarizedCount = 512
)

// residency bounds the entries in memory of the journals that could archive some. It is safe for concurrent use.
type residency struct {
	// hasExceededLimit never reverts.
	hasExceededLimit atomic.Bool

	mutex sync.Mutex
	// order holds a *residentJournal for each of elements, the least recently written or loaded first.
	order             list.List
	elements          map[*Journal]*list.Element
	entryCount, limit int
}

type residentJournal struct {
	journal    *Journal
	entryCount int
}

// recordUse returns the other journals that must archive their entries.
func (r *residency) recordUse(journal *Journal, entryCount int) (victims []*Journal) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeJournal(journal)
	for r.entryCount+entryCount > r.limit && r.order.Len() > 0 {
		r.hasExceededLimit.Store(true)
		victims = append(victims, r.order.Front().Value.(*residentJournal).journal)
		r.removeJournal(victims[len(victims)-1])
	}
	if entryCount > 0 {
		r.elements[journal], r.entryCount = r.order.PushBack(&residentJournal{journal, entryCount}), r.entryCount+entryCount
	}
	return victims
}

func (r *residency) removeJournal(journal *Journal) {
	if element := r.elements[journal]; element != nil {
		r.entryCount -= r.order.Remove(element).(*residentJournal).entryCount
		delete(r.elements, journal)
	}
}

// unlockWrites releases writeMutex, and then reports a load or a loss, and enforces the limit of the store.
func (j *Journal) unlockWrites() {
	entryCount, hasChanged := len(j.contents.Log.Entries), j.hasUnreportedChange
	j.hasUnreportedChange = false
	j.writeMutex.Unlock()
	if hasChanged {
		j.store.onChange(j)
	}
	if entryCount < minArchivableCount {
		entryCount = 0
	}
	for _, victim := range j.store.residency.recordUse(j, entryCount) {
		if victim.tryArchive() {
			j.store.onChange(victim)
		}
	}
}

// tryArchive waits for no disk. It skips a journal that is being written, which that write then records again, and
// one whose memory may have to replace its file.
func (j *Journal) tryArchive() bool {
	if !j.writeMutex.TryLock() {
		return false
	}
	defer j.writeMutex.Unlock()
	if !j.isDurable || j.directory.IsFailed() || len(j.contents.Log.Entries) < minArchivableCount {
		return false
	}
	archived := j.contents.archiveEntries()
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.contents = archived
	return true
}

// SummarizeJournals rewrites, one at a time, the files of which a start would have to read many records. It does
// nothing while all tombstones fit in memory. It returns the first error, and a later call repeats what has failed.
func (s *Store) SummarizeJournals(ctx context.Context) (err error) {
	if !s.residency.hasExceededLimit.Load() {
		return nil
	}
	for _, journal := range s.List() {
		if ctx.Err() == nil && journal.needsSummary() {
			err = cmp.Or(err, journal.summarizeFile())
		}
	}
	return err
}

func (j *Journal) needsSummary() bool {
	j.mutex.RLock()
	defer j.mutex.RUnlock()
	return j.isDurable && j.contents.Condition == Intact && j.contents.Log.countSummarizableEntries()-j.summarizedCount >= maxUnsummarizedCount
}

// summarizeFile keeps the revision, as an append does: the new file replaces the old one, and has the same records.
func (j *Journal) summarizeFile() error {
	j.writeMutex.Lock()
	defer j.unlockWrites()
	if err := j.loadArchive(); err != nil || !j.needsSummary() {
		return cmp.Or(err, j.restoreIfNeeded())
	}
	return j.finishWrite(Update{}, j.file.writeRevision(j.file.directory, j.contents.State, j.contents.State, j.file.revision))
}

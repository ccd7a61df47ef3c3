package datadir

import (
	"errors"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
)

// writeCountsFile holds writeCounts. Its copies differ, so it is not among stateFiles.
var writeCountsFile = StateFile{Name: "write-counts", Format: fileheader.Format{Magic: "BELLWCNT", Version: 1}}

// writeCounts has the number of writes of writeCountsFile to each directory. A copy has the count of another directory
// only once that is durable there, so a directory whose own count is lower has been rolled back.
type writeCounts struct {
	Counts map[directoryID]uint64 `cbor:"1,keyasint,omitempty"`
}

// writeCountStore is safe for concurrent use.
type writeCountStore struct {
	// rolledBackPaths is constant after Open.
	rolledBackPaths []string

	mutex sync.Mutex
	// durableCounts has the highest count of each directory that a write has confirmed, or that Open has read.
	durableCounts map[directoryID]uint64
}

func (s *writeCountStore) raiseCount(id directoryID, count uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durableCounts[id] = max(s.durableCounts[id], count)
}

func (s *writeCountStore) copyCounts() map[directoryID]uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.durableCounts)
}

// ListRolledBackPaths returns the directories with a log or a journal that Open has found to be older than the others
// record. The caller must persist that before Run, which erases the evidence.
func (s *Set) ListRolledBackPaths() []string { return s.writeCounts.rolledBackPaths }

// detectRollbacks follows admitDirectories, which gives a new directory an ID that has no count.
func (s *Set) detectRollbacks() error {
	s.writeCounts.durableCounts = map[directoryID]uint64{}
	directories := s.List()
	copies := parallel.Map(directories, (*Directory).readWriteCounts)
	stored := make([]writeCounts, len(copies))
	for index, read := range copies {
		if err := read.getFatalError(); err != nil {
			return err
		}
		copies[index].err = read.decodeFields(&stored[index])
		for id, count := range stored[index].Counts {
			s.writeCounts.raiseCount(id, count)
		}
	}
	for index, directory := range directories {
		// An absent file has the count zero, and an unreadable one shows nothing.
		id, hasCount := s.expected.getRecord(directory).ID, copies[index].err == nil || errors.Is(copies[index].err, os.ErrNotExist)
		if hasCount && stored[index].Counts[id] < s.writeCounts.durableCounts[id] && directory.mayHaveMutableFiles() {
			s.writeCounts.rolledBackPaths = append(s.writeCounts.rolledBackPaths, directory.Path)
		}
	}
	return nil
}

func (d *Directory) readWriteCounts() stateCopy {
	var stored stateCopy // It is read only if the operation has returned.
	if err := d.RunOperation(func() error {
		stored = writeCountsFile.readCopy(d.set.FS, d.Path)
		return nil
	}); err != nil {
		return stateCopy{err: err}
	}
	return stored
}

// mayHaveMutableFiles ignores shards, which cannot be outdated. The expectedFile shows the loss of any other file.
func (d *Directory) mayHaveMutableFiles() bool {
	return slices.ContainsFunc([]Subdirectory{Journals, Replicas}, func(subdirectory Subdirectory) bool {
		var names []string // It is read only if the operation has returned.
		return d.RunOperation(func() (err error) {
			names, err = d.ListFiles(subdirectory)
			return err
		}) != nil || len(names) > 0
	})
}

// raiseWriteCounts makes a rollback of one directory to a time before the call detectable. The first round raises the
// counts, and the second gives them to the other directories. The next call makes up for a failed or late write.
func (s *Set) raiseWriteCounts() {
	for round := 0; round < 2 && len(s.List()) > 1; round++ {
		parallel.Map(s.List(), func(directory *Directory) struct{} {
			directory.RunCheck(func() { directory.ReportError(directory.raiseWriteCount()) })
			return struct{}{}
		})
	}
}

func (d *Directory) raiseWriteCount() error {
	d.stateMutex.Lock()
	defer d.stateMutex.Unlock()
	id, counts := d.set.expected.getRecord(d).ID, d.set.writeCounts.copyCounts()
	if err := d.checkPresence(); err != nil || d.IsFailed() {
		return err
	}
	counts[id]++
	contents, err := writeCountsFile.Format.Encode(writeCounts{counts})
	if err == nil {
		err = d.replaceStateFile(writeCountsFile, contents)
	}
	if err == nil {
		d.set.writeCounts.raiseCount(id, counts[id])
	}
	return err
}

package datadir

import (
	"errors"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
)

// expectedFile lists what the server has stored in any directory. Each directory has a copy, so the
// remaining ones tell a file that was lost from a file that never existed.
var expectedFile = StateFile{Name: "expected", Format: fileheader.Format{Magic: "BELLEXPT", Version: 1}}

// Revisions maps a volume to the revision of its file. A copy with a lower revision is outdated.
type Revisions = map[clustermap.VolumeID]uint64

// expectations only grow, so copies of any age merge.
type expectations struct {
	Files map[Subdirectory]Revisions `cbor:"1,keyasint,omitempty"`
	// MountPoints have held a directory of the server.
	MountPoints []string `cbor:"2,keyasint,omitempty"`
	// RollbackRevisions exceed those that the logs had when the server detected a rollback of its directories.
	RollbackRevisions Revisions `cbor:"4,keyasint,omitempty"`
}

// expectedFields is the contents of expectedFile. Each write stores the record together with the entries that it validates.
type expectedFields struct {
	expectations
	Record directoryRecord `cbor:"3,keyasint,omitzero"`
}

// mergeRevisions returns merged, which may be nil, with the higher revision of each volume.
func mergeRevisions(merged, added Revisions) (result Revisions, hasChanged bool) {
	for volume, revision := range added {
		if known, found := merged[volume]; found && known >= revision {
			continue
		}
		if merged == nil {
			merged = Revisions{}
		}
		merged[volume], hasChanged = revision, true
	}
	return merged, hasChanged
}

func (e *expectations) merge(other expectations) (hasChanged bool) {
	e.RollbackRevisions, hasChanged = mergeRevisions(e.RollbackRevisions, other.RollbackRevisions)
	for subdirectory, revisions := range other.Files {
		if merged, isNew := mergeRevisions(e.Files[subdirectory], revisions); isNew {
			if e.Files == nil {
				e.Files = map[Subdirectory]Revisions{}
			}
			e.Files[subdirectory], hasChanged = merged, true
		}
	}
	for _, mountPoint := range other.MountPoints {
		if !slices.Contains(e.MountPoints, mountPoint) {
			e.MountPoints, hasChanged = append(e.MountPoints, mountPoint), true
		}
	}
	return hasChanged
}

// expectationStore is the state of expectedFile in memory.
type expectationStore struct {
	// mutex is never held during I/O.
	mutex  sync.Mutex
	merged expectations
	// version counts the changes of merged and of the records from 1. A directory is current if its expectedVersion is equal.
	version uint64
	// filesVersion is the first version with all of merged.
	filesVersion uint64

	// encodingMutex precedes mutex. It guards encodedFiles, which is merged.Files as of encodedVersion, a filesVersion.
	encodingMutex  sync.Mutex
	encodedFiles   map[Subdirectory]cbor.RawMessage
	encodedVersion uint64
}

// addEntries returns a version that includes added.
func (s *expectationStore) addEntries(added expectations) (filesVersion uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.merged.merge(added) {
		s.version++
		s.filesVersion = s.version
	}
	return s.filesVersion
}

func (s *expectationStore) listMountPoints() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.merged.MountPoints)
}

func (s *expectationStore) getRecord(directory *Directory) directoryRecord {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return directory.record
}

func (s *expectationStore) setRecord(directory *Directory, record directoryRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !directory.record.isEqual(record) {
		directory.record = record
		s.version++
	}
}

// removeIDs takes ids out of the set of each of directories, and returns the latest version.
func (s *expectationStore) removeIDs(directories []*Directory, ids []directoryID) (version uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isRemoved := func(id directoryID) bool { return slices.Contains(ids, id) }
	for _, directory := range directories {
		if set := &directory.record.Set; slices.ContainsFunc(set.IDs, isRemoved) {
			set.IDs = slices.DeleteFunc(slices.Clone(set.IDs), isRemoved)
			s.version++
		}
	}
	return s.version
}

// encodeLatest encodes the revisions once for all directories, and without the mutex, which every delete takes.
func (s *expectationStore) encodeLatest(directory *Directory) (contents []byte, version uint64, err error) {
	s.encodingMutex.Lock()
	defer s.encodingMutex.Unlock()
	s.mutex.Lock()
	version, filesVersion, changedFiles := s.version, s.filesVersion, map[Subdirectory]Revisions{}
	fields := expectedFields{expectations{MountPoints: s.merged.MountPoints, RollbackRevisions: maps.Clone(s.merged.RollbackRevisions)}, directory.record}
	for subdirectory, revisions := range s.merged.Files {
		if filesVersion != s.encodedVersion {
			changedFiles[subdirectory] = maps.Clone(revisions)
		}
	}
	s.mutex.Unlock()
	if s.encodedFiles == nil {
		s.encodedFiles = map[Subdirectory]cbor.RawMessage{}
	}
	for subdirectory, revisions := range changedFiles {
		if s.encodedFiles[subdirectory], err = cbor.Marshal(revisions); err != nil {
			return nil, 0, err
		}
	}
	s.encodedVersion = filesVersion
	contents, err = expectedFile.Format.Encode(struct {
		// Files hides the field of expectedFields with the same key.
		Files map[Subdirectory]cbor.RawMessage `cbor:"1,keyasint,omitempty"`
		expectedFields
	}{s.encodedFiles, fields})
	return contents, version, err
}

// compareCopy returns the latest version, and whether stored, the copy of directory, holds all of it.
func (s *expectationStore) compareCopy(directory *Directory, stored stateCopy) (version uint64, isCurrent bool) {
	var fields expectedFields
	err := stored.decodeFields(&fields)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.version, (err == nil || errors.Is(err, os.ErrNotExist)) && !fields.merge(s.merged) && fields.Record.isEqual(directory.record)
}

// loadExpectations merges the copies, and finds those that lack no entry.
func (s *Set) loadExpectations() error {
	for _, directory := range s.ListAll() {
		// A directory that is out of service may be the only one to know that the files of another are outdated.
		if owner, err := decodeIdentity(directory.getInitialState); directory.IsFailed() && (err != nil || owner.Server != s.ServerID()) {
			continue
		}
		var stored expectations
		if err := directory.getInitialState(expectedFile).decodeFields(&stored); err == nil {
			s.expected.addEntries(stored)
		} else if !errors.Is(err, os.ErrNotExist) {
			s.logger.Warn("cannot read the list of expected files", "path", directory.Path, "error", err)
		}
	}
	s.loadRecords()
	for _, directory := range s.List() {
		if version, isCurrent := s.expected.compareCopy(directory, directory.getInitialState(expectedFile)); isCurrent {
			directory.expectedVersion.Store(version)
		}
	}
	return nil
}

// restoreExpectations replaces stored, the copy of d, unless it is current.
func (d *Directory) restoreExpectations(stored stateCopy) error {
	version, isCurrent := d.set.expected.compareCopy(d, stored)
	if isCurrent {
		return nil
	}
	d.expectedVersion.Store(0)
	return d.writeExpectations(version)
}

// ListExpectedFiles returns the files that RecordFiles has been given for subdirectory, also before a restart.
// A file that is not found with at least that revision is lost.
func (s *Set) ListExpectedFiles(subdirectory Subdirectory) Revisions {
	s.expected.mutex.Lock()
	defer s.expected.mutex.Unlock()
	return maps.Clone(s.expected.merged.Files[subdirectory])
}

// RecordFiles adds files of subdirectory, which must be durable, to the list in every directory. It does no
// I/O if the lists are current. It waits at most StallTimeout for the directories, and then at most hostWriteTimeout
// until the host's record omits those that lack an entry. A later call or probe repeats a failed write.
func (s *Set) RecordFiles(subdirectory Subdirectory, revisions Revisions) {
	filesVersion := s.expected.addEntries(expectations{Files: map[Subdirectory]Revisions{subdirectory: revisions}})
	s.writeExpectations(s.removeFailedDirectories())
	s.host.requireVersion(filesVersion)
	s.updateHostRecord()
}

func (s *Set) writeExpectations(version uint64) {
	var writes []chan struct{}
	for _, directory := range s.ListAll() {
		if directory.IsFailed() || directory.expectedVersion.Load() >= version {
			continue
		}
		isStalled := directory.isStalled()
		if isStalled && directory.expectedWriteCount.Load() > 1 {
			continue // The write that waits will hold version.
		}
		done := make(chan struct{})
		isStarted := s.startTask(func() {
			directory.expectedWriteCount.Add(1)
			directory.ReportError(directory.RunEssentialWrite(func() error { return directory.writeExpectations(version) }))
			directory.expectedWriteCount.Add(-1)
			close(done)
			s.updateHostRecord() // A write that has outlasted its caller returns the directory to the host's record, before Close ends.
		})
		if isStarted && !isStalled {
			writes = append(writes, done)
		}
	}
	if len(writes) == 0 {
		return
	}
	timeout := time.After(StallTimeout)
	for _, done := range writes {
		select {
		case <-done:
		case <-timeout:
			return
		}
	}
}

// writeExpectations writes the latest version unless d holds minVersion, so concurrent callers share a write.
func (d *Directory) writeExpectations(minVersion uint64) error {
	d.expectedMutex.Lock()
	defer d.expectedMutex.Unlock()
	if d.expectedVersion.Load() >= minVersion {
		return nil
	}
	if err := d.checkPresence(); err != nil {
		return err
	}
	return d.replaceExpectedFile()
}

// replaceExpectedFile needs expectedMutex.
func (d *Directory) replaceExpectedFile() error {
	contents, version, err := d.set.expected.encodeLatest(d)
	if err != nil {
		return err
	}
	if err := d.replaceStateFile(expectedFile, contents); err != nil {
		return err
	}
	d.expectedVersion.Store(version)
	return nil
}

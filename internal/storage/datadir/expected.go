package datadir

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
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
}

func (e *expectations) mergeFiles(subdirectory Subdirectory, revisions Revisions) (hasChanged bool) {
	for volume, revision := range revisions {
		if known, found := e.Files[subdirectory][volume]; found && known >= revision {
			continue
		}
		if e.Files == nil {
			e.Files = map[Subdirectory]Revisions{}
		}
		if e.Files[subdirectory] == nil {
			e.Files[subdirectory] = Revisions{}
		}
		e.Files[subdirectory][volume], hasChanged = revision, true
	}
	return hasChanged
}

func (e *expectations) merge(other expectations) (hasChanged bool) {
	for subdirectory, revisions := range other.Files {
		hasChanged = e.mergeFiles(subdirectory, revisions) || hasChanged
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
	// version counts the changes of merged. A directory is current if its expectedVersion is equal.
	version uint64
}

// loadExpectations merges the copies, and replaces those that lack an entry or are damaged.
func (s *Set) loadExpectations() error {
	copies := map[*Directory]*expectations{}
	for _, directory := range s.directories {
		// A directory that is out of service may be the only one to know that the files of another are outdated.
		var owner identity
		if directory.IsFailed() && (identityFile.read(s.FS, directory.Path, &owner) != nil || owner.Server != s.ServerID()) {
			continue
		}
		var stored expectations
		switch err := expectedFile.read(s.FS, directory.Path, &stored); {
		case errors.Is(err, fileheader.ErrUnsupportedVersion), IsResourceError(err):
			return err
		case err == nil, errors.Is(err, os.ErrNotExist):
			copies[directory] = &stored
			s.expected.merged.merge(stored)
		default:
			s.logger.Warn("cannot read the list of expected files", "path", directory.Path, "error", err)
		}
	}
	s.expected.version = 1
	for directory, stored := range copies {
		if !stored.merge(s.expected.merged) {
			directory.expectedVersion.Store(s.expected.version)
		}
	}
	s.writeExpectations(s.expected.version)
	return nil
}

// ListExpectedFiles returns the files that RecordFiles has been given for subdirectory, also before a restart.
// A file that is not found with at least that revision is lost.
func (s *Set) ListExpectedFiles(subdirectory Subdirectory) Revisions {
	s.expected.mutex.Lock()
	defer s.expected.mutex.Unlock()
	return maps.Clone(s.expected.merged.Files[subdirectory])
}

// RecordFiles adds files of subdirectory, which must be durable, to the list in every directory. It does no
// I/O if the lists are current. It waits at most StallTimeout, and a later call or probe repeats a failed write.
func (s *Set) RecordFiles(subdirectory Subdirectory, revisions Revisions) {
	s.expected.mutex.Lock()
	if s.expected.merged.mergeFiles(subdirectory, revisions) {
		s.expected.version++
	}
	version := s.expected.version
	s.expected.mutex.Unlock()
	s.writeExpectations(version)
}

func (s *Set) writeExpectations(version uint64) {
	var writes []chan struct{}
	for _, directory := range s.directories {
		if directory.IsFailed() || directory.expectedVersion.Load() >= version {
			continue
		}
		isStalled := directory.isStalled()
		if isStalled && directory.expectedWriteCount.Load() > 1 {
			continue // The write that waits will hold version.
		}
		done := make(chan struct{})
		isStarted := s.startTask(func() {
			defer close(done)
			directory.expectedWriteCount.Add(1)
			defer directory.expectedWriteCount.Add(-1)
			directory.ReportError(directory.RunEssentialWrite(func() error { return directory.writeExpectations(version) }))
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
	store := &d.set.expected
	store.mutex.Lock()
	version := store.version
	contents, err := expectedFile.Format.Encode(store.merged)
	store.mutex.Unlock()
	if err != nil {
		return err
	}
	if err := vfs.ReplaceFile(d.set.FS, filepath.Join(d.Path, expectedFile.Name), contents); err != nil {
		return err
	}
	d.expectedVersion.Store(version)
	return nil
}

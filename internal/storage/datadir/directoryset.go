package datadir

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
)

// ErrMissingDirectories is the error of Open if an absent directory may have newer files than all present ones.
// It is wrapped with the failure of each directory that is out of service.
var ErrMissingDirectories = errors.New("a data directory of an earlier run is missing, and the state directory of the host does not show that the others are current: " +
	"restore it, or start once with --accept-missing-directories if it is lost")

// admitDirectories runs a startPlan, except for the last writes, which Open leaves to RecordFiles. A server that has
// only ever had one directory needs no records.
func (s *Set) admitDirectories() error {
	host, err := s.readHostRecord()
	if err != nil {
		return err
	}
	if !s.hasRecord() {
		if err := s.mergeLegacyHostCopy(); err != nil {
			return err
		}
		if len(s.ListAll()) == 1 && host.Token == 0 {
			return s.storeIdentity()
		}
	}
	for {
		directories, present := s.listRecords()
		if len(directories) == 0 {
			return s.wrapFailures(ErrNoUsableDirectory)
		}
		plan := planStart(present, host, newRandomValue)
		if !plan.isProved || s.hasMissedFirstRecords(host) {
			if !s.options.AcceptsMissingDirectories {
				return s.wrapFailures(ErrMissingDirectories)
			}
			s.logger.Warn("starting without a missing data directory: logs and journals count as damaged until they have caught up")
			if err := s.raiseRevisions(); err != nil {
				return err
			}
		}
		for index, directory := range directories {
			if record, found := plan.introductions[index]; found {
				s.expected.setRecord(directory, record)
				directory.ReportError(directory.storeRecord())
			}
		}
		parallel.Map(directories, (*Directory).storeIDFile) // The next start repeats a failed write.
		// A new directory that had the identity without a record could start alone.
		if err := s.storeIdentity(); err != nil {
			return err
		}
		s.reduceHostRecord(host, plan.reducedHostSet)
		if host = plan.reducedHostSet; s.storeRequiredRecords(directories, present, plan) {
			s.host.enable(plan.records[0].Set.Token)
			return nil
		}
	}
}

func newRandomValue() uint64 { return uint64(clustermap.NewRandomID[directoryID]()) }

func (s *Set) hasRecord() bool {
	return slices.ContainsFunc(s.ListAll(), func(d *Directory) bool { return s.expected.getRecord(d).ID != 0 })
}

// hasMissedFirstRecords reports whether the directories lack records because they were absent from the start that wrote
// host. A complete set of several directories has instead been rolled back as a whole, which makes them old disks.
func (s *Set) hasMissedFirstRecords(host directorySet) bool {
	isAbsent := func(d *Directory) bool { return d.IsFailed() || !d.hadIdentity() }
	return host.Token != 0 && !s.hasRecord() && (len(s.ListAll()) == 1 || slices.ContainsFunc(s.ListAll(), isAbsent))
}

// loadRecords ignores the records of a first start that ended before it had stored the identity.
func (s *Set) loadRecords() {
	if !slices.ContainsFunc(s.List(), (*Directory).hadIdentity) {
		return
	}
	for _, directory := range s.List() {
		record, err := directory.readInitialRecord()
		if err != nil {
			directory.MarkFailed(err)
		}
		s.expected.setRecord(directory, record)
	}
}

// readInitialRecord returns only the ID if expectedFile is unreadable.
func (d *Directory) readInitialRecord() (record directoryRecord, err error) {
	var stored expectedFields
	if err = d.getInitialState(expectedFile).decodeFields(&stored); err != nil {
		stored.Record.ID, err = d.readIDFile()
	}
	return stored.Record, err
}

func (d *Directory) hadIdentity() bool {
	_, err := decodeIdentity(d.getInitialState)
	return err == nil
}

// listRecords returns the directories in service, the new ones last, and their records.
func (s *Set) listRecords() (directories []*Directory, records []directoryRecord) {
	for _, hadIdentity := range []bool{true, false} {
		for _, directory := range s.List() {
			if directory.hadIdentity() == hadIdentity {
				directories, records = append(directories, directory), append(records, s.expected.getRecord(directory))
			}
		}
	}
	return directories, records
}

func (s *Set) wrapFailures(err error) error {
	for _, directory := range s.ListAll() {
		if failure := directory.failure.Load(); failure != nil && !directory.IsDrained() {
			err = fmt.Errorf("%w: %w", err, *failure)
		}
	}
	return err
}

// storeRecord waits for the write, unlike RecordFiles.
func (d *Directory) storeRecord() error {
	return d.RunEssentialWrite(func() error {
		d.expectedMutex.Lock()
		defer d.expectedMutex.Unlock()
		return d.replaceExpectedFile()
	})
}

// storeRequiredRecords takes a directory out of service if it keeps the record of an earlier run. That needs a new plan.
func (s *Set) storeRequiredRecords(directories []*Directory, present []directoryRecord, plan startPlan) (isComplete bool) {
	for index, directory := range directories {
		s.expected.setRecord(directory, plan.records[index])
	}
	return !slices.Contains(parallel.Map(plan.requiredIndexes, func(index int) bool {
		err := directories[index].storeRecord()
		// A disk that was full before its first record must still serve its files.
		if err != nil && present[index].ID != 0 {
			directories[index].MarkFailed(fmt.Errorf("record the set of data directories in %s: %w", directories[index].Path, err))
			return false
		}
		return true
	}), false)
}

// removeFailedDirectories shrinks the sets of the other directories, so that a start without the host's state needs no
// failed one. It returns the version that has the new sets.
func (s *Set) removeFailedDirectories() (version uint64) {
	var failedIDs []directoryID
	for _, directory := range s.ListAll() {
		if directory.IsFailed() {
			failedIDs = append(failedIDs, s.expected.getRecord(directory).ID)
		}
	}
	if len(failedIDs) > 0 {
		s.updateHostRecord() // A host that still named a failed directory would let it start alone.
	}
	return s.expected.removeIDs(s.ListAll(), failedIDs)
}

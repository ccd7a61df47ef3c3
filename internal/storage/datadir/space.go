package datadir

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// Accepts reports whether d may take new files of subdirectory.
func (d *Directory) Accepts(subdirectory Subdirectory) bool {
	return !d.IsFailed() && !d.IsDraining() && (!d.IsLog || subdirectory != Shards)
}

// GetLogDirectory returns the log directory if it can take a file now, and otherwise nil. It does no I/O.
// A stalled one counts, because one slow sync must not put a whole log on a hard disk.
func (s *Set) GetLogDirectory() *Directory {
	for _, d := range s.ListAll() {
		if d.IsLog && d.Accepts(Journals) && d.BuildReport().FreeBytes > reserveSize {
			return d
		}
	}
	return nil
}

// IsMisplaced reports whether a journal in d should leave it. It leaves a full log directory, and returns only once
// that has room for logs again, so that its own size cannot make it move back and forth.
func (d *Directory) IsMisplaced() bool {
	logDirectory := d.set.GetLogDirectory()
	if d.IsLog {
		return logDirectory == nil
	}
	return !d.Accepts(Journals) || logDirectory != nil && logDirectory.BuildReport().GetLogSpace() > 2*reserveSize
}

// ChooseForLog is Choose for a log that must not fill the log directory. growthBytes is what that log and the
// others in the log directory have yet to write.
func (s *Set) ChooseForLog(growthBytes int64) (*Directory, error) {
	if directory := s.GetLogDirectory(); directory != nil && directory.measureFreeBytes() > 0 && directory.BuildReport().GetLogSpace() < growthBytes {
		if dataDirectory, err := s.Choose(Shards, 0); err == nil && dataDirectory.BuildReport().FreeBytes > directory.BuildReport().FreeBytes {
			return dataDirectory, nil
		}
	}
	return s.Choose(Replicas, 0)
}

// Choose returns a directory with room for a file of size bytes in subdirectory. A log or a journal gets the log
// directory if possible. Otherwise the choice is random, and weighted by free space. A stalled or exhausted
// directory has the lowest weight.
func (s *Set) Choose(subdirectory Subdirectory, size int64) (*Directory, error) {
	if directory := s.GetLogDirectory(); directory != nil && subdirectory != Shards && directory.measureFreeBytes() > size {
		return directory, nil
	}
	var chosen *Directory
	var totalWeight int64
	for _, directory := range s.ListAll() {
		if !directory.Accepts(subdirectory) {
			continue
		}
		weight := directory.measureFreeBytes() - size
		if directory.isStalled() || directory.isExhausted.Load() {
			weight = min(weight, 1)
		}
		if weight > 0 {
			totalWeight += weight
			if rand.N(totalWeight) < weight {
				chosen = directory
			}
		}
	}
	if chosen == nil {
		return nil, errcode.OutOfSpace.Errorf("no data directory in service has more than %d free bytes", size)
	}
	return chosen, nil
}

func (d *Directory) measureFreeBytes() int64 {
	d.RunCheck(func() { d.ReportError(d.updateUsage()) })
	return d.usage.Load().FreeBytes
}

// Inspect checks that each directory is still present, and returns the reports of those that are not drained.
func (s *Set) Inspect() (reports []clustermap.DirectoryReport) {
	for _, directory := range slices.DeleteFunc(slices.Clone(s.ListAll()), (*Directory).IsDrained) {
		// Overlapping slow appends keep a directory stalled, while it fills or is unmounted.
		if !directory.IsFailed() && directory.isInspecting.CompareAndSwap(false, true) {
			directory.RunUntilStalled(func() {
				defer directory.isInspecting.Store(false)
				directory.ReportError(errors.Join(directory.updateUsage(), directory.checkPresence()))
			})
		}
		if report := directory.BuildReport(); !directory.IsDrained() {
			reports = append(reports, report)
		}
		if directory.hasSpaceError.Swap(false) || directory.isExhausted.Load() {
			directory.startProbe()
		}
	}
	return reports
}

// BuildReport returns the latest known space of d, or its failure. It does no I/O.
func (d *Directory) BuildReport() clustermap.DirectoryReport {
	report := clustermap.DirectoryReport{Path: d.Path, IsLog: d.IsLog, IsDraining: d.IsDraining()}
	if failure := d.failure.Load(); failure != nil {
		if !d.IsDrained() {
			report.Failure = (*failure).Error()
		}
		return report
	}
	usage := d.usage.Load()
	report.CapacityBytes, report.FreeBytes, report.FileSystem = usage.CapacityBytes, usage.FreeBytes, usage.FileSystem
	if d.isExhausted.Load() {
		report.FreeBytes = 0
	}
	return report
}

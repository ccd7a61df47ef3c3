// Package datadir manages a server's data directories: its identity, free space and disk failures.
package datadir

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// probeInterval is the time between the write probes of a directory that reports no error.
const probeInterval = time.Minute

// Set is the data directories of one server. It is safe for concurrent use.
type Set struct {
	// FS is checkedFS.
	FS vfs.FS

	checkedFS   *CheckedFS
	directories []*Directory
	logger      *slog.Logger
	// probes also holds the writes of expectedFile.
	probes   sync.WaitGroup
	expected expectationStore
	host     hostRecord
	// hostMountPoints and hostMountsErr are the result of ListExpectedMountPoints at the start.
	hostMountPoints []string
	hostMountsErr   error
	// location is constant after Open.
	location uint32
	// states maps a StateFile other than expectedFile to its latest contents.
	states sync.Map
	// initialCopies holds the input of DecodeInitialCopies. It does not change after Open.
	initialCopies map[StateFile][]stateCopy

	// identityMutex serializes updates. identity changes only after its file is durable.
	identityMutex sync.Mutex
	identity      atomic.Pointer[identity]
	// fenceMutex is held shared by RunUnderFence and exclusively by RaiseFence.
	fenceMutex sync.RWMutex

	mutex           sync.Mutex
	failureHandlers []func(*Directory)
	// isClosed keeps an operation that outlives its caller from starting a task.
	isClosed bool
}

// Options changes the behavior of Open.
type Options struct {
	// AcceptsMissingDirectories replaces ErrMissingDirectories by MarkFilesOutdated.
	AcceptsMissingDirectories bool
}

// Open is Options.Open with the defaults.
func Open(fs vfs.FS, paths []string, logger *slog.Logger) (*Set, error) {
	return Options{}.Open(fs, paths, logger)
}

// Open creates and locks the directories. One that cannot be used, or whose disk is not mounted, is left out of service.
func (o Options) Open(fs vfs.FS, paths []string, logger *slog.Logger) (*Set, error) {
	if len(paths) == 0 || slices.Contains(paths, "") {
		return nil, errors.New("a server needs at least one data directory, and no path may be empty")
	}
	checkedFS := &CheckedFS{FS: fs}
	set := &Set{FS: checkedFS, checkedFS: checkedFS, logger: logger, expected: expectationStore{version: 1, filesVersion: 1}}
	for _, path := range paths {
		set.directories = append(set.directories, &Directory{Path: path, Index: len(set.directories), set: set, failed: make(chan struct{})})
	}
	admitDirectories := func() error { return set.admitDirectories(o.AcceptsMissingDirectories) }
	for _, runStep := range []func() error{set.computeLocation, set.openDirectories, set.loadIdentity, set.checkAliases, set.loadExpectations, admitDirectories, set.claimSubdirectories} {
		if err := runStep(); err != nil {
			return nil, errors.Join(err, set.Close())
		}
	}
	set.RecordFiles(Journals, nil)
	set.selectStates()
	return set, nil
}

func (s *Set) openDirectories() error {
	mountPoints, err := s.readMountPoints()
	if err != nil {
		return err
	}
	if err := s.readHostMountPoints(); err != nil {
		return err
	}
	for _, directory := range s.directories {
		err := directory.RunOperation(func() error {
			if err := directory.checkMount(mountPoints); err != nil {
				return err
			}
			return directory.open()
		})
		if errors.Is(err, syscall.EWOULDBLOCK) || errors.Is(err, errSymbolicLink) || errors.Is(err, errMountPoint) || IsResourceError(err) {
			return err
		} else if err != nil {
			directory.MarkFailed(err)
		}
		// The previous owner of the lock may have written since the first read.
		if err := directory.loadStateFiles(); err != nil {
			return err
		}
	}
	return nil
}

// startTask runs task in the background unless the set is closed.
func (s *Set) startTask(task func()) (isStarted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.probes.Go(task)
	}
	return !s.isClosed
}

// Run probes the directories until ctx ends. A probe finds a device that hangs, and refills the reserve.
func (s *Set) Run(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, probeInterval) {
		for _, directory := range s.directories {
			directory.startProbe()
		}
		s.RecordFiles(Journals, nil) // It repeats the failed writes.
	}
}

// Close releases the directory locks.
func (s *Set) Close() error {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	s.probes.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var err error
	for _, directory := range s.directories {
		for _, lock := range directory.locks {
			err = errors.Join(err, lock.Close())
		}
	}
	return err
}

// List returns the directories in service.
func (s *Set) List() []*Directory {
	return slices.DeleteFunc(slices.Clone(s.directories), (*Directory).IsFailed)
}

// HasFailedDirectory reports whether List omits a directory.
func (s *Set) HasFailedDirectory() bool {
	return slices.ContainsFunc(s.directories, (*Directory).IsFailed)
}

// WalkFiles calls visit for each file in subdirectory of the directories in service. A failed listing is an error
// unless a probe then takes its directory out of service and another remains: new, empty files must not replace
// unlisted ones.
func (s *Set) WalkFiles(subdirectory Subdirectory, visit func(directory *Directory, name string)) error {
	for _, directory := range s.List() {
		var names []string // It is read only if the operation has returned.
		err := directory.RunOperation(func() (err error) {
			names, err = directory.ListFiles(subdirectory)
			return err
		})
		if err != nil {
			if directory.runProbe(); directory.IsFailed() && len(s.List()) > 0 {
				continue
			}
			return fmt.Errorf("list %s: %w", directory.Join(subdirectory, ""), err)
		}
		for _, name := range names {
			visit(directory, name)
		}
	}
	return nil
}

// OnFailure registers a function that is called when a directory goes out of service. For those that
// already are, it is called before OnFailure returns. It may be called twice for one directory.
func (s *Set) OnFailure(handler func(*Directory)) {
	s.mutex.Lock()
	s.failureHandlers = append(s.failureHandlers, handler)
	s.mutex.Unlock()
	for _, directory := range s.directories {
		if directory.IsFailed() {
			handler(directory)
		}
	}
}

// Choose returns a random directory with room for a file of size bytes, weighted by free space.
// A stalled or exhausted directory has the lowest weight.
func (s *Set) Choose(size int64) (*Directory, error) {
	var chosen *Directory
	var totalWeight int64
	for _, directory := range s.List() {
		directory.RunCheck(func() { directory.ReportError(directory.updateUsage()) })
		weight := directory.usage.Load().FreeBytes - size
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

// Inspect checks that each directory is still present, and returns its space or its failure.
func (s *Set) Inspect() []clustermap.DirectoryReport {
	reports := make([]clustermap.DirectoryReport, len(s.directories))
	for index, directory := range s.directories {
		reports[index].Path = directory.Path
		if failure := directory.failure.Load(); failure != nil {
			reports[index].Failure = (*failure).Error()
			continue
		}
		// Overlapping slow appends keep a directory stalled, while it fills or is unmounted.
		if directory.isInspecting.CompareAndSwap(false, true) {
			directory.RunUntilStalled(func() {
				defer directory.isInspecting.Store(false)
				directory.ReportError(errors.Join(directory.updateUsage(), directory.checkPresence()))
			})
		}
		usage := directory.usage.Load()
		reports[index].CapacityBytes, reports[index].FreeBytes, reports[index].FileSystem = usage.CapacityBytes, usage.FreeBytes, usage.FileSystem
		if directory.isExhausted.Load() {
			reports[index].FreeBytes = 0
		}
		if directory.hasSpaceError.Swap(false) || directory.isExhausted.Load() {
			directory.startProbe()
		}
	}
	return reports
}

// Package datadir manages a server's data directories: its identity, free space and disk failures.
package datadir

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// probeInterval is the time between the write probes of a directory that reports no error.
const probeInterval = time.Minute

// Set is the data directories of one server. It is safe for concurrent use.
type Set struct {
	// FS is checkedFS.
	FS vfs.FS

	checkedFS *CheckedFS
	// directories is replaced with changeMutex held. A stored slice is immutable.
	directories atomic.Pointer[[]*Directory]
	options     Options
	logger      *slog.Logger
	// changeMutex serializes the additions, replacements and drains, and guards diskList.
	changeMutex sync.Mutex
	diskList    diskList
	// hostListMutex serializes the writes of the host's diskListFile, which may outlive their callers.
	hostListMutex sync.Mutex
	// probes also holds the writes of expectedFile.
	probes   sync.WaitGroup
	expected expectationStore
	host     hostRecord
	// writeCounts detects the rollback of some of the directories.
	writeCounts writeCountStore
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
	// AcceptsMissingDirectories replaces ErrMissingDirectories by MarkFilesOutdated, and ErrEarlierServer by a new identity.
	AcceptsMissingDirectories bool
	// LogDirectory takes the logs and journals, and no shards. It is optional.
	LogDirectory string
	// Cluster and ListenAddress are optional. They help to find the added directories if no configured one has an identity.
	Cluster       clustermap.ClusterID
	ListenAddress string
}

// Open is Options.Open with the defaults.
func Open(fs vfs.FS, paths []string, logger *slog.Logger) (*Set, error) {
	return Options{}.Open(fs, paths, logger)
}

// Open creates and locks the directories at paths, and those that AddDirectory has recorded. One that cannot be used,
// or whose disk is not mounted, is left out of service.
func (o Options) Open(fs vfs.FS, paths []string, logger *slog.Logger) (*Set, error) {
	if len(paths) == 0 || slices.Contains(paths, "") {
		return nil, errors.New("a server needs at least one data directory, and no path may be empty")
	}
	checkedFS := &CheckedFS{FS: fs}
	set := &Set{FS: checkedFS, checkedFS: checkedFS, options: o, logger: logger, expected: expectationStore{version: 1, filesVersion: 1}}
	if err := set.configureDirectories(paths, o.LogDirectory); err != nil {
		return nil, err
	}
	for _, runStep := range []func() error{
		set.computeLocation, set.openDirectories, set.loadIdentity, func() error { return set.checkAliases(set.List()) }, set.loadExpectations,
		set.admitDirectories, set.detectRollbacks, set.claimSubdirectories, set.restoreDiskList,
	} {
		if err := runStep(); err != nil {
			return nil, errors.Join(err, set.Close())
		}
	}
	set.RecordFiles(Journals, nil)
	set.selectStates()
	return set, nil
}

func (s *Set) configureDirectories(paths []string, logPath string) error {
	if logPath != "" {
		paths = append(slices.Clip(paths), logPath)
	}
	directories := make([]*Directory, len(paths))
	for index, path := range paths {
		absolutePath, err := filepath.Abs(path)
		if err != nil {
			return err
		}
		isLog := logPath != "" && index == len(paths)-1
		if isLog && slices.ContainsFunc(directories[:index], func(d *Directory) bool { return d.absolutePath == absolutePath }) {
			return fmt.Errorf("log directory %s is also a data directory, and must be separate", path)
		}
		directories[index] = s.newDirectory(configuration{Path: path, Index: index, IsLog: isLog, absolutePath: absolutePath, isConfigured: true})
	}
	s.directories.Store(&directories)
	return nil
}

func (s *Set) openDirectories() error {
	// The host is read outside the operations of the directories, which a slow host would make look hung.
	mounts, err := s.readHostMounts()
	if err != nil {
		return err
	}
	// These steps write nothing, because a directory may be the empty mount point of its disk.
	if err := errors.Join(parallel.Map(s.ListAll(), (*Directory).loadStateFiles)...); err != nil {
		return err
	}
	if err := s.loadDiskList(mounts); err != nil {
		return err
	}
	mounts.stored = s.listStoredMountPoints()
	// A subdirectory may be a view of another, so all exist before the first is listed.
	for _, runStep := range []func(*Directory) error{func(d *Directory) error { return d.open(mounts) }, (*Directory).prepareSubdirectories} {
		if err := cmp.Or(parallel.Map(s.List(), func(d *Directory) error { return d.runStartStep(runStep) })...); err != nil {
			return err
		}
	}
	// The previous owner of a lock may have written since the first read.
	return errors.Join(parallel.Map(s.ListAll(), (*Directory).loadStateFiles)...)
}

// runStartStep returns an error that must end the start. Any other takes d out of service.
func (d *Directory) runStartStep(runStep func(*Directory) error) error {
	err := d.RunOperation(func() error { return runStep(d) })
	if errors.Is(err, syscall.EWOULDBLOCK) || errors.Is(err, errSymbolicLink) || errors.Is(err, errMountPoint) || IsResourceError(err) {
		return err
	} else if err != nil {
		d.MarkFailed(err)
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

// Run probes the directories, and looks for new disks at the paths of those out of service, until ctx ends. A probe
// finds a device that hangs, and refills the reserve.
func (s *Set) Run(ctx context.Context) {
	s.startTask(func() { s.watchReplacements(ctx) })
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, probeInterval) {
		s.raiseWriteCounts()
		for _, directory := range s.ListAll() {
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
	return errors.Join(parallel.Map(s.ListAll(), (*Directory).releaseLocks)...)
}

// ListAll includes the directories that are failed or drained. The caller must not change the result.
func (s *Set) ListAll() []*Directory { return *s.directories.Load() }

// List returns the directories in service.
func (s *Set) List() []*Directory {
	return slices.DeleteFunc(slices.Clone(s.ListAll()), (*Directory).IsFailed)
}

// HasFailedDirectory reports whether List omits a directory that is not drained.
func (s *Set) HasFailedDirectory() bool {
	return slices.ContainsFunc(s.ListAll(), func(d *Directory) bool { return d.IsFailed() && !d.IsDrained() })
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
	for _, directory := range s.ListAll() {
		if directory.IsFailed() {
			handler(directory)
		}
	}
}

// Package datadir manages a server's data directories: its identity, free space and disk failures.
package datadir

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/vfs"
)

// Set is the data directories of one server. It is safe for concurrent use.
type Set struct {
	FS vfs.FS

	directories []*Directory
	logger      *slog.Logger
	probes      sync.WaitGroup

	// identityMutex serializes updates. identity changes only after its file is durable.
	identityMutex sync.Mutex
	identity      atomic.Pointer[identity]

	mutex           sync.Mutex
	failureHandlers []func(*Directory)
}

// Open creates and locks the directories. One that cannot be used is left out of service.
func Open(fs vfs.FS, paths []string, logger *slog.Logger) (*Set, error) {
	if len(paths) == 0 || slices.Contains(paths, "") {
		return nil, errors.New("a server needs at least one data directory, and no path may be empty")
	}
	set := &Set{FS: fs, logger: logger}
	for _, path := range paths {
		directory := &Directory{Path: path, set: set}
		set.directories = append(set.directories, directory)
		if err := directory.open(); errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, errors.Join(err, set.Close())
		} else if err != nil {
			directory.markFailed(err)
		}
	}
	if err := set.loadIdentity(); err != nil {
		return nil, errors.Join(err, set.Close())
	}
	return set, nil
}

// Close releases the directory locks.
func (s *Set) Close() error {
	s.probes.Wait()
	var err error
	for _, directory := range s.directories {
		if directory.lock != nil {
			err = errors.Join(err, directory.lock.Close())
		}
	}
	return err
}

// List returns the directories in service.
func (s *Set) List() []*Directory {
	return slices.DeleteFunc(slices.Clone(s.directories), (*Directory).IsFailed)
}

// OnFailure registers a function that is called, on its own goroutine, when a directory goes out of service.
func (s *Set) OnFailure(handler func(*Directory)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failureHandlers = append(s.failureHandlers, handler)
}

// Choose returns a random directory with room for a file of size bytes, weighted by free space.
func (s *Set) Choose(size int64) (*Directory, error) {
	var chosen *Directory
	var totalWeight int64
	for _, directory := range s.List() {
		usage, err := s.FS.GetUsage(directory.Path)
		directory.ReportError(err)
		if weight := usage.FreeBytes - size; weight > 0 {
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
func (s *Set) Inspect() []protocol.DirectoryReport {
	reports := make([]protocol.DirectoryReport, len(s.directories))
	for index, directory := range s.directories {
		reports[index].Path = directory.Path
		if failure := directory.failure.Load(); failure != nil {
			reports[index].Failure = (*failure).Error()
			continue
		}
		usage, err := s.FS.GetUsage(directory.Path)
		directory.ReportError(errors.Join(err, directory.checkPresence()))
		reports[index].CapacityBytes, reports[index].FreeBytes = usage.CapacityBytes, usage.FreeBytes
	}
	return reports
}

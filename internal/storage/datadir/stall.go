package datadir

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const (
	// StallTimeout is the duration of an operation after which work that serves other directories too
	// stops waiting for it.
	StallTimeout = 500 * time.Millisecond
	// hangTimeout is the duration of an operation that takes its directory out of service.
	hangTimeout = time.Minute
)

// RunOperation returns the result of operation, or an error once the directory is out of service. The
// kernel cannot cancel disk I/O, so operation may outlive the call: it must share no memory that changes.
func (d *Directory) RunOperation(operation func() error) error {
	return d.waitForOperation(d.startOperation, operation)
}

// RunLongOperation is RunOperation for an operation whose duration does not show that the device hangs.
func (d *Directory) RunLongOperation(operation func() error) error {
	return d.waitForOperation(startGoroutine, operation)
}

func (d *Directory) waitForOperation(start func(func()) <-chan struct{}, operation func() error) error {
	// The count rises before the check, so a replacement of a failed directory misses no operation.
	if d.operationCount.Add(1); d.IsFailed() {
		d.operationCount.Add(-1)
	} else {
		var err error
		select {
		case <-start(func() {
			defer d.operationCount.Add(-1)
			err = operation()
		}):
			return err
		case <-d.failed:
		}
	}
	return errcode.Unavailable.Errorf("data directory %s is out of service", d.Path)
}

// RunCheck waits up to StallTimeout for a check that is repeated later. It skips a stalled directory.
func (d *Directory) RunCheck(check func()) {
	if !d.isStalled() {
		d.RunUntilStalled(check)
	}
}

// RunUntilStalled always starts operation. It waits up to StallTimeout, or not at all if the directory is stalled.
func (d *Directory) RunUntilStalled(operation func()) {
	d.operationCount.Add(1)
	done := d.startOperation(func() {
		defer d.operationCount.Add(-1)
		operation()
	})
	if !d.isStalled() {
		select {
		case <-done:
		case <-time.After(StallTimeout):
		}
	}
}

func (d *Directory) isStalled() bool { return d.stalledCount.Load() > 0 }

// HasResponsiveDirectory reports whether a directory is in service and not stalled.
func (s *Set) HasResponsiveDirectory() bool {
	return slices.ContainsFunc(s.ListAll(), func(d *Directory) bool { return !d.IsFailed() && !d.isStalled() })
}

// HasOtherJournalDirectory reports whether some journals may take writes while the directory of another does not.
// A log directory has them all.
func (s *Set) HasOtherJournalDirectory() bool {
	directories := s.List()
	return len(directories) > 1 && !slices.ContainsFunc(directories, func(d *Directory) bool { return d.IsLog }) && s.HasResponsiveDirectory()
}

// startGoroutine returns a channel that is closed when operation has returned.
func startGoroutine(operation func()) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		operation()
	}()
	return done
}

// startOperation is startGoroutine with a watchdog.
func (d *Directory) startOperation(operation func()) <-chan struct{} {
	stopWatchdog := d.startWatchdog()
	return startGoroutine(func() {
		defer stopWatchdog()
		operation()
	})
}

// GetWatchedFS returns the file system for the work of RunLongOperation. A single call that hangs takes d out of service.
func (d *Directory) GetWatchedFS() vfs.FS {
	return vfs.WatchedFS{FS: d.set.FS, StartWatchdog: d.startWatchdog}
}

func (d *Directory) startWatchdog() (stop func()) {
	done := make(chan struct{})
	timer := time.AfterFunc(StallTimeout, func() { d.watchStalledOperation(done) })
	return func() {
		timer.Stop()
		close(done)
	}
}

// watchStalledOperation adds up short waits, so that a pause of the process does not count as a hang.
func (d *Directory) watchStalledOperation(done <-chan struct{}) {
	d.stalledCount.Add(1)
	defer d.stalledCount.Add(-1)
	for range hangTimeout / StallTimeout {
		select {
		case <-done:
			return
		case <-time.After(StallTimeout):
		}
	}
	d.MarkFailed(fmt.Errorf("an operation has not returned after %s", hangTimeout))
}

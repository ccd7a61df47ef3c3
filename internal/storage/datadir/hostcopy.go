package datadir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// hostWriteTimeout is the duration of a write of the host's copy after which nothing waits for it.
const hostWriteTimeout = 10 * time.Second

// hostCopy is a further copy of expectedFile, outside the data directories. Without it, a server that starts with
// only the directories that its previous run lacked could not tell that their files are outdated.
type hostCopy struct {
	// name is empty for a server that has never had several directories on this host. Only Open sets it.
	name     string
	warnings rate.Sometimes
	// version is the durable version of the expectationStore.
	version atomic.Uint64

	mutex       sync.Mutex
	latestWrite *hostWrite
}

type hostWrite struct {
	deadline time.Time
	// err is set before done is closed.
	done <-chan struct{}
	err  error
}

func (s *Set) getHostFileName(file StateFile) string {
	return fmt.Sprintf("%s-%s", file.Name, s.ServerID())
}

func (s *Set) readHostFile(file StateFile, timeout time.Duration) stateCopy {
	name, stored := s.getHostFileName(file), stateCopy{file: file}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	stored.contents, stored.err = wait.CallBlocking(ctx, StallTimeout, func() ([]byte, error) { return s.FS.ReadHostFile(name) })
	return stored
}

// checkUnidentified keeps a directory without an identity out of service while the host's list of mount points hangs.
// Only that list may tell an unmounted disk from a wiped one.
func (d *Directory) checkUnidentified() error {
	if !errors.Is(d.set.hostMountsErr, vfs.ErrHostTimeout) {
		return nil
	}
	if names, _ := d.set.FS.ListDirectory(d.Path); slices.Contains(names, identityFile.Name) || slices.Contains(names, overrideFileName) {
		return nil
	}
	return fmt.Errorf("data directory %s has no %s file and may be an unmounted disk: %w", d.Path, identityFile.Name, d.set.hostMountsErr)
}

func (s *Set) loadHostCopy() error {
	name, stored := s.getHostFileName(expectedFile), s.readHostFile(expectedFile, hangTimeout)
	var fields expectations
	stored.err = stored.decodeFields(&fields)
	switch {
	case stored.getFatalError() != nil:
		return fmt.Errorf("read %s in the state directory of the host: %w", name, stored.err)
	case stored.err == nil:
		s.expected.addEntries(fields)
	case !errors.Is(stored.err, os.ErrNotExist):
		s.logger.Warn("cannot read the list of expected files in the state directory of the host", "name", name, "error", stored.err)
	}
	if stored.err == nil || stored.isDamaged() || len(s.directories) > 1 {
		s.host.name, s.host.warnings.Interval = name, time.Hour
	}
	return nil
}

// writeHostCopy returns once the host holds minVersion, or a write has failed or timed out.
func (s *Set) writeHostCopy(minVersion uint64) {
	for write := s.startHostWrite(minVersion); write != nil; write = s.startHostWrite(minVersion) {
		select {
		case <-write.done:
			if write.err != nil {
				return
			}
		case <-time.After(time.Until(write.deadline)):
			return
		}
	}
}

// startHostWrite returns nil if the host needs no write for minVersion. Otherwise it starts one, unless one is running.
func (s *Set) startHostWrite(minVersion uint64) *hostWrite {
	host := &s.host
	if host.name == "" || host.version.Load() >= minVersion {
		return nil
	}
	host.mutex.Lock()
	defer host.mutex.Unlock()
	if host.latestWrite != nil && !wait.IsClosed(host.latestWrite.done) {
		return host.latestWrite
	}
	write := &hostWrite{deadline: time.Now().Add(hostWriteTimeout)}
	write.done = startGoroutine(func() {
		if write.err = s.replaceHostCopy(); write.err != nil {
			host.warnings.Do(func() {
				s.logger.Warn("cannot list the expected files on the host: set STATE_DIRECTORY to a writable directory", "error", write.err)
			})
		}
	})
	host.latestWrite = write
	return write
}

func (s *Set) replaceHostCopy() error {
	contents, version, err := s.expected.encodeLatest()
	if err != nil {
		return err
	}
	if err := s.FS.ReplaceHostFile(s.host.name, contents); err != nil {
		return err
	}
	s.host.version.Store(version)
	return nil
}

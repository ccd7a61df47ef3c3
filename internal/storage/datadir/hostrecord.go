package datadir

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// hostWriteTimeout is the duration of a write of the host's record after which nothing waits for it.
const hostWriteTimeout = 10 * time.Second

// hostRecordFile holds a directorySet in the state directory of the host. It lets a server start without a failed directory.
var hostRecordFile = StateFile{Name: "directories", Format: fileheader.Format{Magic: "BELLDIRS", Version: 1}}

// hostRecord is the state of hostRecordFile in memory.
type hostRecord struct {
	warnings rate.Sometimes

	mutex sync.Mutex
	// token is zero during the writes of a startPlan, and for a server without records.
	token uint64
	// requiredVersion is the latest version of the expectationStore on which a confirmation may rely.
	requiredVersion uint64
	latestWrite     *hostWrite
}

type hostWrite struct {
	set      directorySet
	deadline time.Time
	// err is set before done is closed.
	done <-chan struct{}
	err  error
}

// waitUntilDurable returns false if the write has failed or timed out.
func (w *hostWrite) waitUntilDurable() bool {
	select {
	case <-w.done:
		return w.err == nil
	case <-time.After(time.Until(w.deadline)):
		return wait.IsClosed(w.done) && w.err == nil
	}
}

func (h *hostRecord) enable(token uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.token = token
}

func (h *hostRecord) getToken() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.token
}

func (h *hostRecord) requireVersion(version uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.requiredVersion = max(h.requiredVersion, version)
}

func (s *Set) getHostFileName(file StateFile) string {
	return fmt.Sprintf("%s-%s", file.Name, s.ServerID())
}

// readHostFile leaves fields unchanged unless the host has an intact copy of file. Its error fails the start.
func (s *Set) readHostFile(name string, file StateFile, fields any) error {
	stored := stateCopy{file: file}
	ctx, cancel := context.WithTimeout(context.Background(), hangTimeout)
	defer cancel()
	stored.contents, stored.err = wait.CallBlocking(ctx, StallTimeout, func() ([]byte, error) { return s.FS.ReadHostFile(name) })
	if stored.err = stored.decodeFields(fields); stored.getFatalError() != nil {
		return fmt.Errorf("read %s in the state directory of the host: %w", name, stored.err)
	}
	if stored.err != nil && !errors.Is(stored.err, os.ErrNotExist) {
		s.logger.Warn("cannot read a file in the state directory of the host", "name", name, "error", stored.err)
	}
	return nil
}

// mergeLegacyHostCopy migrates the copy of expectedFile that f728bdf kept on the host.
func (s *Set) mergeLegacyHostCopy() error {
	var fields expectations
	err := s.readHostFile(s.getHostFileName(expectedFile), expectedFile, &fields)
	s.expected.addEntries(fields)
	return err
}

func (s *Set) readHostRecord() (stored directorySet, err error) {
	err = s.readHostFile(s.getHostFileName(hostRecordFile), hostRecordFile, &stored)
	done := make(chan struct{})
	close(done)
	s.host.latestWrite, s.host.warnings.Interval = &hostWrite{set: stored, done: done}, time.Hour
	return stored, err
}

// reduceHostRecord replaces stored by reduced, unless that is zero or an earlier write hangs.
func (s *Set) reduceHostRecord(stored, reduced directorySet) {
	s.host.mutex.Lock()
	write := s.host.latestWrite
	if reduced.Token != 0 && !reduced.isEqual(stored) && wait.IsClosed(write.done) {
		write = s.startHostWrite(reduced)
	}
	s.host.mutex.Unlock()
	write.waitUntilDurable()
}

// updateHostRecord returns once the host names exactly the current directories, or a write has failed or timed out.
// A server whose host takes no write keeps running: a directory that then starts alone is an old disk.
func (s *Set) updateHostRecord() {
	for write := s.startHostUpdate(); write != nil && write.waitUntilDurable(); {
		write = s.startHostUpdate()
	}
}

// startHostUpdate returns nil if the host needs no write. Otherwise it starts one, unless one is running.
func (s *Set) startHostUpdate() *hostWrite {
	host := &s.host
	host.mutex.Lock()
	defer host.mutex.Unlock()
	if host.token == 0 {
		return nil
	}
	if !wait.IsClosed(host.latestWrite.done) {
		return host.latestWrite
	}
	current := directorySet{Token: host.token}
	for _, directory := range s.List() {
		if directory.expectedVersion.Load() >= max(host.requiredVersion, 1) {
			current.IDs = append(current.IDs, s.expected.getRecord(directory).ID)
		}
	}
	if slices.Sort(current.IDs); host.latestWrite.err == nil && host.latestWrite.set.isEqual(current) {
		return nil
	}
	return s.startHostWrite(current)
}

// startHostWrite needs the mutex of s.host, and no running write.
func (s *Set) startHostWrite(set directorySet) *hostWrite {
	write := &hostWrite{set: set, deadline: time.Now().Add(hostWriteTimeout)}
	write.done = startGoroutine(func() {
		var contents []byte
		if contents, write.err = hostRecordFile.Format.Encode(set); write.err == nil {
			write.err = s.FS.ReplaceHostFile(s.getHostFileName(hostRecordFile), contents)
		}
		if write.err != nil {
			s.host.warnings.Do(func() {
				s.logger.Warn("cannot record the data directories on the host: set STATE_DIRECTORY to a writable directory", "error", write.err)
			})
		}
	})
	s.host.latestWrite = write
	return write
}

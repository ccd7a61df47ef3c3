package consensus

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// writeTimeout is the duration of one write after which the disk counts as failed.
	writeTimeout  = 10 * time.Second
	probeInterval = 2 * time.Second
	probeFileName = "probe"
	probeSize     = 16 << 10
)

// runWithTimeout leaves write running if it exceeds writeTimeout. It counts that time in steps, so that a
// pause of the process does not use it up.
func runWithTimeout(write func() error) error {
	result := make(chan error, 1)
	go func() { result <- write() }()
	for range writeTimeout / time.Second {
		select {
		case err := <-result:
			return err
		case <-time.After(time.Second):
		}
	}
	return fmt.Errorf("a write has not finished after %s", writeTimeout)
}

// accessDatabase runs access after any earlier one that has timed out.
func (s *store) accessDatabase(access func() error) error {
	s.databaseMutex.Lock()
	defer s.databaseMutex.Unlock()
	return access()
}

// runWrite needs s.writeMutex. The first failure is permanent, because Raft does not undo its own state after a failed write.
func (s *store) runWrite(write func() error) error {
	if s.getFailure() == nil {
		if err := runWithTimeout(func() error { return s.accessDatabase(write) }); err != nil {
			s.markFailed(fmt.Errorf("the master cannot write to %s: %w", filepath.Dir(s.database.path), err))
		}
	}
	return s.getFailure()
}

// getFailure returns nil unless a write has failed or timed out.
func (s *store) getFailure() error { return context.Cause(s.failureCtx) }

// runProbes detects a failed disk also while Raft writes nothing. It returns the store's failure, or nil if ctx ends first.
func (s *store) runProbes(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-s.failureCtx.Done():
			return s.getFailure()
		case <-time.After(probeInterval):
		}
		s.writeMutex.Lock()
		_ = s.runWrite(func() error { // A failure ends failureCtx.
			if err := s.database.writeProbe(); err != nil && !datadir.IsResourceError(err) {
				return err
			}
			return s.database.scrubFile(s.records)
		})
		s.writeMutex.Unlock()
	}
}

// writeProbe allocates new blocks, and leaves an empty file. A transaction may reuse free pages on a full disk.
func (d *database) writeProbe() error {
	file, err := os.OpenFile(d.getProbePath(), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, probeSize))
	return errors.Join(err, file.Sync(), file.Truncate(0), file.Close())
}

func (d *database) getProbePath() string { return filepath.Join(filepath.Dir(d.path), probeFileName) }

// waitUntilWritable returns once a failed store has made the writes that a start needs, or when ctx ends.
func (s *store) waitUntilWritable(ctx context.Context) {
	for wait.Sleep(ctx, probeInterval) {
		result := make(chan error, 1)
		go func() {
			result <- s.accessDatabase(func() error {
				s.database.abandonFile()
				if err := s.database.writeChanges(s.records, nil); err != nil {
					return err
				}
				return s.database.writeProbe()
			})
		}()
		select {
		case err := <-result:
			if err == nil {
				return
			}
		case <-ctx.Done():
		}
	}
}

package tombstone

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// sizeSync is one sync of the synced size that an append of tombstones has written. Until it is done, a start
// after a power loss takes damage to those tombstones for an interrupted append.
type sizeSync struct {
	// deadline ends the waits for done. It is zero until the sync has started.
	deadline time.Time
	done     chan struct{}
}

func (j *Journal) requireSizeSync() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.sizeSync = &sizeSync{done: make(chan struct{})}
}

// startSizeSync returns the sync that covers the latest append of tombstones, or nil. Concurrent calls share it.
func (j *Journal) startSizeSync() *sizeSync {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	pending := j.sizeSync
	if pending != nil && pending.deadline.IsZero() {
		pending.deadline = time.Now().Add(datadir.StallTimeout)
		go j.runSizeSync(pending)
	}
	return pending
}

func (j *Journal) runSizeSync(pending *sizeSync) {
	defer close(pending.done)
	j.writeMutex.Lock()
	defer j.unlockWrites()
	if j.sizeSync != pending {
		return // The sync of a later append has covered it.
	}
	fs, current := j.file.directories.FS, j.file.getLocation(j.file.directory)
	// A failure loses no record, because they were synced before.
	current.directory.ReportError(current.directory.RunOperation(func() error { return syncFile(fs, current.path) }))
}

func (s *sizeSync) waitUntilDone() {
	select {
	case <-s.done:
	case <-time.After(time.Until(s.deadline)):
	}
}

package tombstone

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

const (
	// maxPendingLoadCount bounds the loads that lookups have started in each directory, so that a disk that hangs
	// delays no load from another. Each takes a goroutine, and up to a descriptor.
	maxPendingLoadCount = 64
	// loadTimeout is the time from the start of a load for which callers wait for it.
	loadTimeout = datadir.StallTimeout
	// maxLoadAttemptCount covers a journal that is archived again before its caller has used it.
	maxLoadAttemptCount = 4
)

// archiveLoad is one read of a journal's archived entries, which concurrent callers share.
type archiveLoad struct {
	deadline time.Time
	done     chan struct{}
	err      error
}

// readContents calls read with mutex held, and again after a load of the archive for as long as it returns true.
func (j *Journal) readContents(read func() (needsArchive bool)) error {
	for range maxLoadAttemptCount {
		j.mutex.RLock()
		needsArchive := read()
		j.mutex.RUnlock()
		if !needsArchive {
			return nil
		}
		if err := j.waitForLoad(); err != nil {
			return errcode.NotSynced.Errorf("load the older tombstones of volume %s: %v", j.file.volume, err)
		}
	}
	return errcode.NotSynced.Errorf("tombstones of volume %s were evicted after each of %d loads", j.file.volume, maxLoadAttemptCount)
}

func (j *Journal) waitForLoad() error {
	pending := j.startLoad()
	if pending == nil {
		return fmt.Errorf("%d other loads are in progress", maxPendingLoadCount)
	}
	select {
	case <-pending.done:
		return pending.err
	case <-time.After(time.Until(pending.deadline)):
		return fmt.Errorf("the disk has not returned them in %s", loadTimeout)
	}
}

// startLoad returns nil if the journal's directory has too many loads in progress.
func (j *Journal) startLoad() *archiveLoad {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	stored, _ := j.store.loadSlots.LoadOrStore(j.directory, semaphore.NewWeighted(maxPendingLoadCount))
	if slots := stored.(*semaphore.Weighted); j.pendingLoad == nil && slots.TryAcquire(1) {
		j.pendingLoad = &archiveLoad{deadline: time.Now().Add(loadTimeout), done: make(chan struct{})}
		go j.runLoad(j.pendingLoad, slots)
	}
	return j.pendingLoad
}

func (j *Journal) runLoad(pending *archiveLoad, slots *semaphore.Weighted) {
	defer slots.Release(1)
	defer close(pending.done)
	j.writeMutex.Lock()
	defer j.unlockWrites()
	pending.err = j.loadArchive()
	j.mutex.Lock()
	j.pendingLoad = nil
	j.mutex.Unlock()
	if pending.err == nil && j.restoreIfNeeded() != nil {
		j.store.logger.Error("cannot rewrite a damaged journal file", "volume", j.file.volume)
	}
}

// restoreIfNeeded is called with writeMutex held.
func (j *Journal) restoreIfNeeded() error {
	if j.isDurable {
		return nil
	}
	return j.rewriteFile(Update{})
}

// loadArchive returns nil once the log has no archive. If the file lacks an archived entry, the journal is then
// Damaged and has a higher LossCount. The caller holds writeMutex.
func (j *Journal) loadArchive() error {
	current := j.contents.State
	if current.Log.archive == nil {
		return nil
	}
	source := j.file.getLocation(j.file.directory)
	stored, err := j.file.readCopy(source, false)
	if err != nil {
		return err
	}
	j.store.loadCount.Add(1)
	archivedCount := current.Log.archive.count
	isLost := !stored.Log.HasPrefix(archivedCount, current.Log.GetPrefixDigest(archivedCount))
	isCurrent := !isLost && stored.layout == j.file.layout && stored.Log.Digest == current.Log.Digest
	loaded := stored.Contents
	if !isCurrent {
		entries := stored.Log.Entries
		if !isLost {
			entries = entries[:archivedCount]
		}
		loaded = Contents{}
		loaded.Apply(Update{Tombstones: slices.Concat(entries, current.Log.archive.marks, current.Log.Entries)})
	}
	loaded.Placement, loaded.Condition, loaded.LossCount = current.Placement, current.Condition, current.LossCount
	if isLost {
		j.store.logger.Error("journal has lost tombstones that were only on disk, and must catch up from the other members",
			"volume", j.file.volume, "path", source.path, "read_error", stored.readErr)
		if stored.readErr != nil && !errors.Is(stored.readErr, fs.ErrNotExist) && !source.directory.IsFailed() {
			source.setAside(j.file.directories.FS, stored.readErr)
			defer j.store.unreadCopies.Store(source, j) // The journal is Damaged by then.
		}
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.contents, j.isDurable, j.hasUnreportedChange = loaded, j.isDurable && isCurrent, true
	if isLost {
		j.contents.Condition, j.lostKeys, j.file.layout = Damaged, append(j.lostKeys, &current.Log.archive.keys), fileLayout{}
		j.contents.LossCount++
		j.dropCount++
	}
	return nil
}

func (j *Journal) newLossError() error {
	return errcode.NotSynced.Errorf("journal of volume %s has lost tombstones, and has not caught up since", j.file.volume)
}

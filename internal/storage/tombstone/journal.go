package tombstone

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
)

// Journal is the durable journal of one volume. It is safe for concurrent use.
type Journal struct {
	store *Store
	// writeMutex guards file and hasUnreportedChange, and serializes the changes of contents. It is taken before mutex.
	writeMutex sync.Mutex
	file       journalFile
	// hasUnreportedChange is set from a load of the archive until unlockWrites.
	hasUnreportedChange bool

	// mutex is never held during I/O.
	mutex sync.RWMutex
	// contents changes only after the change is durable, so it can replace a lost or damaged file, apart from its archive.
	contents Contents
	// isDurable is set while the file is known to hold all of contents.
	isDurable bool
	// revision, directory and summarizedCount are copies of those of file, which can be read during a write.
	summarizedCount int
	revision        uint64
	directory       *datadir.Directory
	// dropCount is the number of times that this process has discarded or lost tombstones.
	dropCount int
	// lostKeys holds the keys of each archive that was lost since the journal was last intact.
	lostKeys    []*keySet
	pendingLoad *archiveLoad
	// nextBatch collects the updates that arrive during a write.
	nextBatch *batch
	// sizeSync is nil until the journal has a tombstone. A writer holds writeMutex too.
	sizeSync *sizeSync
}

// batch is the union of the updates that share one sync.
type batch struct {
	contents   Contents
	isCaughtUp bool
	lossCount  int
	commitOnce sync.Once
	err        error
}

// GetState returns what the journal has persisted. It does no I/O, so the log may have archived entries.
func (j *Journal) GetState() State {
	j.mutex.RLock()
	defer j.mutex.RUnlock()
	return j.contents.State
}

func (j *Journal) getDirectory() *datadir.Directory {
	j.mutex.RLock()
	defer j.mutex.RUnlock()
	return j.directory
}

// LoadState is GetState with all entries of the log. Like Find and TakeSnapshot, it waits up to loadTimeout for the
// disk, and every error is errcode.NotSynced.
func (j *Journal) LoadState() (state State, err error) {
	if err := j.readContents(func() bool {
		state = j.contents.State
		return state.Log.archive != nil
	}); err != nil {
		return State{}, err
	}
	return state, nil
}

// Find returns the result of Contents.Find. It reads the disk only if an archived tombstone has the key of id.
func (j *Journal) Find(id photoid.ID) (tombstone Tombstone, found bool, err error) {
	var mayBeLost bool
	err = j.readContents(func() bool {
		if tombstone, found = j.contents.Find(id); found && tombstone.Key == id.Key {
			mayBeLost = false
			return false
		}
		mayBeLost = !found && slices.ContainsFunc(j.lostKeys, func(keys *keySet) bool { return keys.mayDelete(id) })
		return j.contents.Log.archive != nil && j.contents.Log.archive.keys.mayDelete(id)
	})
	if err == nil && mayBeLost {
		err = j.newLossError()
	}
	return tombstone, found && err == nil, err
}

// HasMark reports whether the journal has the tombstone of id, which is the upload mark or the seal mark. It does no I/O.
func (j *Journal) HasMark(id photoid.ID) bool {
	j.mutex.RLock()
	defer j.mutex.RUnlock()
	_, found := j.contents.Find(id)
	return found
}

// TakeSnapshot returns Contents.IsGarbage of the current tombstones, and their log. Later updates and drops affect
// neither. It copies no tombstone.
func (j *Journal) TakeSnapshot() (isGarbage func(photoid.ID) bool, log Log, err error) {
	var snapshot Contents
	var hasLostKeys bool
	err = j.readContents(func() bool {
		snapshot, hasLostKeys = j.contents, len(j.lostKeys) > 0
		return snapshot.Log.archive != nil && !hasLostKeys
	})
	if hasLostKeys {
		err = j.newLossError()
	}
	if err != nil {
		return nil, Log{}, err
	}
	return func(id photoid.ID) bool {
		j.mutex.RLock()
		defer j.mutex.RUnlock()
		return snapshot.IsGarbage(id)
	}, snapshot.Log, nil
}

// Append returns once update is durable. Concurrent calls share a sync.
func (j *Journal) Append(update Update) error {
	joined := j.joinBatch(update)
	if joined == nil {
		return nil
	}
	joined.commitOnce.Do(func() { joined.err = j.commitNextBatch() })
	if joined.err != nil && errcode.Classify(joined.err) == errcode.OutOfSpace && len(update.Tombstones) == 0 && len(joined.contents.Log.Entries) > 0 {
		// Without the tombstones of the other calls, update may use the whole reserve.
		j.writeMutex.Lock()
		defer j.unlockWrites()
		return j.commitUpdate(update)
	}
	return joined.err
}

// joinBatch returns nil if update is already durable.
func (j *Journal) joinBatch(update Update) *batch {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if update = j.contents.selectChanges(update); update.IsEmpty() && j.isDurable {
		return nil
	}
	if j.nextBatch == nil {
		j.nextBatch = &batch{}
	}
	j.nextBatch.contents.Apply(update)
	if update.IsCaughtUp {
		j.nextBatch.isCaughtUp, j.nextBatch.lossCount = true, update.LossCount
	}
	return j.nextBatch
}

func (j *Journal) commitNextBatch() error {
	j.writeMutex.Lock()
	defer j.unlockWrites()
	j.mutex.Lock()
	next := j.nextBatch
	j.nextBatch = nil
	j.mutex.Unlock()
	return j.commitUpdate(Update{next.contents.Placement, next.contents.Log.Entries, next.isCaughtUp, next.lossCount})
}

// commitUpdate persists the part of update that the journal lacks. The caller holds writeMutex.
func (j *Journal) commitUpdate(update Update) error {
	update = j.contents.selectChanges(update)
	if slices.ContainsFunc(update.Tombstones, j.contents.Log.archive.mayContain) {
		if err := j.loadArchive(); err != nil {
			return err
		}
		update = j.contents.selectChanges(update)
	}
	// The condition is in the header, so only a rewrite changes it.
	canAppend := j.isDurable && !update.IsCaughtUp && j.contents.Condition != Dropped
	if canAppend && (update.IsEmpty() || j.finishWrite(update, j.appendToFile(update)) == nil) {
		return nil
	}
	return j.rewriteFile(update)
}

func (j *Journal) appendToFile(update Update) error {
	err := j.file.appendUpdate(update)
	if err == nil && len(update.Tombstones) > 0 {
		j.requireSizeSync()
	}
	return err
}

// rewriteFile replaces the file with contents and update. The caller holds writeMutex.
func (j *Journal) rewriteFile(update Update) error {
	if err := j.loadArchive(); err != nil {
		return j.finishWrite(update, err)
	}
	updated := Contents{State: j.contents.State}
	updated.Log.clipSlices()
	updated.Apply(update)
	return j.finishWrite(update, j.file.replaceContents(j.contents.State, updated.State))
}

func (j *Journal) finishWrite(update Update, err error) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	// A full disk loses no earlier record, and must not fail the orders that would free space.
	j.isDurable = err == nil || j.isDurable && errcode.Classify(err) == errcode.OutOfSpace && j.file.layout != fileLayout{}
	if err != nil {
		return fmt.Errorf("write the journal of volume %s: %w", j.file.volume, err)
	}
	j.contents.Apply(update)
	if j.contents.Condition != Damaged {
		j.lostKeys = nil
	}
	j.publishFile()
	return nil
}

// publishFile copies what is read during a write. The caller holds both mutexes, or has not yet shared j.
func (j *Journal) publishFile() {
	j.revision, j.directory, j.summarizedCount = j.file.revision, j.file.directory, j.file.layout.summarizedCount
	if j.contents.Placement != nil {
		j.store.observeIncarnation(j.contents.Placement.Epoch.Incarnation)
	}
}

// Verify reads the file back, and rewrites it from memory if it differs.
func (j *Journal) Verify() (wasCorrupt bool, err error) {
	j.writeMutex.Lock()
	defer j.unlockWrites()
	if j.contents.Placement == nil {
		return false, nil
	}
	if j.isDurable {
		if err := j.file.verifyState(j.contents.State); err == nil || errors.Is(err, fileheader.ErrUnsupportedVersion) {
			return false, err
		}
	}
	return true, j.restoreFile()
}

// restoreFile replaces a file that is known to be lost or damaged. The caller holds writeMutex.
func (j *Journal) restoreFile() error {
	j.mutex.Lock()
	j.isDurable = false
	j.mutex.Unlock()
	return j.rewriteFile(Update{})
}

// Drop discards the tombstones. It is errcode.Conflict if owner is a member of the journal's placement.
func (j *Journal) Drop(owner clustermap.ServerID) error {
	j.writeMutex.Lock()
	defer j.unlockWrites()
	if j.contents.Placement == nil || j.contents.Condition == Dropped {
		return nil
	}
	dropped, err := j.contents.PlanDrop(owner)
	if err != nil {
		return err
	}
	err = j.file.replaceContents(j.contents.State, dropped)
	if err == nil {
		j.mutex.Lock()
		j.contents = Contents{State: dropped}
		j.dropCount++
		j.mutex.Unlock()
	}
	return j.finishWrite(Update{}, err)
}

// CountDrops returns the number of drops and losses since the start. Between two equal results, no tombstone has disappeared.
func (j *Journal) CountDrops() int {
	j.mutex.RLock()
	defer j.mutex.RUnlock()
	return j.dropCount
}

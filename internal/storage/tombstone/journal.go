package tombstone

import (
	"errors"
	"fmt"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/fileheader"
)

// Journal is the durable journal of one volume. It is safe for concurrent use.
type Journal struct {
	// writeMutex guards file and serializes the changes of contents. It is taken before mutex.
	writeMutex sync.Mutex
	file       journalFile

	// mutex is never held during I/O.
	mutex sync.RWMutex
	// contents changes only after the change is durable, so it can replace a lost or damaged file.
	contents Contents
	// isDurable is set while the file is known to hold all of contents.
	isDurable bool
	// revision and directory are copies of those of file, which can be read during a write.
	revision  uint64
	directory *datadir.Directory
	// dropCount is the number of times that this process has discarded the tombstones.
	dropCount int
	// nextBatch collects the updates that arrive during a write.
	nextBatch *batch
	// sizeSync is nil until the journal has a tombstone. A writer holds writeMutex too.
	sizeSync *sizeSync
}

// batch is the union of the updates that share one sync.
type batch struct {
	contents   Contents
	isCaughtUp bool
	commitOnce sync.Once
	err        error
}

// GetState returns what the journal has persisted.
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

// Find returns the tombstone with the key and cookie of id.
func (j *Journal) Find(id photoid.ID) (tombstone Tombstone, found bool) {
	j.mutex.RLock()
	defer j.mutex.RUnlock()
	return j.contents.Find(id)
}

// TakeSnapshot returns Contents.IsGarbage of the current tombstones, and their log. Later updates and drops affect
// neither. It copies no tombstone.
func (j *Journal) TakeSnapshot() (isGarbage func(photoid.ID) bool, log Log) {
	j.mutex.RLock()
	defer j.mutex.RUnlock()
	snapshot := j.contents
	return func(id photoid.ID) bool {
		j.mutex.RLock()
		defer j.mutex.RUnlock()
		return snapshot.IsGarbage(id)
	}, snapshot.Log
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
		defer j.writeMutex.Unlock()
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
	j.nextBatch.isCaughtUp = j.nextBatch.isCaughtUp || update.IsCaughtUp
	return j.nextBatch
}

func (j *Journal) commitNextBatch() error {
	j.writeMutex.Lock()
	defer j.writeMutex.Unlock()
	j.mutex.Lock()
	next := j.nextBatch
	j.nextBatch = nil
	j.mutex.Unlock()
	return j.commitUpdate(Update{next.contents.Placement, next.contents.Log.Entries, next.isCaughtUp})
}

// commitUpdate persists the part of update that the journal lacks. The caller holds writeMutex.
func (j *Journal) commitUpdate(update Update) error {
	update = j.contents.selectChanges(update)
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
	j.revision, j.directory = j.file.revision, j.file.directory
	return nil
}

// Verify reads the file back, and rewrites it from memory if it differs.
func (j *Journal) Verify() (wasCorrupt bool, err error) {
	j.writeMutex.Lock()
	defer j.writeMutex.Unlock()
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
	defer j.writeMutex.Unlock()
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

// CountDrops returns the number of drops since the start. Between two equal results, no tombstone has disappeared.
func (j *Journal) CountDrops() int {
	j.mutex.RLock()
	defer j.mutex.RUnlock()
	return j.dropCount
}

package journalsync

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
)

const (
	// pollWriteTimeout is the longest time that a poll or its answer waits for journal writes, because it
	// also carries the grants of volumes that need none.
	pollWriteTimeout = 25 * time.Millisecond
	// maxWritesPerVolume limits the writes that polls leave waiting for one journal on a stalled disk.
	maxWritesPerVolume = 8 * clustermap.ShardCount
	// writeStallTimeout is the time without a finished write after which a volume's pending writes are stalled.
	writeStallTimeout = 250 * time.Millisecond
)

// pendingWrites describes the unfinished journal writes of polls for one volume.
type pendingWrites struct {
	count int
	// progressTime is the start of the first write or the end of the latest.
	progressTime time.Time
}

// journalWrite persists what a poll or its response carries for one volume.
type journalWrite struct {
	volume  clustermap.VolumeID
	persist func() error
}

// runWrites waits up to pollWriteTimeout for writes, which then continue in the background. It skips
// those beyond maxWritesPerVolume, which a later poll repeats.
func (t *Table) runWrites(writes []journalWrite) {
	if len(writes) == 0 {
		return
	}
	done := make(chan struct{})
	t.mutex.Lock()
	t.startTask(func() {
		defer close(done)
		if err := parallel.RunAll(writes, len(writes), t.runWrite); err != nil {
			t.syncErrorLog.Do(func() { t.node.Logger.Error("cannot persist the changes of a peer", "error", err) })
		}
	})
	t.mutex.Unlock()
	select {
	case <-done:
	case <-time.After(pollWriteTimeout):
	}
}

func (t *Table) runWrite(write journalWrite) error {
	if !t.startWrite(write.volume) {
		return nil
	}
	err := write.persist()
	t.finishWrite(write.volume, err)
	return err
}

func (t *Table) startWrite(volume clustermap.VolumeID) (isAdmitted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pending := t.pendingWrites[volume]
	if pending == nil {
		pending = &pendingWrites{progressTime: time.Now()}
		t.pendingWrites[volume] = pending
	}
	if pending.count == maxWritesPerVolume {
		return false
	}
	pending.count++
	return true
}

func (t *Table) finishWrite(volume clustermap.VolumeID, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		t.writeFailureTimes[volume] = time.Now()
	}
	pending := t.pendingWrites[volume]
	pending.count, pending.progressTime = pending.count-1, time.Now()
	if pending.count == 0 {
		delete(t.pendingWrites, volume)
	}
}

func (t *Table) hasFailedWriteSince(volume clustermap.VolumeID, startTime time.Time) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return !t.writeFailureTimes[volume].Before(startTime)
}

func (t *Table) hasStalledWrites(volume clustermap.VolumeID) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	pending := t.pendingWrites[volume]
	return pending != nil && time.Since(pending.progressTime) >= writeStallTimeout
}

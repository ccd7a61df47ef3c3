package membership

import (
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	// pollWriteTimeout is the longest time that a poll or its answer waits for journal writes, because it
	// also renews the leases of volumes that need none.
	pollWriteTimeout = 25 * time.Millisecond
	// maxWritesPerVolume limits the writes that polls leave waiting for one journal on a stalled disk.
	maxWritesPerVolume = 8 * clustermap.ShardCount
)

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
		var running errgroup.Group
		for _, write := range writes {
			running.Go(func() error { return t.runWrite(write) })
		}
		if err := running.Wait(); err != nil {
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
	defer t.addPendingWrites(write.volume, -1)
	if t.addPendingWrites(write.volume, 1) > maxWritesPerVolume {
		return nil
	}
	return write.persist()
}

func (t *Table) addPendingWrites(volume clustermap.VolumeID, increment int) (pendingCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pendingWriteCounts[volume] += increment
	if t.pendingWriteCounts[volume] == 0 {
		delete(t.pendingWriteCounts, volume)
	}
	return t.pendingWriteCounts[volume]
}

package journalsync

import (
	"context"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	// placementSlotsPerDirectory limits the concurrent writes of placements that no peer's read waits for. A disk
	// serves syncs in arrival order, so the others wait here, where an awaited one can pass them.
	placementSlotsPerDirectory = 2
	// placementSlotTimeout frees the slot of a write to a hung disk.
	placementSlotTimeout = 10 * time.Second
)

// placementWrite is the slot that the concurrent writers of one volume's placement share.
type placementWrite struct {
	// acquireSlot waits for the slot or for skipQueue. Both it and its result may be called repeatedly.
	acquireSlot func() (release func())
	skipQueue   context.CancelFunc
}

// admitPlacement waits until placement may be written. That of a new volume does not wait, because uploads wait for it.
func (t *Table) admitPlacement(placement *clustermap.Placement) (release func()) {
	t.mutex.Lock()
	if stored := t.member.GetStatus(placement.Volume).Placement; placement.IsInitial() || stored != nil && !placement.Epoch.IsAfter(stored.Epoch) {
		t.mutex.Unlock()
		return func() {}
	}
	write := t.placementWrites[placement.Volume]
	if write == nil {
		write = t.newPlacementWrite(placement.Volume)
		t.placementWrites[placement.Volume] = write
	}
	t.mutex.Unlock()
	return write.acquireSlot()
}

func (t *Table) newPlacementWrite(volume clustermap.VolumeID) *placementWrite {
	ctx, cancel := context.WithCancel(t.lifetime)
	acquireSlot := func() func() {
		releaseSlot := func() {}
		if t.placementSlots.Acquire(ctx, 1) == nil {
			releaseSlot = sync.OnceFunc(func() { t.placementSlots.Release(1) })
		}
		timeout := time.AfterFunc(placementSlotTimeout, releaseSlot)
		return sync.OnceFunc(func() {
			cancel()
			timeout.Stop()
			releaseSlot()
			t.mutex.Lock()
			defer t.mutex.Unlock()
			delete(t.placementWrites, volume)
		})
	}
	return &placementWrite{acquireSlot: sync.OnceValue(acquireSlot), skipQueue: cancel}
}

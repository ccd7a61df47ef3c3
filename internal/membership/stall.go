package membership

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/datadir"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/tombstone"
)

// persistUnlessStalled is persistReceived for one volume of a poll. The poll also renews the leases of
// volumes in other directories, so it waits only datadir.StallTimeout. The write then continues, and the
// polls start no other for the volume until it ends. With one directory there is no lease to protect.
func (t *Table) persistUnlessStalled(volume clustermap.VolumeID, route *clustermap.Route, tombstones []tombstone.Tombstone) error {
	if len(t.node.Directories.List()) <= 1 {
		return t.persistReceived(volume, route, tombstones)
	}
	result := t.startWrite(volume, func() error { return t.persistReceived(volume, route, tombstones) })
	if result != nil {
		select {
		case err := <-result:
			return err
		case <-time.After(datadir.StallTimeout):
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if len(result) > 0 {
			return <-result
		}
		t.stalledWrites[volume] = result
	}
	return errcode.Unavailable.Errorf("a write to the journal of volume %s has been running for %s", volume, datadir.StallTimeout)
}

// startWrite returns the channel of the result of write, or nil if the volume has a stalled write.
func (t *Table) startWrite(volume clustermap.VolumeID, write func() error) chan error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.stalledWrites[volume] != nil {
		return nil
	}
	result := make(chan error, 1)
	t.startTask(func() {
		result <- write()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.stalledWrites[volume] == result {
			delete(t.stalledWrites, volume)
		}
	})
	return result
}

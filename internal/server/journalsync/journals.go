package journalsync

import (
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// The delay between the attempts of markIntact doubles, because each rewrites the journal.
const (
	minMarkRetryDelay = 250 * time.Millisecond
	maxMarkRetryDelay = 30 * time.Second
)

// ApplyRoute merges a committed route into the map. It persists the placement if that is newer than
// the journal's, and the server is a member or a replica, or has a journal.
func (t *Table) ApplyRoute(route *clustermap.Route) error {
	if err := validateRoute(route); err != nil {
		return err
	}
	return t.persistReceived(route.Placement.Volume, route, nil)
}

func validateRoute(route *clustermap.Route) error {
	if route == nil || route.Placement == nil {
		return errcode.InvalidArgument.Errorf("route has no placement")
	}
	if p := route.Placement; p.Volume == 0 || p.Epoch == (clustermap.Epoch{}) || p.MoveSlot >= clustermap.ShardCount {
		return errcode.InvalidArgument.Errorf("invalid placement: volume %s, epoch %s, move slot %d", p.Volume, p.Epoch, p.MoveSlot)
	}
	return nil
}

// mergeRoute validates a received route of volume, and merges it into the map.
func (t *Table) mergeRoute(volume clustermap.VolumeID, route *clustermap.Route) error {
	if err := validateRoute(route); err != nil {
		return err
	}
	if route.Placement.Volume != volume {
		return errcode.InvalidArgument.Errorf("route is for volume %s, expected %s", route.Placement.Volume, volume)
	}
	t.node.Map.MergeRoute(route)
	return nil
}

// persistReceived persists the route, which may be nil, and the tombstones of a message.
func (t *Table) persistReceived(volume clustermap.VolumeID, route *clustermap.Route, tombstones []tombstone.Tombstone) error {
	var placement *clustermap.Placement
	if route != nil {
		if err := t.mergeRoute(volume, route); err != nil {
			return err
		}
		placement = route.Placement
	}
	t.mutex.RLock()
	update := t.member.PlanUpdate(volume, placement, tombstones)
	t.mutex.RUnlock()
	if update.IsEmpty() {
		return nil
	}
	if placement != nil && placement.IsInitial() && t.GetPlacement(volume) == nil {
		t.applyEvent(func() { t.member.ObserveCreation(t.getJournalState(volume), placement, t.readClock()) })
	}
	if len(update.Tombstones) == 0 {
		defer t.admitPlacement(update.Placement)()
	}
	return t.appendUpdate(volume, update)
}

func (t *Table) appendUpdate(volume clustermap.VolumeID, update tombstone.Update) error {
	journal := t.journals.GetOrCreate(volume, tombstone.Intact)
	if err := journal.Append(update); err != nil {
		t.metrics.journalErrors.Inc()
		return err
	}
	t.observeJournal(journal)
	// A grant does not wait for the record. A delete does, in recordJournal.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTask(func() { t.journals.RecordJournals(journal) })
	return nil
}

// recordJournal precedes the confirmation of a delete, so that a member that loses the tombstone knows it.
func (t *Table) recordJournal(volume clustermap.VolumeID) {
	if journal := t.journals.Get(volume); journal != nil {
		t.journals.RecordJournals(journal)
	}
}

// observeJournal reads the state with mutex held, so that member sees the states in order.
func (t *Table) observeJournal(journal *tombstone.Journal) {
	t.applyEvent(func() { t.member.ObserveJournal(journal.GetState(), t.readClock()) })
}

// markIntact repeats a failed write while the server remains caught up. A member that joins again must catch up first.
func (t *Table) markIntact(volume clustermap.VolumeID, lossCount int) {
	for delay := minMarkRetryDelay; ; delay = min(2*delay, maxMarkRetryDelay) {
		err := t.appendUpdate(volume, tombstone.Update{IsCaughtUp: true, LossCount: lossCount})
		if err == nil {
			return
		}
		if delay == minMarkRetryDelay {
			t.node.Logger.Warn("journal has caught up but stays marked as damaged until a write succeeds", "error", err)
		}
		if !wait.Sleep(t.lifetime, delay) || !t.IsCaughtUp(volume) {
			return
		}
	}
}

// ExpectJournals names the volumes of which the server has other files. A missing journal of one of
// them counts as damaged rather than new. It must be called before the server answers requests.
func (t *Table) ExpectJournals(volumes []clustermap.VolumeID) {
	for _, volume := range volumes {
		t.journals.GetOrCreate(volume, tombstone.Damaged)
	}
}

// IsDeleted reports whether the journal has a tombstone for id. It reads the disk only if an archived tombstone has
// the key of id. Like those of SnapshotTombstones and LoadJournalState, its errors are errcode.NotSynced.
func (t *Table) IsDeleted(id photoid.ID) (bool, error) {
	_, found, err := t.findTombstone(id)
	return found, err
}

func (t *Table) findTombstone(id photoid.ID) (entry tombstone.Tombstone, found bool, err error) {
	if journal := t.journals.Get(id.Volume); journal != nil {
		return journal.Find(id)
	}
	return entry, false, nil
}

func (t *Table) hasMark(id photoid.ID) bool {
	journal := t.journals.Get(id.Volume)
	return journal != nil && journal.HasMark(id)
}

// GetJournalSummary describes what the journal has persisted. It is zero if the server has none.
func (t *Table) GetJournalSummary(volume clustermap.VolumeID) tombstone.Summary {
	return t.getJournalState(volume).Summarize()
}

// getJournalState returns a log that may have archived entries.
func (t *Table) getJournalState(volume clustermap.VolumeID) (state tombstone.State) {
	if journal := t.journals.Get(volume); journal != nil {
		state = journal.GetState()
	}
	return state
}

// SnapshotTombstones returns a test for the current tombstones and cancellations, which later deletes do
// not affect, and their log.
func (t *Table) SnapshotTombstones(volume clustermap.VolumeID) (isDeleted func(photoid.ID) bool, log tombstone.Log, err error) {
	if journal := t.journals.Get(volume); journal != nil {
		return journal.TakeSnapshot()
	}
	return new(tombstone.Contents).IsGarbage, tombstone.Log{}, nil
}

// VerifyJournal reads the journal back, and rewrites it from memory if it is damaged or missing.
func (t *Table) VerifyJournal(volume clustermap.VolumeID) (wasCorrupt bool, err error) {
	if journal := t.journals.Get(volume); journal != nil {
		defer t.journals.RecordJournals(journal)
		return journal.Verify()
	}
	return false, nil
}

// CountJournalDrops changes whenever tombstones of volume are discarded or lost.
func (t *Table) CountJournalDrops(volume clustermap.VolumeID) int {
	if journal := t.journals.Get(volume); journal != nil {
		return journal.CountDrops()
	}
	return 0
}

// DropJournal discards the tombstones of a former member. It is errcode.Conflict for a member.
func (t *Table) DropJournal(volume clustermap.VolumeID) error {
	journal := t.journals.Get(volume)
	if journal == nil {
		return nil
	}
	defer t.observeJournal(journal)
	return journal.Drop(t.node.ID)
}

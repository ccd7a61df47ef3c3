package journalsync

import (
	"context"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// syncWaitTimeout leaves a reader time to reconstruct the photo itself within the 2-second bound.
	syncWaitTimeout = 750 * time.Millisecond
	// stallCheckInterval is the time for which a sync may succeed without the writes that a slow disk delays, or that fail.
	stallCheckInterval = 50 * time.Millisecond
	// maxTimerDelay exceeds the resolution of the runtime's timers, so a later timer shows a stall of the process.
	maxTimerDelay      = 1500 * time.Microsecond
	replyYieldDuration = 200 * time.Microsecond
)

// readWaiter is a goroutine in waitForSync.
type readWaiter struct {
	volume clustermap.VolumeID
	wakeup wait.Signal
}

// StartReadBarrier sends the polls of a read that has arrived, and does not block. The result may be abandoned.
func (t *Table) StartReadBarrier(volume clustermap.VolumeID) readbarrier.Read {
	return t.startSync(volume, readbarrier.ReadQuorum, true)
}

func (t *Table) startSync(volume clustermap.VolumeID, quorum readbarrier.Quorum, isForClient bool) (read readbarrier.Read) {
	t.metrics.barrierWaits.Inc()
	t.applyEvent(func() {
		if read = t.member.StartRead(volume, quorum, t.readClock()); isForClient {
			read.RequireAttachment(t.GetPeerAttachment())
		}
	})
	return read
}

// WaitForReadBarrier returns nil once the journal is known to hold every delete that was acknowledged before read started.
// The caller checks IsDeleted afterwards. Success depends on no clock. The errors are errcode.Moved and errcode.NotSynced.
func (t *Table) WaitForReadBarrier(ctx context.Context, read readbarrier.Read) error {
	switch t.waitForSync(ctx, read) {
	case readbarrier.Allowed:
		return nil
	case readbarrier.NotMember:
		return t.newNotMemberError(read.Volume)
	default:
		t.metrics.barrierFailures.Inc()
		if t.isWithheld(read) {
			return t.newWithheldError(read.Volume)
		}
		return errcode.NotSynced.Errorf("server %s cannot sync volume %s with %d slots", t.node.ID, read.Volume, read.Quorum.CountSlots())
	}
}

// WaitForFullSync is a read barrier with readbarrier.FullQuorum.
func (t *Table) WaitForFullSync(ctx context.Context, volume clustermap.VolumeID) error {
	return t.WaitForReadBarrier(ctx, t.startSync(volume, readbarrier.FullQuorum, false))
}

// WaitForUploadBarrier is WaitForFullSync unless a quorum has lately replied. Success proves nothing about the journal.
func (t *Table) WaitForUploadBarrier(ctx context.Context, volume clustermap.VolumeID) error {
	t.mutex.RLock()
	needsSync := t.member.NeedsSyncForUpload(volume, t.readClock())
	t.mutex.RUnlock()
	if !needsSync {
		return nil
	}
	return t.WaitForFullSync(ctx, volume)
}

// ListAwaitedPeers returns the failing and the unresponsive peers that have given read no grant.
func (t *Table) ListAwaitedPeers(read readbarrier.Read) []clustermap.ServerID {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.member.ListAwaitedPeers(read)
}

func (t *Table) newNotMemberError(volume clustermap.VolumeID) error {
	return errcode.Moved.Errorf("server %s is not a member of volume %s", t.node.ID, volume)
}

// waitForSync returns readbarrier.Waiting if it times out, if too many peers are failing, or if this server's disk delays or fails
// the writes of the sync. A reader may have to pass several such members before it finds one that can sync.
func (t *Table) waitForSync(ctx context.Context, read readbarrier.Read) readbarrier.Verdict {
	waiter := readWaiter{read.Volume, wait.NewSignal()}
	verdict := t.checkRead(read, waiter)
	if verdict != readbarrier.Waiting {
		return verdict
	}
	startTime, stallChecks := time.Now(), time.NewTicker(stallCheckInterval)
	defer stallChecks.Stop()
	for verdict == readbarrier.Waiting {
		select {
		case <-waiter.wakeup:
			verdict = t.checkRead(read, waiter)
		case <-ctx.Done():
			return t.abandonRead(read, waiter)
		case <-stallChecks.C:
			if time.Since(startTime) >= syncWaitTimeout || t.hasStalledWrites(read.Volume) || t.hasFailedWriteSince(read.Volume, startTime) || t.isQuorumFailing(read) {
				return t.abandonRead(read, waiter)
			}
		}
	}
	return verdict
}

func (t *Table) isQuorumFailing(read readbarrier.Read) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.member.IsQuorumFailing(read, t.readClock())
}

// checkRead returns the verdict on read. For readbarrier.Waiting, waiter is notified once when that may have changed.
func (t *Table) checkRead(read readbarrier.Read, waiter readWaiter) readbarrier.Verdict {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	verdict := t.member.CheckRead(read)
	if verdict == readbarrier.Waiting {
		t.readWaiters = append(t.readWaiters, waiter)
	}
	return verdict
}

// abandonRead returns the last verdict on read.
func (t *Table) abandonRead(read readbarrier.Read, waiter readWaiter) readbarrier.Verdict {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.readWaiters = slices.DeleteFunc(t.readWaiters, func(other readWaiter) bool { return other == waiter })
	return t.member.CheckRead(read)
}

// wakeReads is called with mutex held.
func (t *Table) wakeReads(volumes []clustermap.VolumeID) {
	if len(volumes) == 0 {
		return
	}
	t.readWaiters = slices.DeleteFunc(t.readWaiters, func(waiter readWaiter) bool {
		isWoken := slices.Contains(volumes, waiter.volume)
		if isWoken {
			waiter.wakeup.Notify()
		}
		return isWoken
	})
}

// scheduleSyncs sets the one timer of all syncs. The caller holds mutex.
func (t *Table) scheduleSyncs() {
	wakeTime := t.member.GetWakeTime()
	switch wakeTime {
	case t.syncWakeTime:
		return
	case readbarrier.Never:
		t.syncTimer.Stop()
	default:
		t.syncTimer.Reset(wakeTime - t.readClock())
	}
	t.syncWakeTime, t.hasYieldedToReplies = wakeTime, false
}

// advanceSyncs yields once if the process has stalled, because the runtime runs its timers before it reads its sockets.
func (t *Table) advanceSyncs() {
	t.applyEvent(func() {
		if t.hasYieldedToReplies = !t.hasYieldedToReplies && t.readClock()-t.syncWakeTime > maxTimerDelay; t.hasYieldedToReplies {
			t.syncTimer.Reset(replyYieldDuration)
			return
		}
		t.syncWakeTime = readbarrier.Never
		t.member.AdvanceSyncs(t.readClock())
	})
}

package journalsync

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
)

const (
	// syncWaitTimeout leaves a reader time to reconstruct the photo itself within the 2-second bound.
	syncWaitTimeout = 750 * time.Millisecond
	// stallCheckInterval is the time for which a sync may succeed without the writes that a slow disk delays, or that fail.
	stallCheckInterval = 50 * time.Millisecond
)

// WaitForBarrier returns nil once the journal is known to hold every delete that was acknowledged
// before the read started. The caller checks IsDeleted afterwards. It always waits for a sync, and so
// depends on no clock. The errors are errcode.Moved and errcode.NotSynced.
func (t *Table) WaitForBarrier(ctx context.Context, volume clustermap.VolumeID) error {
	var read readbarrier.Read
	var verdict readbarrier.Verdict
	t.applyEvent(func() { read, verdict = t.member.StartRead(volume, t.readClock()) })
	if verdict == readbarrier.Waiting {
		t.metrics.barrierWaits.Inc()
		verdict = t.waitForSync(ctx, volume, read)
	}
	switch verdict {
	case readbarrier.Allowed:
		return nil
	case readbarrier.NotMember:
		return t.newNotMemberError(volume)
	default:
		t.metrics.barrierFailures.Inc()
		return errcode.NotSynced.Errorf("server %s cannot sync volume %s with %d slots", t.node.ID, volume, clustermap.QuorumSize)
	}
}

// WaitForUploadBarrier is WaitForBarrier unless a lease is current by this server's clock, which may have been stopped.
// Success is therefore no proof that the journal holds every acknowledged delete.
func (t *Table) WaitForUploadBarrier(ctx context.Context, volume clustermap.VolumeID) error {
	t.mutex.RLock()
	hasLease := t.member.HasWarmLease(volume, t.readClock())
	t.mutex.RUnlock()
	if !hasLease {
		t.applyEvent(func() { hasLease = t.member.ReuseLease(volume, t.readClock()) })
	}
	if hasLease {
		return nil
	}
	return t.WaitForBarrier(ctx, volume)
}

func (t *Table) newNotMemberError(volume clustermap.VolumeID) error {
	return errcode.Moved.Errorf("server %s is not a member of volume %s", t.node.ID, volume)
}

// waitForSync returns readbarrier.Waiting if it times out, if too many peers are failing, or if this server's disk delays or fails
// the writes of the sync. A reader may have to pass several such members before it finds one with a lease.
func (t *Table) waitForSync(ctx context.Context, volume clustermap.VolumeID, read readbarrier.Read) readbarrier.Verdict {
	ctx, cancel := context.WithTimeout(ctx, syncWaitTimeout)
	defer cancel()
	widenTimer := time.AfterFunc(readbarrier.WidenDelay, func() { t.applyEvent(func() { t.member.WidenSync(read) }) })
	defer widenTimer.Stop()
	startTime, stallChecks := time.Now(), time.Tick(stallCheckInterval)
	for {
		verdict, wakeup := t.checkRead(volume, read)
		if verdict != readbarrier.Waiting || ctx.Err() != nil {
			return verdict
		}
		select {
		case <-wakeup:
		case <-ctx.Done():
		case <-stallChecks:
			if t.hasStalledWrites(volume) || t.hasFailedWriteSince(volume, startTime) || t.isQuorumFailing(read) {
				cancel()
			}
		}
	}
}

func (t *Table) isQuorumFailing(read readbarrier.Read) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.member.IsQuorumFailing(read, t.readClock())
}

// checkRead returns the verdict on read and, for readbarrier.Waiting, a channel that is closed when it may have changed.
func (t *Table) checkRead(volume clustermap.VolumeID, read readbarrier.Read) (readbarrier.Verdict, <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	verdict := t.member.CheckRead(read)
	if verdict == readbarrier.Waiting && t.readWakeups[volume] == nil {
		t.readWakeups[volume] = make(chan struct{})
	}
	return verdict, t.readWakeups[volume]
}

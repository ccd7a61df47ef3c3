package journalsync

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// maxReplyAge is the time for which the reply to a poll shows a coordinator that the peer is reachable.
const maxReplyAge = 250 * time.Millisecond

var errClosed = errcode.Unavailable.Errorf("server is shutting down")

// deleteCoordinator runs the readbarrier.DeleteQueue of a server on one goroutine.
type deleteCoordinator struct {
	added   wait.Signal
	replies chan []roundReply

	// mutex guards the fields below, and is never held during I/O.
	mutex          sync.Mutex
	queue          readbarrier.DeleteQueue
	batches        map[*readbarrier.Batch]*pendingBatch
	silenceReports silenceReports
	// errorReplyTimes holds the time at which each server last replied to a round with an error.
	errorReplyTimes map[clustermap.ServerID]readbarrier.Instant
}

// pendingBatch is shared by the deletes of a batch and their retries.
type pendingBatch struct {
	// done is closed once the batch has its outcome.
	done chan struct{}
	// err and placement, that of the last round, are set before.
	err       error
	placement *clustermap.Placement

	// Only runDeletes uses the fields below.
	encodedTombstones []byte
	members           map[clustermap.ServerID]*memberCalls
	lastFailure       string
}

func newDeleteCoordinator() *deleteCoordinator {
	return &deleteCoordinator{
		added: wait.NewSignal(), replies: make(chan []roundReply), batches: map[*readbarrier.Batch]*pendingBatch{},
		silenceReports: silenceReports{}, errorReplyTimes: map[clustermap.ServerID]readbarrier.Instant{},
	}
}

// Delete returns nil once no read can return any of targets, which are photos of volume. The caller has checked
// whether each exists. A local tombstone overrides its RecordSize and IsAbsent. The deletes continue after
// ctx ends, so that a retry can join them.
func (t *Table) Delete(ctx context.Context, volume clustermap.VolumeID, targets ...readbarrier.DeleteTarget) error {
	batches, err := t.waitForDeletes(ctx, volume, targets)
	if err != nil {
		return err
	}
	return t.confirmAtPeerSite(ctx, batches, targets)
}

// CheckQuorumIsReachable fails like WaitForFullSync, long before readbarrier.QuorumTimeout, which leaves the caller of a delete
// time for other coordinators. The replies to a sync suffice without their grants, because a coordinator needs no working disk.
func (t *Table) CheckQuorumIsReachable(ctx context.Context, volume clustermap.VolumeID) error {
	startTime := t.readClock() - maxReplyAge
	hasQuorumReplied := func() bool {
		t.mutex.RLock()
		defer t.mutex.RUnlock()
		return t.member.HasQuorumReplied(volume, startTime)
	}
	if hasQuorumReplied() {
		return nil
	}
	if err := t.WaitForFullSync(ctx, volume); err != nil && !hasQuorumReplied() {
		return err
	}
	return nil
}

// waitForDeletes starts or joins the deletes of targets, and returns their batches once all are confirmed. If it has
// joined a batch that times out, it repeats the deletes for the rest of its own readbarrier.QuorumTimeout.
func (t *Table) waitForDeletes(ctx context.Context, volume clustermap.VolumeID, targets []readbarrier.DeleteTarget) (map[*pendingBatch]bool, error) {
	deadline := time.Now().Add(readbarrier.QuorumTimeout)
	var timeoutErr error
	for timeoutErr == nil || time.Now().Before(deadline) {
		batches, err := t.startOrJoinDeletes(volume, targets)
		if err != nil {
			return nil, err
		}
		batchErr, err := t.waitForBatches(ctx, volume, batches)
		switch {
		case err != nil:
			return nil, cmp.Or(timeoutErr, err)
		case batchErr == nil:
			return batches, nil
		case timeoutErr == nil:
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, deadline)
			defer cancel()
		}
		timeoutErr = batchErr
	}
	return nil, timeoutErr
}

// waitForBatches returns the error of a batch that has timed out, or else the error that has ended the wait.
func (t *Table) waitForBatches(ctx context.Context, volume clustermap.VolumeID, batches map[*pendingBatch]bool) (timeoutErr, err error) {
	for pending := range batches {
		select {
		case <-pending.done:
			if pending.err != nil {
				return pending.err, nil
			}
		case <-ctx.Done():
			return nil, errcode.Unavailable.Errorf("delete in volume %s is still in progress: %v", volume, ctx.Err())
		case <-t.lifetime.Done():
			return nil, errClosed
		}
	}
	return nil, nil
}

// StartDelete makes one attempt, in the background, to delete a needle whose ID no caller has received.
func (t *Table) StartDelete(id photoid.ID, recordSize uint32) {
	_, _ = t.startOrJoinDeletes(id.Volume, []readbarrier.DeleteTarget{{ID: id, RecordSize: recordSize}}) // No acknowledgement depends on the result.
}

func (t *Table) startOrJoinDeletes(volume clustermap.VolumeID, targets []readbarrier.DeleteTarget) (map[*pendingBatch]bool, error) {
	placement := t.GetPlacement(volume)
	if placement == nil || !placement.HasMember(t.node.ID) {
		return nil, t.newNotMemberError(volume)
	}
	if placement.NeedsTombstones {
		return nil, errcode.Unavailable.Errorf("volume %s takes no delete until its new members have the tombstones of the old ones", volume)
	}
	targets = slices.Clone(targets)
	for index := range targets {
		existing, found, err := t.findTombstone(targets[index].ID)
		if err != nil {
			return nil, err
		}
		if found {
			targets[index].RecordSize, targets[index].IsAbsent = existing.RecordSize, existing.IsAbsent()
		}
	}
	d := t.deletes
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if count := d.queue.CountDeletes(); count >= protocol.MaxPendingDeleteCount {
		return nil, errcode.Overloaded.Errorf("server %s has %d deletes in progress", t.node.ID, count)
	}
	joined := map[*pendingBatch]bool{}
	for _, target := range targets {
		joined[d.addDelete(placement, target)] = true
	}
	return joined, nil
}

// addDelete is called with mutex held.
func (d *deleteCoordinator) addDelete(placement *clustermap.Placement, target readbarrier.DeleteTarget) *pendingBatch {
	batch := d.queue.AddDelete(placement, target)
	if d.batches[batch] == nil {
		d.batches[batch] = &pendingBatch{
			done:    make(chan struct{}),
			members: map[clustermap.ServerID]*memberCalls{}, lastFailure: "members are unresponsive or catching up",
		}
		d.added.Notify()
	}
	return d.batches[batch]
}

// runDeletes returns when the table is closed.
func (t *Table) runDeletes() {
	timer := time.NewTimer(readbarrier.Never)
	defer timer.Stop()
	for {
		var replies []roundReply
		select {
		case replies = <-t.deletes.replies:
		case <-t.deletes.added:
		case <-timer.C:
		case <-t.lifetime.Done():
			return
		}
		timer.Reset(t.advanceDeletes(replies) - t.readClock())
	}
}

// advanceDeletes records replies, starts the calls that are due, and returns its next wake time.
func (t *Table) advanceDeletes(replies []roundReply) readbarrier.Instant {
	d := t.deletes
	d.mutex.Lock()
	defer d.mutex.Unlock()
	changed := map[*pendingBatch]bool{}
	for _, reply := range replies {
		d.silenceReports.recordReply(reply, t.readClock())
		if reply.err != nil && reply.response != nil {
			d.errorReplyTimes[reply.server] = t.readClock()
		}
		if reply.hasWorkingDirectory {
			d.queue.RecordWorkingDirectory(reply.server)
		}
		if len(reply.stalledVolumes) > 0 {
			reply.rounds[0].HandleDirectoryStall(reply.server, reply.stalledVolumes, t.readClock())
		}
		// A confirmation ends a stall even if its batch has finished without it.
		if reply.err == nil {
			for _, round := range reply.rounds {
				round.HandleReply(reply.server, reply.response)
			}
		}
		if pending := d.batches[reply.rounds[0].Batch]; pending != nil {
			pending.recordReply(reply)
			changed[pending] = true
		}
	}
	step := d.queue.TakeNextStep(t.readClock())
	for _, round := range step.Rounds {
		pending := d.batches[round.Batch]
		if pending.encodedTombstones == nil {
			pending.encodedTombstones = tombstone.EncodeList(round.Batch.Tombstones)
		}
		pending.queueRound(round)
		changed[pending] = true
	}
	for _, batch := range step.Finished {
		pending := d.batches[batch]
		if batch.Outcome == readbarrier.TimedOut {
			pending.err = t.newTimeoutError(batch, pending)
		}
		t.metrics.deletes[batch.Outcome].Add(float64(len(batch.Tombstones)))
		t.metrics.deleteBatches.Inc()
		pending.placement = batch.GetPlacement()
		close(pending.done)
		delete(d.batches, batch)
		delete(changed, pending)
	}
	t.sendRounds(changed)
	return step.WakeTime
}

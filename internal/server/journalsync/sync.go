package journalsync

import (
	"context"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// addressCheckInterval is how often an unanswered poll looks for a new address of its peer.
	addressCheckInterval = 100 * time.Millisecond
	// failedWriteLifetime is the time for which replies report a failed write.
	failedWriteLifetime = 2 * time.Second
)

// wakePoller starts the goroutine of peer on first use. Each peer has its own, so an unresponsive one
// delays no other. The caller holds mutex.
func (t *Table) wakePoller(peer clustermap.ServerID) {
	if signal := t.pollers[peer]; signal != nil {
		signal.Notify()
		return
	}
	signal := wait.NewSignal()
	t.pollers[peer] = signal
	t.startTask(func() { t.runPoller(peer, signal) })
}

func (t *Table) runPoller(peer clustermap.ServerID, signal wait.Signal) {
	select {
	case <-t.started:
	case <-t.lifetime.Done():
	}
	for t.lifetime.Err() == nil {
		var poll *readbarrier.Poll
		var dueTime readbarrier.Instant
		t.applyEvent(func() { poll, dueTime = t.member.StartPoll(peer, t.readClock()) })
		if poll == nil {
			signal.Wait(t.lifetime, dueTime-t.readClock())
			continue
		}
		t.metrics.polls.Inc()
		t.metrics.tcpPolls.Inc()
		response, err := t.sendPoll(peer, poll)
		if err != nil {
			t.metrics.pollFailures.Inc()
			t.applyEvent(func() { t.member.FailPoll(poll, t.readClock()) })
			continue
		}
		t.restoreFence(response)
		t.finishPoll(poll, response)
	}
}

// sendPoll abandons the call and repeats it whenever the address of the peer changes.
func (t *Table) sendPoll(id clustermap.ServerID, poll *readbarrier.Poll) (*protocol.SyncResponse, error) {
	deadline := time.Now().Add(readbarrier.PollTimeout)
	for {
		peer := t.node.GetPeer(id)
		ctx, cancel := context.WithDeadline(t.lifetime, deadline)
		addressWatcher := time.AfterFunc(addressCheckInterval, func() {
			defer cancel()
			for ctx.Err() == nil && t.node.GetPeer(id) == peer {
				wait.Sleep(ctx, addressCheckInterval)
			}
		})
		response, err := protocol.Sync.Call(ctx, t.node.Client, peer, poll.Request)
		addressWatcher.Stop()
		cancel()
		if err == nil {
			t.recordSyncAddress(peer)
		}
		if err == nil || t.node.GetPeer(id) == peer {
			return response, err
		}
	}
}

// restoreFence persists the fence of response in the background, because a hung directory blocks that write.
func (t *Table) restoreFence(response *protocol.SyncResponse) {
	fence, ownFence := response.Fence, t.node.Directories.Fence()
	if fence <= ownFence {
		return // Almost every poll ends here, without the lock.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.member.NeedsFence(response, ownFence) || !t.member.SuspendCatchUp(fence) {
		return
	}
	t.startTask(func() {
		for t.node.Directories.RaiseFence(fence) != nil {
			if !wait.Sleep(t.lifetime, readbarrier.PollTimeout) {
				return
			}
		}
		t.applyEvent(func() { t.member.ResumeCatchUp(fence) })
	})
}

// finishPoll applies the deltas that are durable within pollWriteTimeout, and each other one when its write ends.
func (t *Table) finishPoll(poll *readbarrier.Poll, response *protocol.SyncResponse) {
	var durable []protocol.JournalDelta
	var writes []journalWrite
	isFinished := false
	for _, delta := range response.Deltas {
		if delta.Route == nil && len(delta.Tombstones) == 0 {
			durable = append(durable, delta)
			continue
		}
		writes = append(writes, t.newDeltaWrite(delta, func(persisted *protocol.JournalDelta) {
			if isFinished {
				t.member.ApplyLateDelta(poll, persisted, t.readClock())
			} else {
				durable = append(durable, *persisted)
			}
		}))
	}
	t.runWrites(writes)
	t.applyEvent(func() {
		response.Deltas, isFinished = durable, true
		t.member.FinishPoll(poll, response, t.readClock())
	})
}

// newDeltaWrite returns a write that calls onDurable with mutex held.
func (t *Table) newDeltaWrite(delta protocol.JournalDelta, onDurable func(*protocol.JournalDelta)) journalWrite {
	return journalWrite{delta.Volume, func() error {
		err := t.persistDelta(&delta)
		if err == nil {
			t.applyEvent(func() { onDurable(&delta) })
		}
		return err
	}}
}

func (t *Table) persistDelta(delta *protocol.JournalDelta) error {
	tombstones, err := tombstone.DecodeList(delta.Tombstones)
	if err != nil {
		return err
	}
	t.metrics.receivedTombstones.Add(float64(len(tombstones)))
	return t.persistReceived(delta.Volume, delta.Route, tombstones)
}

// mergeStoredRoute merges route into the map if the journal already has its epoch, and reports whether it has.
func (t *Table) mergeStoredRoute(route *clustermap.Route) (isStored bool) {
	if route.Placement == nil {
		return false
	}
	stored := t.GetPlacement(route.Placement.Volume)
	if isStored = stored != nil && stored.Epoch == route.Placement.Epoch; isStored {
		t.node.Map.MergeRoute(route)
	}
	return isStored
}

// handleSync bypasses admission, because every read depends on it.
func (t *Table) handleSync(ctx context.Context, _ *transport.Call, request *protocol.SyncRequest) (*protocol.SyncResponse, error) {
	t.node.Map.MergeServers(request.Sender)
	var writes []journalWrite
	for index := range request.Queries {
		if query := &request.Queries[index]; query.Route != nil && !t.mergeStoredRoute(query.Route) {
			writes = append(writes, journalWrite{query.Volume, func() error { return t.persistReceived(query.Volume, query.Route, nil) }})
		}
	}
	// A volume whose route was not persisted is answered under its old epoch, which is no grant. Once it
	// is, this server polls the sender, which then polls back.
	t.runWrites(writes)
	isSenderUnstored := request.ClaimsBoot && t.storeSender(ctx, request.Sender) != nil
	t.loadArchives(ctx, request)
	var response *protocol.SyncResponse
	t.applyEvent(func() { response = t.member.AnswerPoll(request, t.readClock()) })
	for index := range response.Deltas {
		// A failure after pollWriteTimeout is reported to the next poll, if that follows soon.
		if delta := &response.Deltas[index]; !delta.IsCaughtUp && t.hasFailedWriteSince(delta.Volume, time.Now().Add(-failedWriteLifetime)) {
			delta.IsCatchUpBlocked = true
		}
	}
	response.Fence, response.IsSenderUnstored = t.node.Directories.Fence(), isSenderUnstored
	return response, nil
}

// storeSender waits for at most pollWriteTimeout. A write that has started continues.
func (t *Table) storeSender(ctx context.Context, sender clustermap.Server) error {
	ctx, cancel := context.WithTimeout(ctx, pollWriteTimeout)
	defer cancel()
	return t.node.StoreBoot(ctx, sender)
}

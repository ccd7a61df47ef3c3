package readbarrier

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

// A start of n deletes delays the next by n-1 times delayPerDelete, and until its batches have their quorums,
// but by at most maxStartDelay. A lone caller thus never waits, and many callers cause few rounds.
const (
	delayPerDelete = 10 * time.Millisecond
	maxStartDelay  = 150 * time.Millisecond
)

// A batch costs each member a journal sync, whatever its size, so a window bounds the batches that await their
// quorums. It shrinks with each batch that takes longer than maxStartDelay, and grows with each other one.
const (
	minWindowSize = 4
	maxWindowSize = 32
	// windowTimeout keeps a batch that finds no quorum from blocking those of other volumes.
	windowTimeout = time.Second
	// fatalStallDuration is the stall of too many members that fails a batch, once that is QuorumTimeout old.
	fatalStallDuration = QuorumTimeout - windowTimeout
)

// DeleteTarget is a needle to delete.
type DeleteTarget struct {
	ID         photoid.ID
	RecordSize uint32
	// IsAbsent selects tombstone.NewAbsent, which ignores RecordSize.
	IsAbsent bool
	// IsUrgent starts the batch even if the window is full, because an upload waits for it.
	IsUrgent bool
}

func (t DeleteTarget) buildTombstone() tombstone.Tombstone {
	if t.IsAbsent {
		return tombstone.NewAbsent(t.ID)
	}
	return tombstone.New(t.ID, t.RecordSize)
}

// Batch holds the deletes of one volume that share their rounds.
type Batch struct {
	// Tombstones is fixed before the first round, and every round sends all of it.
	Tombstones []tombstone.Tombstone
	// Outcome is that of every delete of the batch.
	Outcome Outcome
	// StalledServers is set if the batch has timed out because of these servers. It may not have started.
	StalledServers []clustermap.ServerID

	ids       []photoid.ID
	placement *clustermap.Placement
	addTime   Instant
	isUrgent  bool
	// isBlocked is set while stalled members prevent a quorum. The batch then takes no room in the window from others.
	isBlocked bool
	// deletion is nil until the batch starts, at startTime.
	deletion  *Deletion
	startTime Instant
}

// GetPlacement returns the newest placement that the batch knows.
func (b *Batch) GetPlacement() *clustermap.Placement {
	if b.deletion != nil {
		return b.deletion.placement
	}
	return b.placement
}

// HasQuorum reports whether the tombstones are durable.
func (b *Batch) HasQuorum() bool { return b.deletion != nil && b.deletion.HasQuorum() }

// DeleteQueue coordinates all deletes of one server. The batches of all volumes start together, so that
// their rounds can share one call to each peer. A batch that waits for the window collects the further deletes of its
// volume, so a higher load makes the batches larger, and not more frequent. The zero value is empty.
type DeleteQueue struct {
	// batches holds the unfinished batches, the oldest first.
	batches        []*Batch
	batchesByID    map[photoid.ID]*Batch
	latestByVolume map[clustermap.VolumeID]*Batch
	lastStarted    []*Batch
	// window holds the started batches that await their quorums. Its size is maxWindowSize less windowReduction.
	window          []*Batch
	windowReduction int
	// unblockedCount is the number of batches in window without isBlocked.
	unblockedCount int
	stalls         stallTable
	// The next start is between these two times.
	minStartTime, maxStartTime Instant
}

// QueueStep is what the caller of DeleteQueue.TakeNextStep does next.
type QueueStep struct {
	// Rounds must be sent.
	Rounds []BatchRound
	// Finished have their outcomes, and have left the queue.
	Finished []*Batch
	// WakeTime is the time of the next TakeNextStep, unless a reply or a delete arrives first.
	WakeTime Instant
}

// BatchRound is one round of Batch.
type BatchRound struct {
	*Round
	Batch *Batch

	stalls *stallTable
}

// CountDeletes returns the number of deletes in progress.
func (q *DeleteQueue) CountDeletes() int { return len(q.batchesByID) }

// AddDelete returns the batch whose outcome answers the delete of target. A retry joins the delete in progress.
// placement is a committed one of the target's volume.
func (q *DeleteQueue) AddDelete(placement *clustermap.Placement, target DeleteTarget) *Batch {
	if batch := q.batchesByID[target.ID]; batch != nil {
		return batch
	}
	if q.batchesByID == nil {
		q.batchesByID, q.latestByVolume = map[photoid.ID]*Batch{}, map[clustermap.VolumeID]*Batch{}
	}
	batch := q.latestByVolume[placement.Volume]
	// The confirmations of a started batch say nothing of this tombstone.
	if batch == nil || batch.deletion != nil {
		batch = &Batch{addTime: Never}
		q.batches, q.latestByVolume[placement.Volume] = append(q.batches, batch), batch
	}
	batch.placement, batch.ids = placement, append(batch.ids, target.ID)
	batch.isUrgent = batch.isUrgent || target.IsUrgent
	batch.Tombstones = append(batch.Tombstones, target.buildTombstone())
	q.batchesByID[target.ID] = batch
	return batch
}

// RecordWorkingDirectory ends the stall of server, which has failed a round but may confirm those of other volumes.
func (q *DeleteQueue) RecordWorkingDirectory(server clustermap.ServerID) {
	delete(q.stalls.stalls, server)
}

// TakeNextStep returns the next step. The caller calls it after AddDelete, after HandleReply and at QueueStep.WakeTime.
func (q *DeleteQueue) TakeNextStep(now Instant) QueueStep {
	q.applyStalls(now)
	step := QueueStep{WakeTime: q.startBatches(now)}
	q.batches = slices.DeleteFunc(q.batches, func(batch *Batch) bool {
		next := batch.advance(now)
		if next.Round != nil {
			q.stalls.recordRound(next.Round)
			step.Rounds = append(step.Rounds, BatchRound{next.Round, batch, &q.stalls})
		}
		if batch.Outcome = next.Outcome; batch.Outcome == InProgress {
			step.WakeTime = min(step.WakeTime, next.WakeTime)
			return false
		}
		q.forgetBatch(batch)
		step.Finished = append(step.Finished, batch)
		return true
	})
	return step
}

// applyStalls bounds the wait of a batch without a quorum from its arrival, however long the queue is.
func (q *DeleteQueue) applyStalls(now Instant) {
	q.stalls.removeOutdated(now)
	stalled, fatallyStalled := q.stalls.listStalled(windowTimeout, now), q.stalls.listStalled(fatalStallDuration, now)
	for _, batch := range q.batches {
		batch.addTime = min(batch.addTime, now)
		placement := batch.GetPlacement()
		batch.isBlocked = !batch.HasQuorum() && preventsQuorum(q.stalls.addStalledForVolume(stalled, placement.Volume, windowTimeout, now), placement)
		if !batch.isBlocked || now < batch.addTime+QuorumTimeout {
			continue
		}
		if servers := q.stalls.addStalledForVolume(fatallyStalled, placement.Volume, fatalStallDuration, now); preventsQuorum(servers, placement) {
			batch.StalledServers = servers
		}
	}
}

func (b *Batch) advance(now Instant) Step {
	next := Step{WakeTime: Never}
	if b.StalledServers != nil {
		return Step{Outcome: TimedOut}
	} else if b.deletion != nil {
		next = b.deletion.TakeNextStep(now)
	}
	if deadline := b.addTime + QuorumTimeout; b.isBlocked && now < deadline {
		next.WakeTime = min(next.WakeTime, deadline)
	}
	return next
}

// startBatches returns the time at which the batches that still wait may start.
func (q *DeleteQueue) startBatches(now Instant) Instant {
	q.updateWindow(now)
	if startTime := q.getStartTime(); now < startTime {
		return startTime
	}
	deleteCount := 0
	q.lastStarted = nil
	for _, batch := range q.batches {
		if q.canStart(batch) {
			batch.deletion, batch.startTime, q.window = NewDeletion(batch.placement, now), now, append(q.window, batch)
			q.lastStarted, deleteCount = append(q.lastStarted, batch), deleteCount+len(batch.ids)
			if !batch.isBlocked {
				q.unblockedCount++
			}
		}
	}
	q.minStartTime, q.maxStartTime = now+min(time.Duration(deleteCount-1)*delayPerDelete, maxStartDelay), now+maxStartDelay
	return q.getStartTime()
}

func (q *DeleteQueue) canStart(batch *Batch) bool {
	windowSize := maxWindowSize - q.windowReduction
	return batch.deletion == nil && batch.StalledServers == nil &&
		(batch.isUrgent || len(q.window) < windowSize || !batch.isBlocked && q.unblockedCount < windowSize)
}

// getStartTime returns the time of the next start, unless a reply or a delete arrives first.
func (q *DeleteQueue) getStartTime() Instant {
	switch {
	case !slices.ContainsFunc(q.batches, func(batch *Batch) bool { return batch.deletion == nil && batch.StalledServers == nil }):
		return Never
	case !slices.ContainsFunc(q.batches, q.canStart):
		return q.window[0].startTime + windowTimeout
	case slices.ContainsFunc(q.lastStarted, func(batch *Batch) bool { return !batch.HasQuorum() }):
		return q.maxStartTime
	}
	return q.minStartTime
}

func (q *DeleteQueue) updateWindow(now Instant) {
	q.unblockedCount = 0
	q.window = slices.DeleteFunc(q.window, func(batch *Batch) bool {
		switch age := now - batch.startTime; {
		case !batch.HasQuorum() && age < windowTimeout:
			if !batch.isBlocked {
				q.unblockedCount++
			}
			return false
		case age > maxStartDelay:
			q.windowReduction = min(q.windowReduction+1, maxWindowSize-minWindowSize)
		default:
			q.windowReduction = max(q.windowReduction-1, 0)
		}
		return true
	})
}

func (q *DeleteQueue) forgetBatch(batch *Batch) {
	for _, id := range batch.ids {
		delete(q.batchesByID, id)
	}
	if volume := batch.placement.Volume; q.latestByVolume[volume] == batch {
		delete(q.latestByVolume, volume)
	}
}

// HandleReply records the reply of a holder of r.Placement.
func (r BatchRound) HandleReply(server clustermap.ServerID, response *protocol.TombstoneResponse) {
	if response.Epoch != (clustermap.Epoch{}) {
		r.stalls.recordConfirmation(server, r.Placement.Volume)
	}
	r.Batch.deletion.HandleReply(r.Round, server, response)
}

// HandleDirectoryStall records that server has not finished the write of r, and stores the journals of volumes in the same directory.
func (r BatchRound) HandleDirectoryStall(server clustermap.ServerID, volumes []clustermap.VolumeID, now Instant) {
	reported := directoryStall{server: server, volumes: make(map[clustermap.VolumeID]bool, len(volumes)), startTime: r.Batch.startTime, lastReportTime: now}
	for _, volume := range volumes {
		reported.volumes[volume] = true
	}
	r.stalls.recordDirectoryStall(reported, r.Placement.Volume)
}

// HasStalledDirectory reports whether server has reported a stall of the directory with the journal of r.
func (r BatchRound) HasStalledDirectory(server clustermap.ServerID) bool {
	return r.stalls.findDirectoryStall(server, r.Placement.Volume) >= 0
}

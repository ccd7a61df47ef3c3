package simulation

import (
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
)

const (
	maxFaultDuration = 12 * time.Second
	maxClockJump     = time.Minute
	// maxDestroyedCount leaves enough servers for 14 members and a move.
	maxDestroyedCount = 3
	maxIntentCount    = 6
	// permanentPhotos are never deleted, so that a loss stays visible.
	permanentPhotos photoSet = 0x1111_1111_1111_1111
)

// action is a request or a fault. The mean interval of a run lies between the two bounds.
type action struct {
	minInterval, maxInterval time.Duration
	run                      func(*swarm, *host)
}

var workloadActions = []action{
	{20 * time.Millisecond, 300 * time.Millisecond, (*swarm).readPhotos},
	{200 * time.Millisecond, time.Second, func(w *swarm, _ *host) { w.startUpload() }},
	{300 * time.Millisecond, 4 * time.Second, (*swarm).deletePhoto},
	{time.Second, 30 * time.Second, (*swarm).requestMove},
	{3 * time.Second, 30 * time.Second, func(w *swarm, _ *host) { w.requestIfIdle(lifecycle.Intent{Kind: protocol.OperationSeal}) }},
	{2 * time.Second, 30 * time.Second, (*swarm).requestCompaction},
}

// delayFaults cost only time.
var delayFaults = []action{
	{500 * time.Millisecond, 5 * time.Second, (*swarm).isolateGroup},
	{500 * time.Millisecond, 5 * time.Second, (*swarm).isolateGroup},
	{300 * time.Millisecond, 5 * time.Second, (*swarm).stallTraffic},
	{500 * time.Millisecond, 5 * time.Second, (*swarm).stallMasterTraffic},
	{500 * time.Millisecond, 5 * time.Second, (*swarm).stallGroupDisks},
	{300 * time.Millisecond, 5 * time.Second, (*swarm).pauseServer},
	{time.Second, 5 * time.Second, (*swarm).skewClock},
	{300 * time.Millisecond, 5 * time.Second, func(w *swarm, h *host) { w.restartServer(h, w.drawDowntime()) }},
	{3 * time.Second, 12 * time.Second, (*swarm).restartGroup},
	{time.Second, 8 * time.Second, func(w *swarm, _ *host) { w.masters.leader.pauseProcess(w.drawFaultDuration(), w.drawBool(0.5)) }},
	{time.Second, 8 * time.Second, (*swarm).changeLeader},
}

// journalFaults are the lossFaults that can remove tombstones from a member.
var journalFaults = []action{
	{300 * time.Millisecond, 5 * time.Second, (*swarm).rollBackDisk},
	{2 * time.Second, 12 * time.Second, (*swarm).rollBackGroup},
	{500 * time.Millisecond, 8 * time.Second, (*swarm).loseFiles},
}

// lossFaults destroy durable state.
var lossFaults = slices.Concat(journalFaults, []action{
	{500 * time.Millisecond, 8 * time.Second, (*swarm).cloneServer},
	{time.Second, 12 * time.Second, (*swarm).loseHost},
	{time.Second, 8 * time.Second, (*swarm).loseShard},
	{2 * time.Second, 12 * time.Second, (*swarm).loseShardGroup},
	{time.Second, 8 * time.Second, (*swarm).rollBackMasters},
})

// masterStressActions keep leaders changing in the middle of operations.
var masterStressActions = []action{
	{100 * time.Millisecond, time.Second, (*swarm).deletePhoto},
	{300 * time.Millisecond, 2 * time.Second, (*swarm).requestMove},
	{300 * time.Millisecond, 2 * time.Second, (*swarm).requestCompaction},
	{time.Second, 4 * time.Second, (*swarm).rollBackMasters},
	{time.Second, 8 * time.Second, (*swarm).stallMasterTraffic},
}

func (w *swarm) drawDowntime() time.Duration {
	return w.drawDuration(time.Millisecond, maxFaultDuration)
}

func (w *swarm) drawFaultDuration() time.Duration {
	return w.drawDuration(drawElement(w.simulation, 10*time.Millisecond, time.Second), maxFaultDuration)
}

// drawEarlierIndex returns an index below length, which is often one of the last.
func (w *swarm) drawEarlierIndex(length int) int {
	return length - 1 - w.random.IntN(min(length, drawElement(w.simulation, 3, length)))
}

func (w *swarm) readPhotos(*host) {
	w.startRead(drawElement(w.simulation, w.hosts[:]...))
	for _, h := range w.listRunningHosts() {
		if h.server != nil && (h == w.twin || h.server.listMissingTombstones() != 0) && w.drawBool(0.2) {
			w.startRead(h)
		}
	}
}

func (w *swarm) deletePhoto(*host) {
	if keys := slices.Collect((w.history.uploaded &^ w.history.deleted &^ permanentPhotos).listKeys()); len(keys) > 0 {
		w.startDelete(drawElement(w.simulation, w.listRunningHosts()...), drawElement(w.simulation, keys...))
	}
}

func (w *swarm) requestIfIdle(intent lifecycle.Intent) {
	if len(w.masters.getState().record.Intents)+len(w.masters.requestedIntents) < maxIntentCount {
		w.requestOperation(intent)
	}
}

// requestMove moves a slot to h, preferably one whose shard h still has.
func (w *swarm) requestMove(h *host) {
	slot := w.random.IntN(clustermap.ShardCount)
	if len(h.disk.shards) > 0 {
		slot = h.disk.shards[0].shardIndex
	}
	if placement := w.masters.getPlacement(); placement != nil {
		intent := lifecycle.Intent{Kind: protocol.OperationRebalance, Slot: slot, Source: placement.Members[slot]}
		if !placement.HasMember(h.id) {
			intent.Target = h.id
		}
		w.requestIfIdle(intent)
	}
}

func (w *swarm) requestCompaction(*host) {
	if placement := w.masters.getPlacement(); placement != nil && placement.State == clustermap.Sealed {
		w.requestIfIdle(lifecycle.Intent{Kind: protocol.OperationCompact})
	}
}

// isolateGroup cuts off about as many members as a quorum can miss, in one direction or both.
func (w *swarm) isolateGroup(h *host) {
	group := w.drawGroup(h, drawElement(w.simulation, 1, 1, 2, 3, 4, 4, 4, 5, 7))
	others := drawElement(w.simulation, serverAddresses, allAddresses) &^ group
	duration, isBuffering, direction := w.drawFaultDuration(), w.drawBool(0.3), w.random.IntN(4)
	if direction != 0 {
		w.endAfter(duration, w.addPartition(group, others, allTraffic, isBuffering))
	}
	if direction != 1 {
		w.endAfter(duration, w.addPartition(others, group, allTraffic, isBuffering))
	}
}

func (w *swarm) endAfter(duration time.Duration, p *partition) {
	w.driver.schedule(duration, func() { w.endPartitions(p) })
}

// stallTraffic stops some kinds of messages from or to a group.
func (w *swarm) stallTraffic(h *host) {
	senders, receivers := w.drawGroup(h, drawElement(w.simulation, 0, 0, 4, 10, 14)), allAddresses
	if w.drawBool(0.5) {
		senders, receivers = receivers, senders
	}
	w.endAfter(w.drawFaultDuration(), w.addPartition(senders, receivers, trafficSet(w.random.Uint32()), w.drawBool(0.7)))
}

func (w *swarm) stallMasterTraffic(h *host) {
	receivers, traffic := drawElement(w.simulation, serverAddresses, ^w.drawGroup(h, 4)), drawElement(w.simulation, dropTraffic, orderTraffic|dropTraffic)
	w.endAfter(w.drawFaultDuration(), w.addPartition(masterAddresses, receivers, traffic, true))
}

func (w *swarm) stallGroupDisks(first *host) {
	w.stallPlacementWrites(w.drawGroup(first, drawElement(w.simulation, 4, 5, 9, 13)), w.drawFaultDuration())
}

func (w *swarm) pauseServer(h *host) {
	if h.server != nil {
		h.server.pauseProcess(w.drawFaultDuration(), w.drawBool(0.75))
	}
}

func (w *swarm) drawClockError() time.Duration {
	return drawElement[time.Duration](w.simulation, -1, 0, 1) * w.drawDuration(maxClockSkew, maxClockJump)
}

func (w *swarm) skewClock(*host) {
	clockError := w.drawClockError()
	w.logEvent("address %d: wall clock error is %s", w.skewedAddress, clockError)
	if w.skewedAddress >= 0 {
		w.hosts[w.skewedAddress].wallClockError = clockError
	}
}

func (w *swarm) restartGroup(first *host) {
	for _, h := range w.listHosts(w.drawGroup(first, drawElement(w.simulation, 4, 5, clustermap.ShardCount))) {
		w.restartServer(h, w.drawDowntime())
	}
}

func (w *swarm) rollBackDisk(h *host) {
	if w.mayLoseData(h) {
		w.replaceDisk(h, h.snapshots[w.drawEarlierIndex(len(h.snapshots))], w.drawDowntime())
	}
}

func (w *swarm) rollBackGroup(first *host) {
	for _, h := range w.listHosts(w.drawGroup(first, maxLossCount)) {
		w.rollBackDisk(h)
	}
}

// loseFiles stands for the loss of one data directory, or for damage to a journal or a log.
func (w *swarm) loseFiles(h *host) {
	if !w.mayLoseData(h) {
		return
	}
	withoutShards, withoutJournal := h.disk, h.disk
	withoutShards.shards, withoutJournal.journal = nil, tombstone.State{}
	withoutLog, withDamagedLog := h.disk.removeLog(), h.disk.damageLog(photoSet(w.random.Uint64()))
	truncated := h.disk.truncateJournal(w.drawEarlierIndex(len(h.disk.journal.Log.Entries) + 1))
	w.replaceDisk(h, drawElement(w.simulation, withoutLog, withDamagedLog, withoutShards, withoutJournal, truncated, disk{}), w.drawDowntime())
}

// loseHost destroys h, or replaces its server with a new, empty one at the same address.
func (w *swarm) loseHost(h *host) {
	if !w.mayLoseData(h) {
		return
	}
	w.wipeHost(h, w.drawDowntime())
	if w.destroyedCount < maxDestroyedCount && w.drawBool(0.4) {
		h.isDestroyed = true
		w.destroyedCount++
	}
}

func (w *swarm) loseShard(h *host) {
	if w.mayLoseData(h) && len(h.disk.shards) > 0 {
		w.corruptShard(h, w.random.IntN(len(h.disk.shards)))
	}
}

// loseShardGroup leaves a generation undecodable as soon as one more member is down.
func (w *swarm) loseShardGroup(first *host) {
	for _, h := range w.listHosts(w.drawGroup(first, maxLossCount)) {
		if w.mayLoseData(h) && len(h.disk.shards) > 0 && h.server != nil {
			w.corruptAndScrubShards(1 << h.address)
		}
	}
}

func (w *swarm) changeLeader(h *host) {
	if w.drawBool(0.5) {
		w.replaceLeader(w.drawDuration(time.Millisecond, 2*time.Second), w.drawClockError())
	} else {
		w.deposeLeader(w.drawGroup(h, drawElement(w.simulation, 0, 4, 10, 14)), w.drawFaultDuration(), w.drawClockError())
	}
}

// rollBackMasters sometimes leaves the original masters running beside the restored ones.
func (w *swarm) rollBackMasters(h *host) {
	w.restoreMasterState(w.masters.log[w.drawEarlierIndex(len(w.masters.log))])
	w.masters.leader.hasSeparateLog = w.drawBool(0.5)
	w.changeLeader(h)
}

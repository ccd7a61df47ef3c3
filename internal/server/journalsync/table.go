// Package journalsync runs the state machines of package readbarrier on a server: it adds the journals,
// the RPCs, the timers and the locking.
package journalsync

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/attachment"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/storage/tombstone"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// readinessTimeout is the time after a start for which a volume that cannot catch up delays IsReady.
const readinessTimeout = 5 * time.Second

// Table holds a server's membership of all its volumes. It is safe for concurrent use.
type Table struct {
	node      *node.Node
	journals  *tombstone.Store
	metrics   metrics
	startTime time.Time
	isReady   atomic.Bool
	// latePeers is replaced with mutex held.
	latePeers atomic.Pointer[[]clustermap.ServerID]
	// syncErrorLog limits the messages about a full disk, which every poll would repeat.
	syncErrorLog   rate.Sometimes
	placementSlots *semaphore.Weighted
	deletes        *deleteCoordinator
	forwardDeletes ForwardFunc
	// peerAttachment is raised with mutex held. It is never stored, because the peer may detach while the server is stopped.
	peerAttachment atomic.Uint64

	// lifetime ends with Close. It is the context of tasks, which outlive the requests that start them.
	lifetime    context.Context
	cancelTasks context.CancelFunc
	tasks       sync.WaitGroup
	// started is closed by Run. No poll is sent before.
	started chan struct{}

	// mutex guards the fields below, and is never held during I/O.
	mutex       sync.RWMutex
	member      *readbarrier.Member
	pollers     map[clustermap.ServerID]wait.Signal
	readWaiters []readWaiter
	// syncTimer calls advanceSyncs at syncWakeTime.
	syncTimer    *time.Timer
	syncWakeTime readbarrier.Instant
	// hasYieldedToReplies is set if syncTimer has been postponed beyond syncWakeTime.
	hasYieldedToReplies bool
	pendingWrites       map[clustermap.VolumeID]*pendingWrites
	placementWrites     map[clustermap.VolumeID]*placementWrite
	// writeFailureTimes holds the end of each volume's latest failed journalWrite.
	writeFailureTimes map[clustermap.VolumeID]time.Time
}

// Open loads the journals, merges their placements into n.Map and registers the RPC handlers.
func Open(n *node.Node) (*Table, error) { return openWithLimit(n, tombstone.DefaultResidentLimit) }

func openWithLimit(n *node.Node, residentLimit int) (*Table, error) {
	journals, err := tombstone.OpenWithLimit(n.Directories, n.Logger, residentLimit)
	if err != nil {
		return nil, err
	}
	t := &Table{
		node: n, journals: journals, metrics: newMetrics(n.Metrics, journals), startTime: time.Now(),
		syncErrorLog:      rate.Sometimes{Interval: time.Minute},
		started:           make(chan struct{}),
		member:            readbarrier.NewMember(n.Boot, n.Map.BuildRoute),
		pollers:           map[clustermap.ServerID]wait.Signal{},
		syncWakeTime:      readbarrier.Never,
		deletes:           newDeleteCoordinator(),
		pendingWrites:     map[clustermap.VolumeID]*pendingWrites{},
		placementWrites:   map[clustermap.VolumeID]*placementWrite{},
		writeFailureTimes: map[clustermap.VolumeID]time.Time{},
		placementSlots:    semaphore.NewWeighted(int64(placementSlotsPerDirectory * max(1, len(n.Directories.List())))),
	}
	t.lifetime, t.cancelTasks = context.WithCancel(context.Background())
	t.syncTimer = time.AfterFunc(readbarrier.Never, t.advanceSyncs)
	for _, journal := range journals.List() {
		state := journal.GetState()
		n.Map.MergeRoute(&clustermap.Route{Placement: state.Placement})
		t.member.LoadJournal(state)
	}
	journals.SetObserver(t.observeJournal)
	n.Directories.OnFailure(func(*datadir.Directory) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.startTask(t.RelocateJournals)
	})
	protocol.Sync.Handle(n.Server, t.handleSync)
	protocol.StoreTombstones.Handle(n.Server, t.handleStoreTombstones)
	protocol.CancelUpload.Handle(n.Server, t.handleCancelUpload)
	t.tasks.Go(t.runDeletes)
	t.tasks.Go(t.runSummaries)
	go n.Datagrams.Serve(&digestPollHandler{Table: t})
	return t, nil
}

// Run polls the peers until ctx ends, and then closes the table.
func (t *Table) Run(ctx context.Context) {
	t.applyEvent(func() { close(t.started) })
	select {
	case <-ctx.Done():
	case <-t.lifetime.Done():
	}
	_ = t.Close()
}

// Close stops the polls and fails the deletes in progress. It never returns an error.
func (t *Table) Close() error {
	t.mutex.Lock()
	t.cancelTasks()
	t.syncTimer.Stop()
	t.mutex.Unlock()
	t.tasks.Wait()
	return nil
}

// readClock uses the runtime's monotonic clock, which needs no system call. It stops during a
// suspend, which the protocol treats like any other frozen clock.
func (t *Table) readClock() readbarrier.Instant { return time.Since(t.startTime) }

// startTask runs task in the background unless the table is closed. The caller holds mutex.
func (t *Table) startTask(task func()) {
	if t.lifetime.Err() == nil {
		t.tasks.Go(task)
	}
}

var actionsPool = sync.Pool{New: func() any { return new(readbarrier.Actions) }}

// applyEvent calls event with mutex held, and performs the actions that member returns.
func (t *Table) applyEvent(event func()) {
	actions := actionsPool.Get().(*readbarrier.Actions)
	defer actionsPool.Put(actions)
	t.mutex.Lock()
	event()
	t.member.TakeActions(actions)
	t.scheduleSyncs()
	for _, peer := range actions.PollPeers {
		t.wakePoller(peer)
	}
	if actions.LatePeers != nil {
		t.latePeers.Store(actions.LatePeers)
	}
	t.wakeReads(actions.WakeReads)
	for _, volume := range actions.ExpediteWrites {
		if write := t.placementWrites[volume]; write != nil {
			write.skipQueue()
		}
	}
	for _, volume := range actions.MarkIntact {
		lossCount := t.member.GetStatus(volume).LossCount
		t.startTask(func() { t.markIntact(volume, lossCount) })
	}
	t.mutex.Unlock()
	if len(actions.DigestPolls) > 0 {
		t.sendDigestPolls(actions.DigestPolls)
	}
	for _, volume := range actions.ReportVolumes {
		t.node.MarkChanged(volume)
	}
	for _, volume := range actions.QueueReports {
		t.node.QueueReport(volume)
	}
}

func (t *Table) getStatus(volume clustermap.VolumeID) readbarrier.Status {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.member.GetStatus(volume)
}

// GetPlacement returns the committed placement in the journal, or nil. The server may be a former member.
func (t *Table) GetPlacement(volume clustermap.VolumeID) *clustermap.Placement {
	return t.getStatus(volume).Placement
}

// IsCaughtUp reports whether the server is a member that has merged a quorum's journals since it started or joined.
func (t *Table) IsCaughtUp(volume clustermap.VolumeID) bool { return t.getStatus(volume).IsCaughtUp }

// GetMemberEpoch returns the epoch under which the server holds slot, or zero if it does not or has
// not caught up. The caller checks IsDeleted afterwards.
func (t *Table) GetMemberEpoch(volume clustermap.VolumeID, slot int) clustermap.Epoch {
	status := t.getStatus(volume)
	if status.Placement != nil && !attachment.AllowsReads(status.Placement, t.GetPeerAttachment()) {
		return clustermap.Epoch{}
	}
	return status.GetMemberEpoch(t.node.ID, slot)
}

// IsReady reports whether the catch-up after the start has finished or timed out. It never reverts.
func (t *Table) IsReady() bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.readClock() >= readinessTimeout || t.member.IsCaughtUp() {
		t.isReady.Store(true)
	}
	return t.isReady.Load()
}

// ListVolumes returns the volumes that have a journal.
func (t *Table) ListVolumes() []clustermap.VolumeID {
	var volumes []clustermap.VolumeID
	for _, journal := range t.journals.List() {
		if state := journal.GetState(); state.Placement != nil && state.Condition != tombstone.Dropped {
			volumes = append(volumes, state.Placement.Volume)
		}
	}
	return volumes
}

// HighestIncarnation returns the highest master incarnation in a persisted placement.
func (t *Table) HighestIncarnation() uint64 { return t.journals.GetHighestIncarnation() }

// FillReport sets the journal's fields of report.
func (t *Table) FillReport(report *protocol.VolumeReport) {
	if status := t.getStatus(report.Volume); status.Placement != nil {
		report.Epoch, report.SyncedEpoch, report.DeletedBytes = status.Placement.Epoch, status.SyncedEpoch, status.DeletedBytes
		report.DeletedCount, report.HasUploadMark, report.HasDamagedJournal = status.DeletedCount, t.HasUploadMark(report.Volume), status.IsDamaged
		report.HasRolledBackJournal = status.IsRolledBack
	}
}

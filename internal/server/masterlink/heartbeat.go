// Package masterlink is a server's side of the control plane: it sends heartbeats to the leader and
// follows the map stream. Reads and deletes depend on neither.
package masterlink

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/permit"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// minHeartbeatGap merges a burst of changes into few heartbeats. A single change is sent at once.
	minHeartbeatGap  = 20 * time.Millisecond
	heartbeatTimeout = 10 * time.Second
	// joinInterval is the heartbeat interval until the server is ready.
	joinInterval = 100 * time.Millisecond
	// initialSequence is never sent, so the first heartbeats are empty deltas that no leader can apply. The
	// inventory then goes once to a leader that asks for it, and not to every master during an election.
	initialSequence = 1
)

// Inventory is the server as its heartbeats describe it.
type Inventory interface {
	// DescribeServer returns a heartbeat without its sequence numbers and volume reports.
	DescribeServer() *protocol.HeartbeatRequest
	// ListVolumes returns every volume of which the server stores anything. It may repeat a volume.
	ListVolumes() []clustermap.VolumeID
	BuildReport(clustermap.VolumeID) protocol.VolumeReport
}

// Reporter sends the heartbeats of one server.
type Reporter struct {
	// OnResponse, if set before Run, is called with each response of the leader.
	OnResponse func(*protocol.HeartbeatResponse)
	// ListServers, if set before Run, returns the server's address book.
	ListServers func() []clustermap.Server
	// ListRemovedServers, if set before Run, returns the removed IDs that the server knows.
	ListRemovedServers func() []clustermap.ServerID

	masters        *leaderclient.Client
	logger         *slog.Logger
	wakeUp         wait.Signal
	isClusterEmpty atomic.Bool
	// responseTime is that of the last response, or nil.
	responseTime atomic.Pointer[time.Time]
	// readTime is that of the last heartbeat that counted a read, or nil.
	readTime  atomic.Pointer[time.Time]
	permits   permit.Holder
	usability usability
	// executor is nil unless ServePeers was called.
	executor *executor

	mutex sync.Mutex
	// changed holds every volume whose report may differ from the last one that was sent.
	changed map[clustermap.VolumeID]struct{}
	// nextFlush is closed once the leader has applied a heartbeat that is not built yet. It is nil without a waiter.
	nextFlush chan struct{}

	sequence             uint64
	acknowledgedSequence uint64
	// transfer is nil unless the leader has acknowledged some of its pages, or a heartbeat is in progress.
	transfer *transfer
	// startedFlushes are closed once the leader has applied the current transfer or a later one.
	startedFlushes []chan struct{}
	// requestedGap is the MinGap of the last response.
	requestedGap time.Duration
}

// transfer is the set of reports that the leader applies at once. A later change waits for the next transfer.
type transfer struct {
	firstSequence uint64
	volumes       []clustermap.VolumeID
	// offset is the number of volumes on the acknowledged pages.
	offset int
}

// NewReporter returns a reporter that sends nothing before Run.
func NewReporter(masters *leaderclient.Client, logger *slog.Logger) *Reporter {
	return &Reporter{
		masters: masters, logger: logger, wakeUp: wait.NewSignal(), changed: map[clustermap.VolumeID]struct{}{},
		sequence: initialSequence, acknowledgedSequence: initialSequence,
	}
}

// MarkChanged schedules a heartbeat with the report of volume. It never blocks.
func (r *Reporter) MarkChanged(volume clustermap.VolumeID) {
	r.QueueReport(volume)
	r.wakeUp.Notify()
}

// QueueReport adds the report of volume to the next heartbeat, without making that earlier.
func (r *Reporter) QueueReport(volume clustermap.VolumeID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.changed[volume] = struct{}{}
}

// FlushReports returns nil once the leader has every report that changed before the call.
func (r *Reporter) FlushReports(ctx context.Context) error {
	r.mutex.Lock()
	if r.nextFlush == nil {
		r.nextFlush = make(chan struct{})
	}
	flushed := r.nextFlush
	r.mutex.Unlock()
	r.wakeUp.Notify()
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// HasResponse reports whether a leader has answered a heartbeat.
func (r *Reporter) HasResponse() bool { return r.responseTime.Load() != nil }

// IsClusterEmpty reports whether the last response of the leader showed that no volume exists.
func (r *Reporter) IsClusterEmpty() bool { return r.isClusterEmpty.Load() }

// HasUploadPermit implements node.Node.HasUploadPermit.
func (r *Reporter) HasUploadPermit(volume clustermap.VolumeID) bool {
	return r.permits.HasPermit(volume, time.Now())
}

// Run sends heartbeats until ctx ends.
func (r *Reporter) Run(ctx context.Context, inventory Inventory) {
	if r.usability.recordStart(time.Now()); r.executor != nil {
		var contacts sync.WaitGroup
		defer contacts.Wait()
		contacts.Go(func() { r.usability.contactPeers(ctx, r.executor.node) })
		defer func() { _ = r.executor.tasks.Wait() }() // No task returns an error.
	}
	for wasFailing := false; ctx.Err() == nil; {
		request := r.buildRequest(inventory)
		startTime := time.Now()
		err := r.sendRequest(ctx, request)
		if isFailing := err != nil && ctx.Err() == nil; isFailing != wasFailing {
			r.logTransition(err)
			wasFailing = isFailing
		}
		isInventoryRequested := request.GetBaseSequence() != 0 && r.acknowledgedSequence == 0
		if hasMorePages := r.transfer != nil; err == nil && (isInventoryRequested || hasMorePages) {
			continue
		}
		if err != nil || !request.IsReady {
			wait.Sleep(ctx, joinInterval)
			continue
		}
		// A busy leader answers slowly, and so gets fewer and larger heartbeats.
		gap := min(max(minHeartbeatGap, r.requestedGap, time.Since(startTime)), protocol.HeartbeatInterval)
		r.waitForNextHeartbeat(ctx, gap)
	}
}

// waitForNextHeartbeat returns after gap, and at the latest after protocol.HeartbeatInterval.
func (r *Reporter) waitForNextHeartbeat(ctx context.Context, gap time.Duration) {
	delay := min(r.drawReportDelay(), protocol.HeartbeatInterval-gap)
	wait.Sleep(ctx, gap)
	r.wakeUp.Wait(ctx, protocol.HeartbeatInterval-gap-delay)
	wait.Sleep(ctx, delay)
	// The heartbeat also covers the changes of that delay.
	select {
	case <-r.wakeUp:
	default:
	}
}

func (r *Reporter) logTransition(err error) {
	if err != nil {
		r.logger.Warn("heartbeats fail; reads and deletes continue", "error", err)
	} else {
		r.logger.Info("heartbeats succeed again")
	}
}

func (r *Reporter) startTransfer(inventory Inventory) *transfer {
	r.mutex.Lock()
	changed := r.changed
	r.changed = map[clustermap.VolumeID]struct{}{}
	if r.nextFlush != nil {
		r.startedFlushes, r.nextFlush = append(r.startedFlushes, r.nextFlush), nil
	}
	r.mutex.Unlock()
	var volumes []clustermap.VolumeID
	if r.acknowledgedSequence == 0 {
		volumes = inventory.ListVolumes()
	}
	if r.acknowledgedSequence != initialSequence {
		volumes = slices.AppendSeq(volumes, maps.Keys(changed))
	}
	slices.Sort(volumes)
	return &transfer{firstSequence: r.sequence, volumes: slices.Compact(volumes)}
}

func (r *Reporter) buildRequest(inventory Inventory) *protocol.HeartbeatRequest {
	if r.sequence++; r.transfer == nil {
		r.transfer = r.startTransfer(inventory)
	}
	volumes, offset := r.transfer.volumes, r.transfer.offset
	isPaged := len(volumes) > protocol.MaxPageReportCount
	var reports []protocol.VolumeReport
	var usualReports protocol.PackedReports
	if isPaged {
		usualReports = make(protocol.PackedReports, 0, protocol.MaxPageReportCount)
	}
	for _, volume := range volumes[offset:min(offset+protocol.MaxPageReportCount, len(volumes))] {
		report := inventory.BuildReport(volume)
		if packed, isUsual := protocol.PackReport(&report); isUsual && isPaged {
			usualReports = append(usualReports, packed)
		} else {
			reports = append(reports, report)
		}
	}
	// The incarnation is read last, so that the leader learns of every fence that precedes a reported sync.
	request := inventory.DescribeServer()
	r.recordTraffic(&request.Traffic)
	request.Sequence, request.BaseSequence, request.Volumes = r.sequence, r.acknowledgedSequence, reports
	request.ClockTime = time.Now().UnixMilli()
	if isPaged {
		request.BaseSequence, request.Page = r.sequence, &protocol.ReportPage{
			FirstSequence: r.transfer.firstSequence, BaseSequence: r.acknowledgedSequence, Offset: uint32(offset), ReportCount: uint32(len(volumes)),
			UsualReports: usualReports,
		}
	}
	if request.HasMorePages() {
		return request
	}
	isInventory := r.acknowledgedSequence == 0
	if isInventory && r.ListServers != nil {
		request.AddressBook = r.ListServers()
	}
	if r.ListRemovedServers != nil {
		removed := r.ListRemovedServers()
		if request.RemovedServerCount = len(removed); isInventory {
			request.RemovedServers = removed
		}
	}
	if r.executor != nil {
		r.executor.moveResults(request)
	}
	return request
}

func (r *Reporter) sendRequest(ctx context.Context, request *protocol.HeartbeatRequest) error {
	callCtx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	sendTime := time.Now()
	request.PermitToken = r.permits.GetToken(sendTime)
	response, err := r.masters.SendHeartbeat(callCtx, request)
	if err != nil {
		r.usability.recordHeartbeat(request, nil, time.Now())
		r.recordFailure()
		return err
	}
	if r.usability.recordHeartbeat(request, response, time.Now()) {
		time.AfterFunc(joinInterval, r.wakeUp.Notify)
	}
	if r.executor != nil && !request.HasMorePages() {
		r.executor.startTasks(ctx, response)
	}
	if response.UploadPermits != nil {
		r.permits.ReplacePermits(*response.UploadPermits, sendTime)
	}
	r.responseTime.Store(new(time.Now()))
	r.masters.AddAddresses(response.Masters)
	r.isClusterEmpty.Store(!response.MayHaveVolumes)
	if r.OnResponse != nil {
		r.OnResponse(response)
	}
	r.advanceTransfer(request, response)
	return nil
}

// recordFailure keeps a transfer that has acknowledged pages, so that only the failed page is repeated.
func (r *Reporter) recordFailure() {
	if r.transfer.offset == 0 {
		for _, volume := range r.transfer.volumes {
			r.MarkChanged(volume)
		}
		r.transfer = nil
	}
}

func (r *Reporter) advanceTransfer(request *protocol.HeartbeatRequest, response *protocol.HeartbeatResponse) {
	r.requestedGap = response.MinGap
	switch {
	case response.NeedsInventory:
		r.transfer, r.acknowledgedSequence = nil, 0
		r.wakeUp.Notify()
	case request.HasMorePages():
		r.transfer.offset += request.CountReports()
	default:
		r.transfer, r.acknowledgedSequence = nil, request.Sequence
		for _, flushed := range r.startedFlushes {
			close(flushed)
		}
		r.startedFlushes = nil
	}
}

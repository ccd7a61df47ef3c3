package router

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/requesttrace"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

const (
	corruptionReportTimeout = 5 * time.Second
	// meanSizeDivisor is the inverse weight of one sample in the mean size.
	meanSizeDivisor = 64
)

// readOperation holds the arguments of one call of Read or ReadHeader.
type readOperation struct {
	*Reader
	id           photoid.ID
	isHeaderOnly bool
	// arrivalTime precedes the wait for slot, and startTime follows it.
	arrivalTime, startTime time.Time
	slot                   *admission.Slot
	// progress is nil if the volume had no route at the start.
	progress *volumeProgress
}

// Read returns the verified photo id.
func (r *Reader) Read(ctx context.Context, id photoid.ID) (*Photo, error) {
	return r.executeRead(ctx, readOperation{id: id})
}

// ReadHeader is Read for the size and the content type alone. The lease and the journal are checked as
// for any read, but a direct source neither reads nor sends the content.
func (r *Reader) ReadHeader(ctx context.Context, id photoid.ID) (needle.Header, error) {
	photo, err := r.executeRead(ctx, readOperation{id: id, isHeaderOnly: true})
	if err != nil {
		return needle.Header{}, err
	}
	defer photo.Release()
	return photo.header, nil
}

func (o readOperation) readPhoto(ctx context.Context, view resolver.View) (*Photo, error) {
	route := readState{view: view, sources: view.AppendSources(make([]transport.Peer, 0, resolver.MaxSourceCount), o.id.Key)}
	first, found := o.chooseFirstOption(view, route.sources)
	// A local disk read cannot be cancelled, so it must not block the caller's goroutine.
	if !found || first.Address == "" {
		recovery := o.newRecovery(ctx)
		if found {
			recovery.addSources(view, view)
			recovery.Start(first)
		}
		return recovery.run()
	}
	return o.readInline(ctx, route, first)
}

// readInline makes the first attempt on the caller's goroutine. If the reply is late, a timer starts the recovery
// beside it, and the end of the recovery cancels the request.
func (o readOperation) readInline(ctx context.Context, route readState, option readOption) (*Photo, error) {
	inlineCtx, cancelInline := context.WithCancel(ctx)
	defer cancelInline()
	var shared struct {
		first    readAttempt
		once     sync.Once
		recovery *recovery
		done     sync.WaitGroup
		photo    *Photo
		err      error
	}
	shared.first.Option, shared.first.Transfer.StartTime = option, o.startTime
	shared.first.Transfer.Deadline, shared.first.Cancel = o.getInitialDeadline(), cancelInline
	getRecovery := func() *recovery {
		shared.once.Do(func() {
			shared.recovery = o.newRecovery(ctx)
			shared.recovery.addSources(route.view, route.view)
			shared.recovery.Adopt(&shared.first)
		})
		return shared.recovery
	}
	shared.done.Add(1)
	timer := time.AfterFunc(attempt.GetWatchDelay(option.Estimate), func() {
		defer shared.done.Done()
		defer cancelInline()
		if !o.isHeaderOnly && shared.first.Transfer.GetSize() == 0 {
			o.recordLateRead()
		}
		shared.photo, shared.err = getRecovery().run()
	})

	result := readResult{Attempt: &shared.first}
	result.Value, result.Err = o.runAttempt(inlineCtx, &shared.first, route)
	switch {
	case !timer.Stop():
		getRecovery().Deliver(result)
		shared.done.Wait()
		return shared.photo, shared.err
	case result.Err == nil || new(credentialRefusals).isFinalReply(option.Key.peer.ID, result.Err):
		o.planner.Budget.RecordUseful(shared.first.Transfer.GetSize())
		return result.Value.photo, result.Err
	}
	getRecovery().recordResult(result)
	return getRecovery().run()
}

// recordLateRead makes a photo popular at its second late reply. An owner that it saturates would report that too late.
func (o readOperation) recordLateRead() {
	if o.latePhotos.hasPhoto(o.id) {
		o.popularPhotos.addPhoto(o.id)
	}
	o.latePhotos.addPhoto(o.id)
}

func (s *sharedState) getMeanSize() int { return int(s.meanSize.Load()) }

// runAttempt returns a verified photo.
func (o readOperation) runAttempt(ctx context.Context, started *readAttempt, route readState) (result reply, err error) {
	result.placement = route.view.Placement
	request := &protocol.ReadRequest{ID: o.id, RequestID: requesttrace.FromContext(ctx).GetID(), IsHeaderOnly: o.isHeaderOnly, MaxDuration: started.MaxDuration}
	if started.IsHedge {
		if o.hedgeCount.Add(1); route.recordSize == 0 {
			request.MaxRecordSize = attempt.MaxCost / clustermap.DataShardCount
		}
	}
	switch started.Key.kind {
	case localTarget:
		result.photo, err = o.reconstructPhoto(ctx, route.view)
		return result, err
	case coordinatorTarget:
		// A reader's estimates cannot show what other readers have just asked of a coordinator.
		request.MayDecline = !route.hasFailure
		if request.Reconstruct, request.KnownSources = true, route.sources; len(route.sources) == 0 {
			request.KnownSources = []transport.Peer{{}} // An empty list would turn redirects off.
		}
	case directTarget:
	}
	record, err := o.requestRecord(ctx, started, request, route.view)
	if err == nil {
		size, meanSize := int64(len(record.Bytes)), o.meanSize.Load()
		if result.photo, err = o.verifyRecord(record); err == nil && !o.isHeaderOnly {
			o.meanSize.Store(meanSize + (size-meanSize)/meanSizeDivisor)
		}
	}
	if errors.Is(err, errcode.Corrupt) {
		go o.reportCorruption(started.Key.peer)
	}
	return result, err
}

func (o readOperation) requestRecord(ctx context.Context, started *readAttempt, request *protocol.ReadRequest, view resolver.View) (*buffer.Buffer, error) {
	if started.Address == "" {
		return o.config.ReadLocal(ctx, request)
	}
	o.requestCount.Add(1)
	method, peer := protocol.Read, started.Key.peer
	// A member without a quorum waits for its polls to fail. That is no queue, so it must neither occupy nor shrink the congestion window.
	method.IsPrompt = !request.Reconstruct && (!o.progress.isStalled() || o.canReachQuorum(view))
	response, record, err := method.CallWithBody(ctx, o.config.Transport, peer, request, transport.Body{ReplyTransfer: &started.Transfer})
	if err != nil {
		return nil, err
	}
	o.resolver.FollowMap(peer, response)
	for _, id := range response.LatePeers {
		o.planner.VerifyHint(o.Routes().GetPeer(id).Address)
	}
	if response.IsPopular {
		o.popularPhotos.addPhoto(o.id)
	}
	return record, nil
}

func (o readOperation) reportCorruption(peer transport.Peer) {
	// If the report is lost, the next read or the scrub finds the damage again.
	_, _ = protocol.ReportCorruption.CallWithTimeout(context.Background(), corruptionReportTimeout, o.config.Transport, peer, &protocol.PhotoRequest{ID: o.id})
}

// reconstructPhoto decodes the photo in this process, without a lease.
func (o readOperation) reconstructPhoto(ctx context.Context, view resolver.View) (*Photo, error) {
	location, err := o.reconstructor.FindNeedle(ctx, o.id, view, true)
	if errors.Is(err, errcode.Unauthorized) {
		return nil, errcode.Unavailable.Errorf("no member has a lease, and reconstruction in the client needs a token with scope shards")
	} else if err != nil {
		return nil, err
	}
	record, err := o.reconstructor.ReconstructRecord(ctx, reconstruct.Request{ID: o.id, View: view, Location: location})
	if err != nil {
		return nil, err
	}
	o.reconstructionCount.Add(1)
	return o.verifyRecord(record)
}

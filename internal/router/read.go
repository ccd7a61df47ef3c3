package router

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/peerhealth"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

const corruptionReportTimeout = 5 * time.Second

// readOperation holds the arguments of one call of Read or ReadHeader.
type readOperation struct {
	*Reader
	id           photoid.ID
	senderTime   int64
	isHeaderOnly bool
	startTime    time.Time
	// isSlotReleased is set once the read no longer counts toward the window.
	isSlotReleased *atomic.Bool
}

// attemptResult is the outcome of an attempt that was chosen from placement.
type attemptResult struct {
	attempt
	placement *clustermap.Placement
	photo     *Photo
	err       error
}

// Read returns the verified photo id. senderTime is the wall time of a server's HTTP caller in Unix
// nanoseconds, or zero. A client ignores it, and sends its own time.
func (r *Reader) Read(ctx context.Context, id photoid.ID, senderTime int64) (*Photo, error) {
	return r.executeRead(ctx, readOperation{id: id, senderTime: senderTime})
}

// ReadHeader is Read for the size and the content type alone. The lease and the journal are checked as
// for any read, but a direct source neither reads nor sends the content.
func (r *Reader) ReadHeader(ctx context.Context, id photoid.ID, senderTime int64) (needle.Header, error) {
	photo, err := r.executeRead(ctx, readOperation{id: id, senderTime: senderTime, isHeaderOnly: true})
	if err != nil {
		return needle.Header{}, err
	}
	defer photo.Release()
	return photo.header, nil
}

func (r *Reader) executeRead(ctx context.Context, operation readOperation) (*Photo, error) {
	id := operation.id
	if err := validateID(id); err != nil {
		return nil, err
	}
	if err := r.readWindow.AcquireSlot(ctx); errors.Is(err, errcode.Overloaded) {
		return nil, err
	} else if err != nil {
		return nil, describeFailure(ctx, "read photo "+id.Redacted(), err)
	}
	operation.Reader, operation.startTime, operation.isSlotReleased = r, time.Now(), new(atomic.Bool)
	defer func() { operation.releaseSlot(time.Since(operation.startTime)) }()
	view := r.Routes().GetView(id.Volume)
	sources := view.AppendSources(make([]transport.Peer, 0, resolver.MaxSourceCount), id.Key)
	first, found := operation.chooseFirstAttempt(view, sources)
	if found && !operation.isHeaderOnly && r.viralPhotos.hasPhoto(id) {
		first = operation.spreadViralRead(first, view, sources)
	}
	// A local disk read cannot be cancelled, so it must not block the caller's goroutine.
	if !found || first.peer.ID == r.config.ServerID {
		return newRecovery(operation, make(chan *attemptResult)).run(ctx)
	}
	return operation.readInline(ctx, view.Placement, first, first.newRequest(id, sources))
}

func (o readOperation) releaseSlot(holdTime time.Duration) {
	if !o.isSlotReleased.Swap(true) {
		o.readWindow.ReleaseSlot(holdTime)
	}
}

// readInline makes the first attempt on the caller's goroutine. If the reply is late, a timer starts the recovery
// beside it, and the end of the recovery cancels the request.
func (o readOperation) readInline(ctx context.Context, placement *clustermap.Placement, first attempt, request *protocol.ReadRequest) (*Photo, error) {
	inlineCtx, cancelInline := context.WithCancel(ctx)
	defer cancelInline()
	results := make(chan *attemptResult)
	var hedged struct {
		sync.WaitGroup
		// transfer is that of first. It shares the allocation.
		transfer peerhealth.Transfer
		photo    *Photo
		err      error
	}
	hedged.transfer.StartTime = o.startTime
	hedged.Add(1)
	timer := time.AfterFunc(o.hedges.GetProbeDelay(), func() {
		defer hedged.Done()
		defer cancelInline()
		recovery := newRecovery(o, results)
		recovery.recordStart(first, &hedged.transfer)
		hedged.photo, hedged.err = recovery.run(ctx)
	})

	photo, err := o.requestPhoto(inlineCtx, first.peer, request, &hedged.transfer)
	if !timer.Stop() {
		deliverResult(inlineCtx, results, &attemptResult{first, placement, photo, err})
		hedged.Wait()
		return hedged.photo, hedged.err
	}
	if err == nil || isFinal(err) {
		return photo, err
	}
	recovery := newRecovery(o, results)
	recovery.recordStart(first, &hedged.transfer)
	recovery.recordFailure(&attemptResult{first, placement, nil, err})
	return recovery.run(ctx)
}

func deliverResult(ctx context.Context, results chan<- *attemptResult, result *attemptResult) {
	select {
	case results <- result:
	case <-ctx.Done():
		result.photo.Release()
	}
}

// requestPhoto sends one read request and verifies the reply.
func (o readOperation) requestPhoto(ctx context.Context, peer transport.Peer, request *protocol.ReadRequest, transfer *peerhealth.Transfer) (photo *Photo, err error) {
	sendTime := time.Now()
	request.IsHeaderOnly = o.isHeaderOnly
	record, err := o.requestRecord(ctx, peer, request, sendTime, transfer)
	if err == nil {
		photo, err = o.verifyRecord(record)
	}
	if err == nil && !o.isHeaderOnly && (!request.Reconstruct || o.viralPhotos.hasPhoto(o.id)) {
		o.hedges.RecordSuccess(time.Since(sendTime), len(photo.Content))
	} else if errors.Is(err, errcode.Corrupt) {
		go o.reportCorruption(peer)
	}
	return photo, err
}

func (o readOperation) requestRecord(
	ctx context.Context, peer transport.Peer, request *protocol.ReadRequest, sendTime time.Time, transfer *peerhealth.Transfer,
) (*buffer.Buffer, error) {
	if o.config.ReadLocal != nil && peer.ID == o.config.ServerID {
		// A server's own clock cannot show that the server was frozen.
		request.SenderTime = o.senderTime
		return o.config.ReadLocal(ctx, request)
	}
	request.SenderTime = o.selectSenderTime(sendTime)
	o.requestCount.Add(1)
	method := protocol.Read
	method.IsPrompt = !request.Reconstruct
	response, record, err := method.CallWithBody(ctx, o.config.Transport, peer, request, transport.Body{ReplyProgress: &transfer.ReceivedBytes})
	if err != nil {
		return nil, err
	}
	o.resolver.FollowMap(peer, response)
	o.config.Transport.SetReportedDelay(peer.Address, response.PollDelay)
	for _, id := range response.LatePeers {
		o.prober.VerifyHint(o.Routes().GetPeer(id).Address)
	}
	if response.IsCacheable {
		o.cachedPhotos.addPhoto(o.id)
	}
	if response.IsViral {
		o.viralPhotos.addPhoto(o.id)
	}
	return record, nil
}

// selectSenderTime returns the time of a request to another process. A server's own clock may have been
// frozen together with the receiver's, so it can only make the time of its caller later.
func (o readOperation) selectSenderTime(sendTime time.Time) int64 {
	if o.config.ServerID != 0 && o.senderTime == 0 {
		return 0
	}
	return max(o.senderTime, sendTime.UnixNano())
}

func (o readOperation) reportCorruption(peer transport.Peer) {
	ctx, cancel := context.WithTimeout(context.Background(), corruptionReportTimeout)
	defer cancel()
	// If the report is lost, the next read or the scrub finds the damage again.
	_, _ = protocol.ReportCorruption.Call(ctx, o.config.Transport, peer, &protocol.PhotoRequest{ID: o.id})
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

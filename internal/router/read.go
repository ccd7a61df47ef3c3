package router

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/requesttrace"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const corruptionReportTimeout = 5 * time.Second

// reply is the value of an attempt that was chosen from placement.
type reply struct {
	// An attempt delivers either photo, or the unverified part that it has requested.
	photo     *Photo
	part      *buffer.Buffer
	placement *clustermap.Placement
}

type (
	readAttempt = attempt.Attempt[planner.Target]
	readResult  = attempt.Result[planner.Target, reply]
)

// readState is what a read has learned, and what its next attempt sends. It is immutable.
type readState struct {
	view resolver.View
	// sources are those of every route that the read has seen, accepted by the cache or not.
	sources []transport.Peer
	// recordSize is zero until a reply has told it.
	recordSize int
	// replacedSize, if nonzero, is planner.Read.RecordSize.
	replacedSize int
	// hasCoordinatorReply is set once a coordinator has declined or failed the read.
	hasCoordinatorReply, hasUnsyncedReply bool
}

// readOperation is one call of Read or ReadHeader.
type readOperation struct {
	*Router
	ctx          context.Context
	id           photoid.ID
	isHeaderOnly bool
	monitor      *ReadMonitor

	// first runs on the caller's goroutine, with initial. Its start is that of the read.
	first       readAttempt
	initial     readState
	sourceArray [resolver.MaxSourceCount]transport.Peer

	// The recovery exists only if first fails or is late. If it runs beside first, it sets photo and err before recoveryDone.
	recoveryOnce sync.Once
	recovery     *recovery
	recoveryDone sync.WaitGroup
	photo        *Photo
	err          error
}

// Read returns the verified photo id.
func (r *Router) Read(ctx context.Context, id photoid.ID) (*Photo, error) {
	return (&readOperation{Router: r, ctx: ctx, id: id}).readPhoto()
}

// ReadHeader is Read for the size and the content type alone. It passes the read barrier and the journal check as
// any read does, but a direct source neither reads nor sends the content.
func (r *Router) ReadHeader(ctx context.Context, id photoid.ID) (needle.Header, error) {
	photo, err := (&readOperation{Router: r, ctx: ctx, id: id, isHeaderOnly: true}).readPhoto()
	if err != nil {
		return needle.Header{}, err
	}
	defer photo.Release()
	return photo.header, nil
}

func (o *readOperation) getPolicy() planner.Policy {
	return planner.Policy{Kind: planner.Reading, Deadline: o.first.Transfer.StartTime.Add(planner.ReadTimeout)}
}

func (o *readOperation) readPhoto() (*Photo, error) {
	if err := validateID(o.id); err != nil {
		return nil, err
	}
	o.first.Transfer.StartTime, o.initial.view = time.Now(), o.Routes().GetView(o.id.Volume)
	o.initial.sources = o.initial.view.AppendSources(o.sourceArray[:0], o.id.Key)
	openCount := int(o.openReadCount.Add(1) - 1)
	defer o.openReadCount.Add(-1)
	// In a server, the class admission.RoutedRead protects the CPUs.
	if !o.config.Admission.IsClient() || !o.backlog.RecordRead(openCount, o.first.Transfer.StartTime) {
		openCount = 0
	}
	// The first source is checked before the choice, whose survey would cost more than the rest of a refusal.
	if len(o.initial.sources) > 0 {
		if err := planner.CheckBacklog(o.planner.Peers, o.initial.sources[0].Address, planner.DirectCall, openCount); err != nil {
			return nil, err
		}
	}
	option, found := o.chooseFirstOption()
	if err := planner.CheckBacklog(o.planner.Peers, option.Address, option.Class, openCount); err != nil {
		return nil, err
	}
	// A local disk read cannot be canceled, so it must not block the caller's goroutine.
	if !found || option.Address == "" || option.IsTrial {
		return o.newRecovery().run()
	}
	o.first.Option, o.first.Deadline = option, o.getPolicy().Deadline
	return o.readInline()
}

func (o *readOperation) chooseFirstOption() (first planner.Option[planner.Target], found bool) {
	read := o.describeRead(&o.initial)
	if len(o.initial.sources) > 0 {
		if first, found = read.CheckFirstSource(o.planner.Peers, planner.Server(o.initial.sources[0])); found {
			return first, true
		}
	}
	if options := o.surveyPeers(&o.initial, new(planner.Plan[planner.Target])).Options; len(options) > 0 {
		return options[0], true
	}
	return first, false
}

func (o *readOperation) describeRead(state *readState) planner.Read {
	return planner.Read{
		Self: o.config.ServerID, IsSealed: state.view.Placement != nil && state.view.Placement.State == clustermap.Sealed,
		IsPopular: !o.isHeaderOnly && o.popularPhotos.hasPhoto(o.id), HasUnsyncedReply: state.hasUnsyncedReply,
		MeanSize: int(o.meanSize.Load()), RecordSize: cmp.Or(state.replacedSize, state.recordSize), IsLarge: state.recordSize > planner.MaxPlannedSize,
		EstimateReconstruction: reconstruct.EstimateDuration,
	}
}

func (o *readOperation) surveyPeers(state *readState, plan *planner.Plan[planner.Target]) planner.Survey {
	read := o.describeRead(state)
	return read.SurveyPeers(o.planner.Peers, plan, convertPeers(state.sources), convertPeers(state.view.RankCoordinators(o.id.Key)))
}

func convertPeers(peers []transport.Peer) []planner.Server {
	servers := make([]planner.Server, len(peers))
	for index, peer := range peers {
		servers[index] = planner.Server(peer)
	}
	return servers
}

// readInline makes the first attempt on the caller's goroutine. If the reply is late, a timer starts the recovery
// beside it, and the end of the recovery cancels the request.
func (o *readOperation) readInline() (*Photo, error) {
	ctx, cancel := context.WithCancel(o.ctx)
	defer cancel()
	o.first.Transfer.Cancel, o.first.Transfer.Caller = cancel, o.ctx
	o.recoveryDone.Add(1)
	timer := time.AfterFunc(planner.GetProbeDelay(o.first.Estimate), o.recoverBesideFirst)

	result := readResult{Attempt: &o.first}
	if result.Err = o.first.AcquireSlot(ctx, o.planner.Peers); result.Err == nil {
		result.Value, result.Err = o.runAttempt(ctx, &o.first, &o.initial)
		o.first.ReleaseSlot(ctx, result.Err)
	}
	switch {
	case !timer.Stop():
		o.getRecovery().Deliver(result)
		o.recoveryDone.Wait()
		return o.photo, o.err
	case result.Err == nil || new(credentialRefusals).isFinalReply(o.first.Key.Server.ID, result.Err):
		o.planner.Budget.RecordUseful(o.first.Transfer.GetSize())
		return result.Value.photo, result.Err
	}
	if o.getRecovery().recordResult(&result) {
		o.getRecovery().cancel(peertable.ErrFinished)
		return nil, result.Err
	}
	return o.getRecovery().run()
}

func (o *readOperation) recoverBesideFirst() {
	defer o.recoveryDone.Done()
	defer o.first.Transfer.Cancel()
	// A photo is popular from its second late reply on. An owner that it saturates would report that too late.
	if !o.isHeaderOnly && o.first.Transfer.GetSize() == 0 {
		if o.latePhotos.hasPhoto(o.id) {
			o.popularPhotos.addPhoto(o.id)
		}
		o.latePhotos.addPhoto(o.id)
	}
	o.photo, o.err = o.getRecovery().run()
}

func (o *readOperation) getRecovery() *recovery {
	o.recoveryOnce.Do(func() {
		o.recovery = o.newRecovery()
		o.recovery.Adopt(&o.first)
	})
	return o.recovery
}

func (o *readOperation) runAttempt(ctx context.Context, started *readAttempt, state *readState) (result reply, err error) {
	result.placement = state.view.Placement
	if started.IsHedge {
		o.hedgeCount.Add(1)
	}
	if started.Key.Method == planner.Local {
		result.photo, err = o.reconstructPhoto(ctx, state.view)
		return result, err
	}
	record, err := o.requestRecord(ctx, started, state)
	o.monitor.recordResult(started, err)
	switch {
	case err != nil:
	case started.Range.Size == len(record.Bytes) && started.Range.Size > 0:
		result.part = record
	default:
		size := len(record.Bytes)
		if result.photo, err = o.verifyRecord(record); err == nil && !o.isHeaderOnly {
			addSample(&o.meanSize, int64(size))
		}
	}
	if errors.Is(err, errcode.Corrupt) {
		go o.reportCorruption(transport.Peer(started.Key.Server))
	}
	return result, err
}

func (o *readOperation) buildRequest(started *readAttempt, state *readState) *protocol.ReadRequest {
	request := &protocol.ReadRequest{ID: o.id, RequestID: requesttrace.FromContext(o.ctx).GetID(), IsHeaderOnly: o.isHeaderOnly, MaxDuration: started.MaxDuration}
	if started.Range.Size > 0 {
		request.Range = &started.Range
	}
	if request.Reconstruct = started.Key.Method == planner.Coordinated; request.Reconstruct {
		readAge := started.Transfer.StartTime.Sub(o.first.Transfer.StartTime)
		if started.IsHedge {
			request.MaxDuration = cmp.Or(request.MaxDuration, max(readAge, planner.StallTimeout))
		}
		// A reader's estimates cannot show what other readers have just asked of a coordinator. A stalled read has no time for that round trip.
		request.MayDecline = !state.hasCoordinatorReply && readAge < planner.StallTimeout
		if request.KnownSources = state.sources; len(state.sources) == 0 {
			request.KnownSources = []transport.Peer{{}} // An empty list would turn redirects off.
		}
		if readAge < planner.StallTimeout && request.Range == nil {
			parent := o.popularPhotos.addCoordinator(o.id, started.Key.Server.ID)
			if parent != 0 && !o.planner.Peers.IsUnresponsive(o.Routes().GetPeer(parent).Address) {
				request.AddCopyHolder(parent)
				request.MayDecline = false // A copy does not wait for the coordinator's reconstructions.
			}
		}
	}
	if request.MaxRecordSize = getMaxRecordSize(o.ctx); state.recordSize == 0 && (request.Reconstruct || started.IsHedge) {
		request.MaxRecordSize = cmp.Or(request.MaxRecordSize, planner.MaxPlannedSize)
	}
	return request
}

func (o *readOperation) requestRecord(ctx context.Context, started *readAttempt, state *readState) (*buffer.Buffer, error) {
	request := o.buildRequest(started, state)
	ctx = wait.WithStartDeadline(ctx, started.Deadline)
	if started.Address == "" {
		return o.config.ReadLocal(ctx, request)
	}
	o.requestCount.Add(1)
	o.monitor.addTransfer(&started.Transfer)
	peer := transport.Peer(started.Key.Server)
	response, record, err := o.sendRequest(ctx, peer, request, state.recordSize, &started.Transfer)
	if err != nil {
		// A coordinator finishes the load of a canceled request.
		if request.Reconstruct && ctx.Err() == nil {
			o.popularPhotos.removeCoordinator(o.id, peer.ID)
		}
		return nil, err
	}
	o.resolver.FollowMap(peer, response)
	for _, id := range response.LatePeers {
		o.planner.VerifyHint(o.Routes().GetPeer(id).Address)
	}
	if response.IsPopular {
		if o.popularPhotos.addPhoto(o.id); request.Reconstruct && request.Range == nil {
			o.popularPhotos.addCoordinator(o.id, peer.ID)
		}
	}
	return record, nil
}

// sendRequest uses the multiplexer instead of a slow dial. It repeats the request on a pooled connection if the record is so
// large that it would delay the other calls there for too long. recordSize is zero if it is unknown.
func (o *readOperation) sendRequest(
	ctx context.Context, peer transport.Peer, request *protocol.ReadRequest, recordSize int, transfer *peertable.Transfer,
) (*protocol.ReadResponse, *buffer.Buffer, error) {
	if recordSize <= planner.MaxPlannedSize && o.config.Transport.ShouldAvoidDial(peer.Address) {
		limited := *request
		limited.MaxRecordSize = min(cmp.Or(request.MaxRecordSize, planner.MaxPlannedSize), planner.MaxPlannedSize)
		response, record, err := protocol.Read.CallWithBody(ctx, o.config.Transport, peer, &limited, transport.Body{ReplyTransfer: transfer, AvoidsDial: true})
		if limited.MaxRecordSize == request.MaxRecordSize || !errors.Is(err, errcode.TooLarge) {
			return response, record, err
		}
	}
	return protocol.Read.CallWithBody(ctx, o.config.Transport, peer, request, transport.Body{ReplyTransfer: transfer})
}

func (o *readOperation) reportCorruption(peer transport.Peer) {
	// If the report is lost, the next read or the scrub finds the damage again.
	_, _ = protocol.ReportCorruption.CallWithTimeout(context.Background(), corruptionReportTimeout, o.config.Transport, peer, &protocol.PhotoRequest{ID: o.id})
}

// reconstructPhoto decodes the photo in this process. Its ranges are its read barrier.
func (o *readOperation) reconstructPhoto(ctx context.Context, view resolver.View) (*Photo, error) {
	location, err := o.reconstructor.FindNeedle(ctx, o.id, view, true)
	var record *buffer.Buffer
	if request := (reconstruct.Request{ID: o.id, View: view, Location: location}); errors.Is(err, errcode.Unauthorized) {
		record, err = o.reconstructor.CombineShares(ctx, request)
	} else if err == nil {
		record, err = o.reconstructor.ReconstructRecord(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	o.reconstructionCount.Add(1)
	return o.verifyRecord(record)
}

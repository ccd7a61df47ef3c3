package router

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// maxPromisedRoundTrip is the longest round trip for which planner.ReadTimeout is promised.
const maxPromisedRoundTrip = 100 * time.Millisecond

var (
	errNoMember = errors.New("no member of the volume is reachable")
	errNoReply  = errors.New("no member of the volume has replied in time")
)

// recovery drives a read whose first request failed, is slow or could not be sent. It passes the replies and the
// routes to the planner, and refreshes the route while they do not help. One goroutine uses it.
type recovery struct {
	*readOperation
	*attempt.Race[planner.Target, reply]
	raceCtx context.Context
	cancel  context.CancelCauseFunc

	state   atomic.Pointer[readState]
	refresh routeRefresh
	// newRouteTime is when the first new route arrived, or zero.
	newRouteTime time.Time
	refusals     credentialRefusals
	// partial exists once an attempt is to continue another, or the record is too large for one coordinator.
	partial *partialRecord
	// needsWholeRecord is set if the ranges have failed verification, or a server has refused to send one.
	needsWholeRecord bool
	// failure is the most relevant error of an attempt.
	failure   error
	relevance relevance
}

func (o *readOperation) newRecovery() *recovery {
	r := &recovery{readOperation: o}
	r.raceCtx, r.cancel = context.WithCancelCause(o.ctx)
	r.Race = attempt.NewRace(r.raceCtx, o.planner, o.getPolicy(), func(ctx context.Context, started *readAttempt) (reply, error) {
		return o.runAttempt(ctx, started, r.state.Load())
	})
	// There is no Discard, because collectRanges reads the buffers of all attempts in flight.
	r.Prepare = r.assignRange
	r.state.Store(&o.initial)
	return r
}

func (r *recovery) run() (*Photo, error) {
	defer r.cancel(peertable.ErrFinished)
	defer r.discardRanges()
	for r.raceCtx.Err() == nil {
		if photo := r.collectRanges(); photo != nil {
			return photo, nil
		}
		if !r.advanceRead() {
			break
		}
		if result, hasResult := r.Wait(r.refresh.getDone()); hasResult {
			if r.recordResult(&result) {
				return result.Value.photo, result.Err
			}
		} else if r.refresh.checkEnd() {
			if isFinal(r.refresh.err) {
				return nil, r.refresh.err
			}
			if r.refresh.err == nil && r.newRouteTime.IsZero() {
				r.newRouteTime = time.Now()
			}
		}
	}
	cause := errNoMember
	if r.CountPending() > 0 {
		cause = errNoReply
	}
	return nil, describeFailure(r.raceCtx, "read photo "+r.id.Redacted(), cmp.Or(r.failure, r.refresh.err, r.raceCtx.Err(), cause))
}

// advanceRead starts the attempts and the refresh that are due. It returns false when the read has failed.
func (r *recovery) advanceRead() bool {
	state := *r.state.Load()
	state.view = r.Routes().GetView(r.id.Volume)
	state.sources, state.recordSize = state.view.AppendSources(slices.Clip(state.sources), r.id.Key), max(state.recordSize, r.GetSize())
	if r.state.Store(new(state)); state.recordSize > planner.MaxPlannedSize && !r.hasWholeAttempt() {
		r.divideRecord()
	}
	state.replacedSize = 0
	if r.partial != nil {
		if _, state.replacedSize = r.partial.CountMissing(); state.isDividedAmongCoordinators() && !r.hasLongTransfer() {
			state.replacedSize = min(state.replacedSize, planner.RangeSize)
		}
	}
	r.state.Store(&state)
	if r.LinkDelay = max(r.LinkDelay, planner.GetLateTime(r.planner.Peers.GetLinkDuration()/2)-planner.ReadTimeout); r.relevance > queueError {
		r.LinkDelay = 0
	}
	now := time.Now()
	awaitsSearch := !now.Before(r.Deadline) && r.refresh.isFirstRunning() && r.failure == nil && r.planner.Peers.HasReplyWithin(peertable.ProbeTimeout)
	survey := r.surveyPeers(&state, &r.Plan)
	moveDeadline := r.newRouteTime.Add(planner.ReadTimeout)
	if awaitsSearch && state.view.Placement == nil {
		r.continueUntil(now.Add(resolver.RetryInterval))
	} else if !survey.LacksSources {
		r.continueUntil(moveDeadline)
	}
	awaitsMembers := survey.LacksSources && now.Before(moveDeadline)
	decision := r.StartDueAttempts(planner.Demand[planner.Target]{Count: 1, Concurrency: r.getConcurrency(survey.Load), Options: slices.Values(survey.Options), Load: survey.Load})
	if decision.IsFinal && (awaitsSearch || awaitsMembers) && now.Before(r.GetExpiry()) {
		decision.IsFinal = false
		r.WakeBy(now.Add(min(r.GetExpiry().Sub(now), planner.MaxBackoff)))
	}
	// Members that agree with the cache do not make a refresh unnecessary: they may all be former members with old maps.
	if !decision.IsFinal && (survey.LacksSources || decision.IsBlocked && !r.WasRefused()) {
		r.refresh.startIfDue(r.resolver, r.id.Volume, state.view.Placement, r.WakeBy)
	}
	return !decision.IsFinal
}

// continueUntil lets a read retry until deadline, which follows its first search or its first new route with 10 responsive members.
// Otherwise a read fails within 3 seconds, so the expiry moves only where that time cannot suffice.
func (r *recovery) continueUntil(deadline time.Time) {
	switch r.RetryDeadline = deadline; {
	case !deadline.After(r.Deadline):
	case r.planner.Peers.GetLeastDelay() > maxPromisedRoundTrip:
		r.ExtendDeadline(deadline) // A distant or busy client needs seconds for a search and its dials.
	case r.initial.view.Placement != nil:
		r.ExtendDeadline(deadline.Add(-planner.GraceTime)) // The promised bound runs from a move.
	}
}

// recordResult reports whether result ends the read.
func (r *recovery) recordResult(result *readResult) (isDone bool) {
	peer := transport.Peer(result.Key.Server)
	if result.Value.part != nil || result.Range.Size > 0 && errors.Is(result.Err, errcode.InvalidArgument) {
		r.recordRange(*result)
		return false
	}
	if result.Err == nil || r.refusals.isFinalReply(peer.ID, result.Err) {
		r.Finish(result.Attempt, planner.Succeeded)
		return true
	}
	state, outcome := *r.state.Load(), planner.Classify(result.Err)
	if route := r.resolver.ApplyCorrection(result.Value.placement, peer, result.Err); route != nil {
		state.sources = resolver.NewView(route).AppendSources(slices.Clip(state.sources), r.id.Key)
	}
	if state.recordSize = max(state.recordSize, result.Transfer.GetSize()); outcome == planner.Incomplete {
		if state.recordSize = max(state.recordSize, errcode.Convert(result.Err).RecordSize); state.recordSize == 0 {
			outcome = planner.Failed
		} else if errors.Is(result.Err, errcode.TooLarge) && getMaxRecordSize(r.ctx) != 0 {
			return true
		} else if !r.isHeaderOnly {
			if result.Err = admission.ReserveBuffer(r.ctx, int64(state.recordSize)); result.Err != nil {
				return true
			}
		}
	} else if errors.Is(result.Err, context.Canceled) {
		outcome = planner.Canceled // The transfer has reached its limit.
	}
	state.hasCoordinatorReply = state.hasCoordinatorReply || result.Key.Method == planner.Coordinated
	state.hasUnsyncedReply = state.hasUnsyncedReply || errors.Is(result.Err, errcode.NotSynced)
	r.state.Store(&state)
	r.Finish(result.Attempt, outcome)
	if received := result.Transfer.GetReceivedBody(); len(received) > 0 && errors.Is(result.Err, errcode.Corrupt) {
		r.discardRanges()
	} else if len(received) > 0 {
		r.divideRecord()
		r.collectBytes(result.Attempt, received)
	}
	isDeclined := outcome == planner.Incomplete || outcome == planner.Declined || outcome == planner.Canceled || outcome.IsOverload() && result.MaxDuration > 0
	if !isDeclined && getRelevance(result) > r.relevance {
		r.failure, r.relevance = result.Err, getRelevance(result)
	}
	return false
}

// relevance ranks the errors of attempts by how well they explain a failed read. Calls that wait for a missing quorum fill
// the windows and the coordinators' queues, so an overload of those may be only a symptom.
type relevance uint8

const (
	routeError relevance = iota + 1
	queueError
	serverError
	barrierError
	sourceRefusal
)

func getRelevance(result *readResult) relevance {
	switch outcome := planner.Classify(result.Err); {
	case outcome == planner.Misrouted:
		return routeError
	case errors.Is(result.Err, planner.ErrShed):
		return queueError
	case errors.Is(result.Err, errcode.NotSynced):
		return barrierError
	case outcome == planner.Refused && result.Key.Method == planner.Direct:
		return sourceRefusal
	}
	return serverError
}

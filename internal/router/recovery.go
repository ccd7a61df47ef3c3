package router

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// readRetryWindow is the time from its arrival, or from its first new route, in which a read is retried. It is the promised bound.
	readRetryWindow = 2 * time.Second
	// defaultReadTimeout applies if the context has no deadline. Only a responsive server is waited for that long.
	defaultReadTimeout = time.Minute
)

var errNoMember = errors.New("no member of the volume is reachable")

// reply is the value of an attempt that was chosen from placement.
type reply struct {
	photo     *Photo
	placement *clustermap.Placement
}

type (
	readAttempt = attempt.Attempt[target]
	readResult  = attempt.Result[target, reply]
)

// recovery drives a read whose first request failed, is slow or could not be sent. It supplies the options
// to the attempt planner, and refreshes the route while they do not help. One goroutine uses it.
type recovery struct {
	readOperation
	*attempt.Race[target, reply]
	ctx    context.Context
	cancel context.CancelFunc

	// state is what a starting attempt sends. Its sources are those of every route that the read has seen,
	// accepted by the cache or not.
	state   atomic.Pointer[readState]
	refresh *resolver.Task
	// refreshTime is the earliest start of the next refresh.
	refreshTime             time.Time
	hasNewRoute, lacksLease bool
	// hasCoordinatorError is set once a coordinator has tried the read and failed.
	hasCoordinatorError bool
	// isTrial is set if the read tries a stalled volume on behalf of the others.
	isTrial bool
	// declinedTargets has an element for each attempt that a coordinator has declined without trying.
	declinedTargets []target
	// stalledTargets have taken attempt.StallTimeout or longer to fail the read.
	stalledTargets []target
	refusals       credentialRefusals
	// failure is the most relevant error of an attempt, and refreshErr that of the latest refresh.
	failure, refreshErr error
}

// readState is what a read has learned. It is immutable.
type readState struct {
	view    resolver.View
	sources []transport.Peer
	// recordSize is zero until a reply has told it.
	recordSize int
	// hasFailure is set once a coordinator has failed the read.
	hasFailure bool
}

// getInitialDeadline returns the deadline of the inline attempt and of the recovery, until a new route extends it.
func (o readOperation) getInitialDeadline() time.Time { return o.arrivalTime.Add(readRetryWindow) }

func (o readOperation) newRecovery(ctx context.Context) *recovery {
	r := &recovery{readOperation: o}
	r.ctx, r.cancel = applyDefaultTimeout(ctx, defaultReadTimeout)
	r.Race = attempt.NewRace(r.ctx, o.planner, attempt.Policy{Deadline: o.getInitialDeadline(), CapsEstimates: true},
		func(ctx context.Context, started *readAttempt) (reply, error) {
			return o.runAttempt(ctx, started, *r.state.Load())
		})
	r.Discard = func(unused reply) { unused.photo.Release() }
	r.state.Store(new(readState))
	return r
}

func (r *recovery) run() (*Photo, error) {
	defer r.cancel()
	for r.ctx.Err() == nil && r.advanceRead() {
		var refreshDone <-chan struct{}
		if r.refresh != nil {
			refreshDone = r.refresh.Done
		}
		if result, hasResult := r.Wait(refreshDone); hasResult {
			if r.recordResult(result) {
				return result.Value.photo, result.Err
			}
		} else if r.refresh != nil && r.refresh.IsDone() {
			if r.refreshErr, r.refresh = r.refresh.Err, nil; isFinal(r.refreshErr) {
				return nil, r.refreshErr
			}
			// The promised bound runs from a move, of which the first new route is the sign.
			if r.refreshErr == nil && !r.hasNewRoute {
				r.Deadline, r.refreshTime, r.hasNewRoute = time.Now().Add(readRetryWindow), time.Time{}, true
			}
		}
	}
	if err := r.slot.CheckEviction(); err != nil {
		return nil, err
	}
	return nil, describeFailure(r.ctx, "read photo "+r.id.Redacted(), cmp.Or(r.failure, r.refreshErr, r.ctx.Err(), errNoMember))
}

// advanceRead starts the attempts and the refresh that are due. It returns false when the read has failed.
func (r *recovery) advanceRead() bool {
	view := r.Routes().GetView(r.id.Volume)
	var options []readOption
	isAbandoned := wait.IsClosed(peertable.GetAbandonment(r.ctx))
	shouldAttempt := !isAbandoned && r.shouldAttempt(view)
	if shouldAttempt {
		r.addSources(view, view)
		options = r.listOptions()
	}
	decision := r.Advance(attempt.Demand[target]{Count: 1, Options: slices.Values(options), HasSpareCapacity: r.hasSpareCapacity(view)})
	if isAbandoned && decision.IsBlocked {
		return false
	}
	now := time.Now()
	if !shouldAttempt && r.canCoordinatorHelp(view) {
		r.WakeBy(now.Add(resolver.RetryInterval))
	}
	r.yieldSlot(view, decision.IsBlocked)
	if !decision.IsBlocked {
		return true
	}
	if decision.IsFinal || now.After(r.Deadline) {
		// The first search may take longer than the window on a distant or busy client, to which nodes do reply.
		isSearching := r.refresh != nil && r.failure == nil && r.refreshErr == nil && r.planner.Peers.HasReplyWithin(peertable.ProbeTimeout)
		return isSearching || !decision.WakeTime.IsZero()
	}
	r.WakeBy(r.Deadline.Add(time.Nanosecond))
	// Members that agree with the cache do not make a refresh unnecessary: they may all be former members with old maps.
	if r.refresh == nil && (!r.WasRefused() || !r.canReachQuorum(view)) && !now.Before(r.refreshTime) {
		r.refresh, r.refreshTime = r.resolver.StartRefresh(r.id.Volume, view.Placement), now.Add(resolver.RetryInterval)
	}
	if r.refresh == nil && now.Before(r.refreshTime) {
		r.WakeBy(r.refreshTime)
	}
	return true
}

// shouldAttempt is false while only a new route or a returning member can help. Members that are silent here may
// still reach each other, so a few reads of the volume try while a coordinator can help.
func (r *recovery) shouldAttempt(view resolver.View) bool {
	switch {
	case r.canReachQuorum(view):
		return true
	case !r.canCoordinatorHelp(view):
		return false
	case !r.progress.isStalled():
		return true
	}
	r.isTrial = r.isTrial || r.progress.startTrial(time.Since(r.creationTime))
	return r.isTrial
}

// canCoordinatorHelp reports whether no coordinator has failed the read, or a responsive one is untried and has not lately
// lacked a lease. In a partition, a failure describes only its coordinator. Without a quorum, all soon lack a lease.
func (r *recovery) canCoordinatorHelp(view resolver.View) bool {
	return !r.hasCoordinatorError || slices.ContainsFunc(view.ListMembers(), func(member transport.Peer) bool {
		return r.getCoordinatorRound(target{coordinatorTarget, member}) == 0 &&
			!r.planner.Peers.IsSilent(member.Address) && !r.unsyncedServers.hasServer(member.ID, time.Now())
	})
}

// canReachQuorum reports whether enough holders of view for a lease or a reconstruction are not silent.
func (s *sharedState) canReachQuorum(view resolver.View) bool {
	isSilent := func(member transport.Peer) bool { return s.planner.Peers.IsSilent(member.Address) }
	return len(slices.DeleteFunc(view.ListMembers(), isSilent)) >= clustermap.QuorumSize
}

// hasSpareCapacity reports whether enough holders of view for a lease and a reconstruction reply without queueing.
func (s *sharedState) hasSpareCapacity(view resolver.View) bool {
	isBusy := func(member transport.Peer) bool {
		return s.planner.Peers.IsSilent(member.Address) || s.planner.Peers.EstimateCompletion(member.Address, 0) > admission.TargetDelay
	}
	return len(slices.DeleteFunc(view.ListMembers(), isBusy)) >= clustermap.QuorumSize
}

func (r *recovery) addSources(current, other resolver.View) {
	known := *r.state.Load()
	known.view, known.sources, known.recordSize = current, other.AppendSources(slices.Clip(known.sources), r.id.Key), max(known.recordSize, r.GetSize())
	r.state.Store(&known)
}

// listOptions orders the options so that each kind gets its turns: after every source has had one, two
// coordinators follow, not counting those that decline. Without a lease, a local reconstruction follows every other coordinator.
func (r *recovery) listOptions() []readOption {
	route := r.state.Load()
	size := route.recordSize
	options := r.rankCoordinators(route.view, route.sources, size)
	coordinatorCount := -len(r.declinedTargets)
	for _, option := range options {
		coordinatorCount += r.CountAttempts(option.Key)
	}
	slices.SortStableFunc(options, func(a, b readOption) int { return r.getCoordinatorRound(a.Key) - r.getCoordinatorRound(b.Key) })
	var others []readOption
	for _, source := range route.sources {
		others = append(others, r.newOption(directTarget, source, size))
	}
	// The next option decides when an attempt is late, so a slow source must not precede a fast one.
	r.rankOptions(others, largeSizeFactor*r.getMeanSize(), negligibleEstimate, clustermap.DataShardCount)
	if r.lacksLease && !r.WasRefused() && route.view.Placement.State == clustermap.Sealed {
		others = append(others, r.newOption(localTarget, transport.Peer{}, size))
	}
	// A stalling source must not precede a much faster reconstruction, except as the first attempt: a backlog would then cost tenfold.
	mayPostpone := len(options) > 0 && route.view.Placement.State == clustermap.Sealed &&
		slices.ContainsFunc(others, func(option readOption) bool { return r.CountAttempts(option.Key) > 0 })
	// getTurn returns the number of coordinators that precede the next attempt at option.
	getTurn := func(option readOption) int {
		if option.Key.kind == localTarget {
			return 2*r.CountAttempts(option.Key) + 1
		}
		// A stalling source waits for more coordinators than may be faulty. The read cannot afford it twice before them.
		if slices.Contains(r.stalledTargets, option.Key) || mayPostpone && option.Estimate > max(attempt.StallTimeout, attempt.GetLateTime(options[0].Estimate)) {
			return 2*r.CountAttempts(option.Key) + clustermap.ParityShardCount + 1
		}
		return 2 * r.CountAttempts(option.Key)
	}
	slices.SortStableFunc(others, func(a, b readOption) int { return getTurn(a) - getTurn(b) })
	dueCount := sort.Search(len(others), func(index int) bool { return getTurn(others[index]) > max(coordinatorCount, 0) })
	return slices.Concat(others[:dueCount], options, others[dueCount:])
}

// getCoordinatorRound counts the attempts at key. Once a coordinator has failed, one that has only declined is as promising as an untried one.
func (r *recovery) getCoordinatorRound(key target) int {
	if r.hasCoordinatorError && slices.Contains(r.declinedTargets, key) {
		return r.CountAttempts(key) - 1
	}
	return r.CountAttempts(key)
}

// recordResult reports whether result ends the read.
func (r *recovery) recordResult(result readResult) (isDone bool) {
	if result.Err == nil || r.refusals.isFinalReply(result.Key.peer.ID, result.Err) {
		r.Finish(result.Attempt, attempt.Succeeded)
		return true
	}
	if route := r.resolver.ApplyCorrection(result.Value.placement, result.Key.peer, result.Err); route != nil {
		r.addSources(r.state.Load().view, resolver.NewView(route))
	}
	known := *r.state.Load()
	known.recordSize = max(known.recordSize, errcode.Convert(result.Err).RecordSize)
	known.hasFailure = known.hasFailure || result.Key.kind == coordinatorTarget
	r.state.Store(&known)
	outcome := attempt.Classify(result.Err)
	r.Finish(result.Attempt, outcome)
	if result.Key.kind == coordinatorTarget && (errors.Is(result.Err, errcode.Busy) || outcome == attempt.Oversized || result.IsHedge && outcome == attempt.Refused) {
		r.declinedTargets = append(r.declinedTargets, result.Key)
	}
	if outcome == attempt.Oversized {
		return false
	}
	r.hasCoordinatorError = r.hasCoordinatorError || result.Key.kind == coordinatorTarget && (outcome == attempt.Failed || outcome == attempt.Unsynced)
	if time.Since(result.Transfer.StartTime) >= attempt.StallTimeout {
		r.stalledTargets = append(r.stalledTargets, result.Key)
	}
	if outcome == attempt.Unsynced {
		r.lacksLease = true
		r.unsyncedServers.addServer(result.Key.peer.ID)
	}
	// Only an overload explains a read better than an earlier error does, or than a later overload.
	if r.failure == nil || outcome != attempt.Misrouted && (r.WasRefused() == (outcome == attempt.Refused)) {
		r.failure = result.Err
	}
	return false
}

package router

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/peerhealth"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	// defaultReadTimeout applies if the context has no deadline. Only a responsive server is waited for that long.
	defaultReadTimeout = time.Minute
	// readRetryWindow is the time, from its start or its first new route, after which a read starts no new round.
	readRetryWindow = 2 * time.Second
	// maxCoordinatorFailureCount is the number of failed reconstructions after which a read that is past
	// readRetryWindow does not finish its round.
	maxCoordinatorFailureCount = 3
	// maxRefreshWait is the time after which a read stops waiting for a refresh.
	maxRefreshWait = 3 * time.Second
	// The interval between two rounds doubles from minRetryInterval to maxRetryInterval.
	minRetryInterval = 25 * time.Millisecond
	maxRetryInterval = 200 * time.Millisecond
	// maxPollRate bounds the timer wake-ups per second of all recoveries, whatever the backlog.
	maxPollRate = 20_000
)

var errNoMember = errors.New("no member of the volume is reachable")

// recovery drives a read whose first request failed, is slow or could not be sent. It works in rounds:
// a round makes each attempt at most once, and ends with a refresh of the route. Only the goroutine of
// run uses its fields.
type recovery struct {
	readOperation
	results chan *attemptResult

	// sources holds the direct sources of every route that the read has seen, accepted by the cache or not.
	sources []transport.Peer
	// pending holds the attempt in flight at each peer.
	pending     map[transport.Peer]*peerhealth.Transfer
	lastAttempt attempt
	lastStart   time.Time
	refresh     *resolver.Task

	// routeDelay is the age of the read when a refresh first succeeded, or zero.
	routeDelay time.Duration

	round                   roundState
	retryInterval           time.Duration
	coordinatorFailureCount int
	wasOverloaded           bool
	// largeRecordSize and refusalTime are set once a server has refused a hedge because of the photo's size.
	largeRecordSize int
	refusalTime     time.Time
	// One coordinator may decline the read. isReplacementDue is set from then until the next attempt.
	wasDeclined, isReplacementDue bool
	// peersWithoutLease holds the distinct members that have replied errcode.NoLease.
	peersWithoutLease []transport.Peer
	// failure is the most relevant error of an attempt, and refreshErr that of the latest refresh.
	failure, refreshErr error
}

type roundState struct {
	started             map[attempt]bool
	overloadCount       int
	hasRefreshed        bool
	hasAskedCoordinator bool
}

func newRoundState() roundState {
	return roundState{started: map[attempt]bool{}}
}

func newRecovery(operation readOperation, results chan *attemptResult) *recovery {
	return &recovery{
		readOperation: operation,
		results:       results,
		pending:       map[transport.Peer]*peerhealth.Transfer{},
		lastStart:     operation.startTime,
		round:         newRoundState(),
		retryInterval: minRetryInterval,
	}
}

func (r *recovery) run(ctx context.Context) (*Photo, error) {
	ctx, cancel := applyDefaultTimeout(ctx, defaultReadTimeout)
	defer cancel()
	r.recoveryCount.Add(1)
	defer r.recoveryCount.Add(-1)
	pollTimer := time.NewTimer(peerhealth.PollInterval)
	for ctx.Err() == nil && r.advanceRound(ctx) {
		pollTimer.Reset(max(peerhealth.PollInterval, time.Duration(r.recoveryCount.Load())*time.Second/maxPollRate))
		var refreshDone <-chan struct{}
		if r.refresh != nil {
			refreshDone = r.refresh.Done
		}
		select {
		case result := <-r.results:
			if result.err == nil || isFinal(result.err) {
				return result.photo, result.err
			}
			r.recordFailure(result)
		case <-refreshDone:
			if isFinal(r.refresh.Err) {
				return nil, r.refresh.Err
			}
			r.finishRefresh()
		case <-pollTimer.C:
		case <-ctx.Done():
		}
	}
	return nil, describeFailure(ctx, "read photo "+r.id.Redacted(), cmp.Or(r.failure, r.refreshErr, ctx.Err(), errNoMember))
}

// advanceRound starts the next attempt, refresh or round if it is due. It returns false when the read has failed.
func (r *recovery) advanceRound(ctx context.Context) bool {
	view := r.Routes().GetView(r.id.Volume)
	r.sources = view.AppendSources(r.sources, r.id.Key)
	isWaiting := r.probePending(view)
	elapsed := time.Since(r.startTime)
	if elapsed >= r.hedges.GetOutlierDelay() || r.round.hasRefreshed {
		// Otherwise the reads of a silent server or an unreadable volume would starve the others. Their
		// time is not queueing in this process, so it must not shrink the window either.
		r.releaseSlot(0)
	}
	elapsed -= r.routeDelay
	if elapsed >= readRetryWindow && r.coordinatorFailureCount >= maxCoordinatorFailureCount {
		return isWaiting
	}
	// Most calls start nothing, so the coordinators are ranked only once an attempt is due.
	next, found := r.chooseAttempt(view, view.ListMembers())
	if found && r.mayStart(next, isWaiting) {
		if next, found = r.chooseAttempt(view, r.deferPeersWithoutLease(r.rankCoordinators(view))); found {
			r.startAttempt(ctx, next, view, isWaiting)
		}
		return true
	}
	if found && isWaiting {
		return true
	}
	if !found && !r.round.hasRefreshed {
		r.startRefresh(view)
	}
	if !found && !isWaiting {
		if suspect, found := r.chooseSuspectSource(); found {
			r.startAttempt(ctx, suspect, view, false)
			return true
		}
	}
	if elapsed >= readRetryWindow {
		return isWaiting || r.refresh != nil && elapsed < maxRefreshWait
	}
	if time.Since(r.lastStart) >= r.retryInterval {
		r.round, r.lastStart = newRoundState(), time.Now()
		r.retryInterval = min(2*r.retryInterval, maxRetryInterval)
	}
	return true
}

// deferPeersWithoutLease moves those coordinators to the end, because a round may ask only the first one.
func (r *recovery) deferPeersWithoutLease(coordinators []transport.Peer) []transport.Peer {
	for _, peer := range r.peersWithoutLease {
		if index := slices.Index(coordinators, peer); index >= 0 {
			coordinators = append(slices.Delete(coordinators, index, index+1), peer)
		}
	}
	return coordinators
}

// probePending probes the peers of the slow attempts, and reports whether any attempt is in flight at
// a peer that is not suspect.
func (r *recovery) probePending(view resolver.View) (isWaiting bool) {
	silentCount := 0
	for peer, transfer := range r.pending {
		switch {
		case peer == localPeer:
		case r.prober.IsSuspect(peer.Address):
			silentCount++
		case time.Since(transfer.StartTime) >= r.hedges.GetProbeDelay():
			r.prober.StartProbe(peer.Address)
		}
	}
	if silentCount > 0 {
		// Failures are correlated, and finding each silent member in turn would take too long.
		r.probeMembers(view)
	}
	return silentCount < len(r.pending)
}

func (s *sharedState) probeMembers(view resolver.View) {
	for _, member := range view.ListMembers() {
		s.prober.StartProbe(member.Address)
	}
}

// startRefresh rechecks the suspect marks, and searches for another route. Members that agree with the
// cache do not make that unnecessary: they may all be former members with old maps.
func (r *recovery) startRefresh(view resolver.View) {
	r.round.hasRefreshed = true
	r.probeMembers(view)
	if r.refresh == nil {
		r.refresh = r.resolver.StartRefresh(r.id.Volume, view.Placement)
	}
}

// finishRefresh probes all members of a route that has arrived late. That opens their connections and finds
// the silent ones while the first attempt runs.
func (r *recovery) finishRefresh() {
	if r.refreshErr, r.refresh = r.refresh.Err, nil; r.refreshErr != nil {
		return
	}
	elapsed := time.Since(r.startTime)
	if r.routeDelay = cmp.Or(r.routeDelay, elapsed); elapsed >= r.prober.GetSilenceTimeout() {
		r.probeMembers(r.Routes().GetView(r.id.Volume))
	}
}

func (r *recovery) recordFailure(result *attemptResult) {
	delete(r.pending, result.peer)
	if route := r.resolver.ApplyCorrection(result.placement, result.peer, result.err); route != nil {
		r.sources = resolver.NewView(route).AppendSources(r.sources, r.id.Key)
	}
	switch errcode.Classify(result.err) {
	case errcode.TooLarge:
		if r.largeRecordSize == 0 {
			// A server of an earlier release does not send the size.
			r.largeRecordSize, r.refusalTime = max(errcode.Convert(result.err).RecordSize, protocol.MaxHedgedRecordSize+1), time.Now()
			delete(r.round.started, result.attempt)
		}
	case errcode.Moved, errcode.WrongServer, errcode.Unreachable:
		r.failure = cmp.Or(r.failure, result.err)
	case errcode.NoLease:
		if r.failure = result.err; !slices.Contains(r.peersWithoutLease, result.peer) {
			r.peersWithoutLease = append(r.peersWithoutLease, result.peer)
		}
	case errcode.Overloaded:
		if result.kind == coordinatorAttempt && !r.wasDeclined {
			r.wasDeclined, r.isReplacementDue = true, true
			return
		}
		r.round.overloadCount++
		r.wasOverloaded = true
		fallthrough
	default:
		if r.failure = result.err; result.kind == coordinatorAttempt {
			r.coordinatorFailureCount++
		}
	}
}

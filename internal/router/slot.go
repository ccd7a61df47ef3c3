package router

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// volumeProgress tells a volume that answers no reads from one that is only slow. Its times are since creationTime.
type volumeProgress struct {
	// answerTime is the end of the last read that got an answer, and stallTime the start of the last one that yielded.
	answerTime, stallTime atomic.Int64
	nextTrialTime         atomic.Int64
}

// isStalled reports whether a read has yielded since the last answer. It is false if p is nil.
func (p *volumeProgress) isStalled() bool {
	return p != nil && p.stallTime.Load() > p.answerTime.Load()
}

// startTrial returns true at most once per resolver.RetryInterval.
func (p *volumeProgress) startTrial(now time.Duration) bool {
	next := p.nextTrialTime.Load()
	return int64(now) >= next && p.nextTrialTime.CompareAndSwap(next, int64(now+resolver.RetryInterval))
}

func (s *sharedState) getProgress(volume clustermap.VolumeID) *volumeProgress {
	value, found := s.volumeProgress.Load(volume)
	if !found {
		value, _ = s.volumeProgress.LoadOrStore(volume, new(volumeProgress))
	}
	return value.(*volumeProgress)
}

// executeRead runs operation in a slot of admission.RoutedRead. The reads of a stalled volume yield theirs at once.
// If each held it until it is late, a few hundred of them per second would occupy all slots.
func (r *Reader) executeRead(ctx context.Context, operation readOperation) (*Photo, error) {
	err := validateID(operation.id)
	if err != nil {
		return nil, err
	}
	operation.Reader, operation.arrivalTime = r, time.Now()
	if operation.slot, err = r.config.Admission.Admit(ctx, admission.RoutedRead); errors.Is(err, errcode.Overloaded) {
		return nil, err
	} else if err != nil {
		return nil, describeFailure(ctx, "read photo "+operation.id.Redacted(), err)
	}
	defer operation.slot.Release()
	operation.startTime = time.Now()
	ctx, cancelRead := deferCancellation(ctx, operation.startTime)
	defer cancelRead()
	view := r.Routes().GetView(operation.id.Volume)
	// An invented volume gets no entry. Its read yields while it waits for a route.
	if view.Placement == nil {
		return operation.readPhoto(ctx, view)
	}
	operation.progress = r.getProgress(operation.id.Volume)
	if operation.progress.isStalled() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		operation.slot.Yield(cancel)
	}
	photo, err := operation.readPhoto(ctx, view)
	if err == nil || errors.Is(err, errcode.NotFound) {
		operation.progress.answerTime.Store(int64(time.Since(r.creationTime)))
	}
	return photo, err
}

// yieldSlot frees the slot of a read that is blocked or late, so that a silent server cannot starve the other reads.
func (r *recovery) yieldSlot(view resolver.View, isBlocked bool) {
	estimate := r.planner.Peers.EstimateCompletion("", r.getMeanSize()) * clustermap.ShardCount
	// A client's slots must not all wait for the slowest servers. A server has few slots, and only they limit the work
	// that it accepts, so its time has no cap: in an overload, every read would reach one. Nor has that of a client with a backlog.
	lateTime := r.startTime.Add(attempt.GetWatchDelay(estimate))
	if r.config.ServerID != 0 || r.hasBacklog(view) {
		lateTime = r.startTime.Add(attempt.GetLateTime(estimate))
	}
	if !isBlocked && time.Now().Before(lateTime) {
		r.WakeBy(lateTime)
		return
	}
	if r.slot.Yield(r.cancel) && r.progress != nil {
		r.progress.stallTime.Store(int64(r.startTime.Sub(r.creationTime)))
	}
}

// hasBacklog reports whether view has a quorum, and most of its members are silent or have a full congestion window.
// Further reads would then only wait, and use the CPU time that the replies need. The faulty members of a volume
// cannot cause that alone, and neither can a process that is merely late.
func (s *sharedState) hasBacklog(view resolver.View) bool {
	isAccepting := func(member transport.Peer) bool {
		return !s.planner.Peers.IsSilent(member.Address) && !s.planner.Peers.IsCongested(member.Address)
	}
	return len(slices.DeleteFunc(view.ListMembers(), isAccepting)) > clustermap.ShardCount/2 && s.canReachQuorum(view)
}

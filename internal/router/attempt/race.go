// Package attempt runs the calls that a planner.Plan chooses. See docs/read-path.md.
package attempt

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// Planner is what the operations of one process share.
type Planner struct {
	Peers  *peertable.Table
	Budget planner.Budget
}

// VerifyHint probes an address that another process has found to be late. In an overload every reply has
// such hints, so their probes are optional work.
func (p *Planner) VerifyHint(address string) {
	if cost := planner.GetCost(1, 0); address != "" && p.Budget.CanSpend(time.Now(), cost) && p.Peers.StartProbe(address) {
		p.Budget.Spend(cost)
	}
}

// Attempt is one call of an option.
type Attempt[Key comparable] struct {
	planner.Option[Key]
	// MaxDuration and IsHedge are those of planner.Decision.
	MaxDuration time.Duration
	IsHedge     bool
	// Deadline is when no queue should start the call any more.
	Deadline time.Time
	Transfer peertable.Transfer
	// Range is the part of the record that the attempt of a read requests, and RangeIndex that of planner.Progress.
	Range      planner.ByteRange
	RangeIndex int
	// wasCanceled is set once the plan expects no result.
	wasCanceled bool
}

// AcquireSlot waits for the window of the attempt's destination. After a success, the caller calls ReleaseSlot.
func (a *Attempt[Key]) AcquireSlot(ctx context.Context, peers *peertable.Table) error {
	return peers.AcquireSlot(ctx, a.Address, a.Class, &a.Transfer, a.Deadline)
}

// ReleaseSlot takes the context and the error of the call.
func (a *Attempt[Key]) ReleaseSlot(ctx context.Context, err error) {
	outcome := planner.Classify(err)
	switch {
	case err != nil && ctx.Err() != nil:
		outcome = a.Transfer.ClassifyCancellation()
	// These say nothing of the peer's health.
	case outcome == planner.Refused && a.MaxDuration > 0, errors.Is(err, errcode.NotFound), errors.Is(err, admission.ErrMemoryExhausted):
		outcome = planner.Declined
	}
	a.Transfer.ReleaseSlot(outcome)
}

// Result is the end of an attempt.
type Result[Key comparable, Value any] struct {
	*Attempt[Key]
	Value Value
	Err   error
}

// Race runs the attempts of one plan. One goroutine calls its methods, except Deliver.
type Race[Key comparable, Value any] struct {
	planner.Plan[Key]
	peers *peertable.Table
	// ctx ends the attempts.
	ctx  context.Context
	call func(context.Context, *Attempt[Key]) (Value, error)
	// Discard, if set, receives the value of each attempt that ends after the race.
	Discard func(Value)
	// Prepare, if set, is called on the race's goroutine before each attempt starts.
	Prepare func(*Attempt[Key])

	attempts []*Attempt[Key]
	results  chan Result[Key, Value]
	changed  <-chan struct{}
	// decision is the last one of StartDueAttempts.
	decision planner.Decision[Key]
	timer    *time.Timer
}

// NewRace returns a race that runs call for each attempt. The caller must cancel ctx when it has its results,
// and that of a read with peertable.ErrFinished.
func NewRace[Key comparable, Value any](
	ctx context.Context, shared *Planner, policy planner.Policy, call func(context.Context, *Attempt[Key]) (Value, error),
) *Race[Key, Value] {
	return &Race[Key, Value]{
		Plan: planner.Plan[Key]{Policy: policy, Budget: &shared.Budget}, peers: shared.Peers, ctx: ctx, call: call, results: make(chan Result[Key, Value]),
	}
}

// Adopt adds an attempt that the caller runs itself, and ends with Deliver or Finish.
func (r *Race[Key, Value]) Adopt(started *Attempt[Key]) {
	r.RecordStart(started.Option, started.Transfer.StartTime)
	r.attempts = append(r.attempts, started)
}

// Deliver passes result to Wait, or discards it if the race ends first.
func (r *Race[Key, Value]) Deliver(result Result[Key, Value]) {
	select {
	case r.results <- result:
	case <-r.ctx.Done():
		if r.Discard != nil {
			r.Discard(result.Value)
		}
	}
}

// Finish must follow each result of Wait.
func (r *Race[Key, Value]) Finish(finished *Attempt[Key], outcome planner.Outcome) {
	if finished.wasCanceled {
		return
	}
	r.attempts = slices.DeleteFunc(r.attempts, func(other *Attempt[Key]) bool { return other == finished })
	r.RecordEnd(finished.Key, outcome, time.Now())
	if size := finished.Transfer.GetSize(); (outcome == planner.Succeeded || outcome == planner.Incomplete) && size > 0 {
		r.Budget.RecordUseful(size)
	}
}

// ListAttempts returns those in flight.
func (r *Race[Key, Value]) ListAttempts() []*Attempt[Key] { return slices.Clone(r.attempts) }

// CancelAttempt removes an attempt in flight from the plan. Unless it belongs to a read, its call lasts until the race ends.
func (r *Race[Key, Value]) CancelAttempt(running *Attempt[Key]) {
	r.Finish(running, planner.Canceled)
	if running.wasCanceled = true; running.Transfer.Cancel != nil {
		running.Transfer.Cancel()
	}
}

// GetSize returns the largest reply size that an attempt in flight has learned, or zero.
func (r *Race[Key, Value]) GetSize() (size int) {
	for _, running := range r.attempts {
		size = max(size, running.Transfer.GetSize())
	}
	return size
}

func (r *Race[Key, Value]) findAttempt(key Key) int {
	return slices.IndexFunc(r.attempts, func(running *Attempt[Key]) bool { return running.Key == key })
}

// IsUnresponsive implements planner.Observer.
func (r *Race[Key, Value]) IsUnresponsive(address string) bool {
	return r.peers.IsUnresponsive(address)
}

// GetProgress implements planner.Observer.
func (r *Race[Key, Value]) GetProgress(key Key, now time.Time) planner.Progress {
	running := r.attempts[r.findAttempt(key)]
	progress := running.Transfer.GetProgress(now)
	progress.RangeIndex = running.RangeIndex
	progress.IsLinkLimited = r.Kind == planner.Reading && running.Address != "" && r.peers.CheckLinkLimit(running.Address, &running.Transfer)
	return progress
}

// StartDueAttempts carries out every action that is due, and returns the decision to wait.
func (r *Race[Key, Value]) StartDueAttempts(demand planner.Demand[Key]) planner.Decision[Key] {
	r.changed = r.peers.Changed()
	for {
		now := time.Now()
		switch r.decision = r.ChooseNextAttempt(demand, r, now); r.decision.Action {
		case planner.Wait:
			return r.decision
		case planner.Start:
			r.launchAttempt(now)
		case planner.Cancel:
			r.CancelAttempt(r.attempts[r.findAttempt(r.decision.Option.Key)])
		case planner.StartProbe:
			r.peers.ProbeWhileCalling(r.decision.Option.Address)
		case planner.StartAllProbes:
			for option := range demand.Options {
				if option.Address != "" {
					r.peers.StartProbe(option.Address)
				}
			}
		}
	}
}

func (r *Race[Key, Value]) launchAttempt(now time.Time) {
	started := &Attempt[Key]{Option: r.decision.Option, MaxDuration: r.decision.MaxDuration, IsHedge: r.decision.IsHedge}
	if r.Prepare != nil {
		r.Prepare(started)
	}
	started.Transfer.StartTime, started.Deadline = now, r.GetStartDeadline(now)
	r.attempts = append(r.attempts, started)
	ctx := r.ctx
	if r.Kind == planner.Reading {
		ctx, started.Transfer.Cancel = context.WithCancel(ctx)
		started.Transfer.Caller = r.ctx
	}
	go func() {
		growStack()
		result := Result[Key, Value]{Attempt: started}
		if result.Err = started.AcquireSlot(ctx, r.peers); result.Err == nil {
			result.Value, result.Err = r.call(ctx, started)
			started.ReleaseSlot(ctx, result.Err)
		}
		r.Deliver(result)
	}()
}

// WakeBy makes the next Wait return no later than wakeTime.
func (r *Race[Key, Value]) WakeBy(wakeTime time.Time) { r.decision.WakeBy(wakeTime) }

// Wait follows StartDueAttempts. It returns without a result if the decision may have changed, if event is closed, or if the
// race's context ends.
func (r *Race[Key, Value]) Wait(event <-chan struct{}) (result Result[Key, Value], hasResult bool) {
	var timeout <-chan time.Time
	if wakeTime := r.decision.WakeTime; !wakeTime.IsZero() {
		if r.timer == nil {
			r.timer = time.NewTimer(time.Until(wakeTime))
		} else {
			r.timer.Reset(time.Until(wakeTime))
		}
		timeout = r.timer.C
	}
	select {
	case result = <-r.results:
		return result, !result.wasCanceled || result.Err == nil
	case <-timeout:
	case <-r.changed:
	case <-event:
	case <-r.ctx.Done():
	}
	return result, false
}

// growStack gives a new goroutine the stack of a call while it has no frames. The runtime would otherwise double
// the stack several times in the middle of the call, and each time adjust every frame.
//
//go:noinline
func growStack() {
	var frame [5 << 10]byte
	runtime.KeepAlive(&frame)
}

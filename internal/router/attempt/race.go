package attempt

import (
	"context"
	"iter"
	"runtime"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
)

// maxWatchDelay bounds the time until the peer of an idle attempt is probed, however slow the other peers are.
const maxWatchDelay = 100 * time.Millisecond

// GetWatchDelay returns the idle time after which the peer of an attempt with the given estimate is probed.
func GetWatchDelay(estimate time.Duration) time.Duration {
	return min(GetLateTime(estimate), maxWatchDelay)
}

// Planner is what the operations of one process share.
type Planner struct {
	Peers  *peertable.Table
	Budget Budget
}

// VerifyHint probes an address that another process has found to be late. In an overload every reply has
// such hints, so their probes are optional work.
func (p *Planner) VerifyHint(address string) {
	if cost := GetCost(1, 0); address != "" && p.Budget.CanSpend(time.Now(), cost) && p.Peers.Watch(address) {
		p.Budget.Spend(cost)
	}
}

// Attempt is one call of an option.
type Attempt[Key comparable] struct {
	Option[Key]
	// MaxDuration and IsHedge are those of Decision.
	MaxDuration time.Duration
	IsHedge     bool
	Transfer    peertable.Transfer
	// Cancel ends the call. An adopted attempt needs it if Policy.CapsEstimates is set.
	Cancel context.CancelFunc
	// wasSilent is set for a last resort, and wasCanceled by cancelSurplus.
	wasSilent, wasCanceled bool
}

// Result is the end of an attempt.
type Result[Key comparable, Value any] struct {
	*Attempt[Key]
	Value Value
	Err   error
}

// Race runs the attempts of one Plan. One goroutine calls its methods, except Deliver.
type Race[Key comparable, Value any] struct {
	Plan[Key]
	peers *peertable.Table
	// ctx ends the attempts.
	ctx  context.Context
	call func(context.Context, *Attempt[Key]) (Value, error)
	// Discard, if set, receives the value of each attempt that ends after the race.
	Discard func(Value)

	pending  []*Attempt[Key]
	statuses []Status
	results  chan Result[Key, Value]
	changed  <-chan struct{}
	wakeTime time.Time
	timer    *time.Timer
}

// NewRace returns a race that runs call for each attempt. The caller must cancel ctx when it has its results.
func NewRace[Key comparable, Value any](
	ctx context.Context, planner *Planner, policy Policy, call func(context.Context, *Attempt[Key]) (Value, error),
) *Race[Key, Value] {
	return &Race[Key, Value]{
		Plan: Plan[Key]{Policy: policy, Budget: &planner.Budget}, peers: planner.Peers, ctx: ctx, call: call, results: make(chan Result[Key, Value]),
	}
}

// Adopt adds an attempt that the caller runs itself, and ends with Deliver or Finish.
func (r *Race[Key, Value]) Adopt(started *Attempt[Key]) {
	r.RecordStart(started.Key, started.Transfer.StartTime)
	r.pending = append(r.pending, started)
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
func (r *Race[Key, Value]) Finish(finished *Attempt[Key], outcome Outcome) {
	r.pending = slices.DeleteFunc(r.pending, func(other *Attempt[Key]) bool { return other == finished })
	r.RecordEnd(time.Now(), finished.Key, outcome)
	if size := finished.Transfer.GetSize(); outcome == Succeeded && size > 0 {
		r.Budget.RecordUseful(size)
	}
}

// CountPending returns the number of attempts in flight, at silent peers too.
func (r *Race[Key, Value]) CountPending() int { return len(r.pending) }

// GetSize returns the largest reply size that an attempt in flight has learned, or zero.
func (r *Race[Key, Value]) GetSize() (size int) {
	for _, running := range r.pending {
		size = max(size, running.Transfer.GetSize())
	}
	return size
}

// Advance starts every attempt that is due, and returns the decision after the last.
func (r *Race[Key, Value]) Advance(demand Demand[Key]) Decision[Key] {
	r.changed = r.peers.Changed()
	for {
		now := time.Now()
		r.statuses = r.statuses[:0]
		for _, running := range r.pending {
			status := Status{Estimate: running.Estimate, IsSilent: r.peers.IsSilent(running.Address), Age: now.Sub(running.Transfer.StartTime)}
			// A last resort gets a moment to reply before the next.
			status.IsSilent = status.IsSilent && (!running.wasSilent || status.Age >= maxWatchDelay)
			status.IdleTime, status.RemainingTime = running.Transfer.GetProgress(now)
			// watchPeers repeats the decision within maxWatchDelay.
			status.IsLinkLimited = r.CapsEstimates && running.Address != "" && !status.IsSilent && status.IdleTime < StallTimeout &&
				r.peers.CheckLinkLimit(running.Address, &running.Transfer)
			r.statuses = append(r.statuses, status)
		}
		r.cancelSurplus()
		decision := r.Decide(now, demand, r.statuses, r.peers.IsSilent)
		if decision.Start == nil {
			r.wakeTime = decision.WakeTime
			r.watchPeers(now, demand.Options)
			return decision
		}
		r.launchAttempt(decision, now)
	}
}

// cancelSurplus ends the other attempts if the transfer that will finish first is limited by the link, which they share.
func (r *Race[Key, Value]) cancelSurplus() {
	first := -1
	for index, status := range r.statuses {
		if status.RemainingTime > 0 && (first < 0 || status.RemainingTime < r.statuses[first].RemainingTime) {
			first = index
		}
	}
	if first < 0 || !r.statuses[first].IsLinkLimited {
		return
	}
	for index, running := range r.pending {
		if index != first {
			running.wasCanceled = true
			running.Cancel()
			r.clearAttempt(running.Key)
		}
	}
	r.pending, r.statuses = append(r.pending[:0], r.pending[first]), append(r.statuses[:0], r.statuses[first])
}

// Start begins an attempt that the caller has chosen.
func (r *Race[Key, Value]) Start(option Option[Key]) {
	now := time.Now()
	r.RecordStart(option.Key, now)
	r.launchAttempt(Decision[Key]{Start: &option}, now)
}

func (r *Race[Key, Value]) launchAttempt(decision Decision[Key], now time.Time) {
	started := &Attempt[Key]{Option: *decision.Start, MaxDuration: decision.MaxDuration, IsHedge: decision.IsHedge, wasSilent: r.peers.IsSilent(decision.Start.Address)}
	started.Transfer.StartTime, started.Transfer.Deadline = now, r.Deadline
	r.pending = append(r.pending, started)
	ctx := r.ctx
	if r.CapsEstimates {
		ctx, started.Cancel = context.WithCancel(ctx)
	}
	go func() {
		growStack()
		value, err := r.call(ctx, started)
		r.Deliver(Result[Key, Value]{started, value, err})
	}()
}

// watchPeers has the peers of idle attempts probed.
func (r *Race[Key, Value]) watchPeers(now time.Time, options iter.Seq[Option[Key]]) {
	isAnyInDoubt := false
	for _, running := range r.pending {
		if running.Address == "" {
			continue
		}
		idleTime, _ := running.Transfer.GetProgress(now)
		delay := GetWatchDelay(running.Estimate) - idleTime
		if delay <= 0 {
			r.peers.Watch(running.Address)
			isAnyInDoubt = isAnyInDoubt || r.peers.GetSilenceDuration(running.Address) >= r.peers.GetSilenceTimeout(running.Address)/2
			delay = min(max(idleTime/2, peertable.QuietTime), maxWatchDelay)
		}
		r.WakeBy(now.Add(delay))
	}
	// Failures are correlated, and finding each silent option in turn would take too long.
	if isAnyInDoubt && !r.Widens {
		for option := range options {
			if option.Address != "" {
				r.peers.Watch(option.Address)
			}
		}
	}
}

// WakeBy makes the next Wait return no later than wakeTime.
func (r *Race[Key, Value]) WakeBy(wakeTime time.Time) {
	if r.wakeTime.IsZero() || wakeTime.Before(r.wakeTime) {
		r.wakeTime = wakeTime
	}
}

// Wait follows Advance. It returns without a result if the decision may have changed, if event is closed, or if the
// race's context ends.
func (r *Race[Key, Value]) Wait(event <-chan struct{}) (result Result[Key, Value], hasResult bool) {
	var timeout <-chan time.Time
	if !r.wakeTime.IsZero() {
		if r.timer == nil {
			r.timer = time.NewTimer(time.Until(r.wakeTime))
		} else {
			r.timer.Reset(time.Until(r.wakeTime))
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

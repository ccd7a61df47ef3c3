package attempt

import (
	"context"
	"iter"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
)

const (
	// maxWatchDelay bounds the time until the peer of an idle attempt is probed, however slow the other peers are.
	maxWatchDelay = 100 * time.Millisecond
	// decisionLifetimePerRace is far above the CPU time of one decision. See Planner.getDecisionLifetime.
	decisionLifetimePerRace = 2 * time.Millisecond
)

// GetWatchDelay returns the idle time after which the peer of an attempt with the given estimate is probed.
func GetWatchDelay(estimate time.Duration) time.Duration {
	return min(GetLateTime(estimate), maxWatchDelay)
}

// Planner is what the operations of one process share.
type Planner struct {
	Peers           *peertable.Table
	Budget          Budget
	SchedulingDelay SchedulingDelay
	// waitingCount is the number of races in Race.Wait.
	waitingCount atomic.Int64
}

// getDecisionLifetime returns the time for which a decision is not repeated only because estimates may have changed.
// With a fixed time, a backlog would use the CPU that its replies need, and so sustain itself.
func (p *Planner) getDecisionLifetime() time.Duration {
	return min(time.Duration(p.waitingCount.Load())*decisionLifetimePerRace, StallTimeout)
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
	// wasSilent is set for a last resort.
	wasSilent bool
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
	planner *Planner
	peers   *peertable.Table
	// ctx ends the attempts.
	ctx  context.Context
	call func(context.Context, *Attempt[Key]) (Value, error)
	// Discard, if set, receives the value of each attempt that ends after the race.
	Discard func(Value)

	pending  []*Attempt[Key]
	statuses []Status
	results  chan Result[Key, Value]
	changed  <-chan struct{}
	// options and decisionTime are those of the last Advance.
	options      iter.Seq[Option[Key]]
	decisionTime time.Time
	// wakeTime ends Wait, and watchTime is that of the next watchPeers. Either may be zero.
	wakeTime, watchTime time.Time
	timer               *time.Timer
}

// NewRace returns a race that runs call for each attempt. The caller must cancel ctx when it has its results.
func NewRace[Key comparable, Value any](
	ctx context.Context, planner *Planner, policy Policy, call func(context.Context, *Attempt[Key]) (Value, error),
) *Race[Key, Value] {
	return &Race[Key, Value]{
		Plan: Plan[Key]{Policy: policy, Budget: &planner.Budget}, planner: planner, peers: planner.Peers, ctx: ctx, call: call, results: make(chan Result[Key, Value]),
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
			r.statuses = append(r.statuses, status)
		}
		decision := r.Decide(now, demand, r.statuses, r.peers.IsSilent)
		if decision.Start == nil {
			r.options, r.decisionTime, r.wakeTime = demand.Options, now, decision.WakeTime
			r.watchPeers(now)
			return decision
		}
		r.launchAttempt(decision, now)
	}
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
	go func() {
		growStack()
		value, err := r.call(r.ctx, started)
		r.Deliver(Result[Key, Value]{started, value, err})
	}()
}

// watchPeers has the peers of idle attempts probed.
func (r *Race[Key, Value]) watchPeers(now time.Time) {
	isAnyInDoubt := false
	r.watchTime = time.Time{}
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
		r.watchTime = getEarlierTime(r.watchTime, now.Add(delay))
		if silentTime := running.Transfer.StartTime.Add(maxWatchDelay); running.wasSilent && r.decisionTime.Before(silentTime) {
			r.WakeBy(silentTime)
		}
	}
	// Failures are correlated, and finding each silent option in turn would take too long.
	if isAnyInDoubt && !r.Widens {
		for option := range r.options {
			if option.Address != "" {
				r.peers.Watch(option.Address)
			}
		}
	}
}

// WakeBy makes the next Wait return no later than wakeTime.
func (r *Race[Key, Value]) WakeBy(wakeTime time.Time) {
	r.wakeTime = getEarlierTime(r.wakeTime, wakeTime)
}

// getEarlierTime treats the zero time as never.
func getEarlierTime(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}

// Wait follows Advance. It returns without a result if the decision may have changed, if event is closed, or if the
// race's context ends.
func (r *Race[Key, Value]) Wait(event <-chan struct{}) (result Result[Key, Value], hasResult bool) {
	defer r.planner.waitingCount.Add(-1)
	r.planner.waitingCount.Add(1)
	for {
		timerTime := getEarlierTime(r.wakeTime, r.watchTime)
		select {
		case result = <-r.results:
			return result, true
		case <-r.startTimer(timerTime):
			r.planner.SchedulingDelay.RecordWakeup(timerTime)
			if now := time.Now(); (r.wakeTime.IsZero() || now.Before(r.wakeTime)) && now.Sub(r.decisionTime) < r.planner.getDecisionLifetime() {
				r.watchPeers(now)
				continue
			}
		case <-r.changed:
		case <-event:
		case <-r.ctx.Done():
		}
		return result, false
	}
}

// startTimer returns nil if expiryTime is zero.
func (r *Race[Key, Value]) startTimer(expiryTime time.Time) <-chan time.Time {
	switch {
	case expiryTime.IsZero():
		return nil
	case r.timer == nil:
		r.timer = time.NewTimer(time.Until(expiryTime))
	default:
		r.timer.Reset(time.Until(expiryTime))
	}
	return r.timer.C
}

// growStack gives a new goroutine the stack of a call while it has no frames. The runtime would otherwise double
// the stack several times in the middle of the call, and each time adjust every frame.
//
//go:noinline
func growStack() {
	var frame [5 << 10]byte
	runtime.KeepAlive(&frame)
}

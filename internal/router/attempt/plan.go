// Package attempt decides which peer an operation asks next, for 1 of n and 10 of 14 alike. Plan holds the
// rules and does no I/O; Race runs the calls. See docs/read-path.md.
package attempt

import (
	"iter"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

const (
	// An attempt is late once its lag exceeds lateFactor times the estimate of its alternative, and minLag.
	// While the whole cluster is slow, so are the alternatives, and nothing is late.
	lateFactor = 4
	minLag     = 10 * time.Millisecond
	// A late attempt with a lag of StallTimeout counts as failed. That passes 4 faulty members within 2 seconds.
	StallTimeout = 450 * time.Millisecond
	// The delay after an error reply is zero at first, and then doubles from MinBackoff to maxBackoff.
	MinBackoff = 25 * time.Millisecond
	maxBackoff = StallTimeout / 2
	// maxSurplusCount bounds the attempts beyond those that are needed. More than a volume may lose share one cause.
	// Attempts above MaxCost get half as many.
	maxSurplusCount = clustermap.ParityShardCount
)

// GetLateTime returns the lag at which an attempt is late, if its alternative has the given estimate.
func GetLateTime(estimate time.Duration) time.Duration { return max(lateFactor*estimate, minLag) }

// Option is one way to get a result.
type Option[Key comparable] struct {
	Key Key
	// Address is that of the peer that does the work, or empty for work in this process.
	Address string
	// Estimate is the expected duration.
	Estimate time.Duration
	// Cost is the result of GetCost for all requests that the attempt causes.
	Cost int
	// IsLastResort lets the option start at a silent peer if nothing else can, because every mark may be wrong.
	IsLastResort bool
}

// Demand is what an operation still needs.
type Demand[Key comparable] struct {
	// Count is the number of missing results.
	Count int
	// Window, if nonzero, bounds the attempts in flight that are not late.
	Window int
	// Options are in order of preference.
	Options iter.Seq[Option[Key]]
	// HasSpareCapacity is set if enough peers reply promptly. A refusal then describes one peer, and not the cluster.
	HasSpareCapacity bool
}

// Policy describes an operation.
type Policy struct {
	// Deadline, if nonzero, lets an option be retried. Once a peer has replied with an error, no retry starts after it,
	// and no first attempt at an option more than StallTimeout after it.
	Deadline time.Time
	// CapsEstimates is for reads, whose alternatives must start in time even if the estimates are wrong. While there is
	// spare capacity or budget, an estimate delays an attempt by at most StallTimeout, after which it is not optional.
	// A transfer that the link of this process limits is exempt, and ends the other attempts. Demand.Count must be 1.
	CapsEstimates bool
	// Widens is for small requests of which only a few peers may answer. While the budget lasts, each finished
	// attempt adds one to the demand, and each late one lateFactor-1.
	Widens bool
}

// Status is an attempt in flight as of one decision.
type Status struct {
	// IsSilent is set if its peer is.
	IsSilent bool
	// IsLinkLimited is set if it receives bytes as fast as the link of this process allows. A hedge would only share that link.
	IsLinkLimited bool
	// Estimate is that of its option.
	Estimate time.Duration
	// IdleTime and RemainingTime are those of peertable.Transfer.GetProgress.
	Age, IdleTime, RemainingTime time.Duration
}

// getLag returns how far the attempt is behind. One that makes progress must have twice as long to go, until it has
// taken as long as two stalls. Under packet loss, a transfer always seems to be about to finish.
func (s Status) getLag() time.Duration {
	if s.Age >= 2*StallTimeout {
		return s.Age
	}
	return max(s.IdleTime, min(s.Age, s.RemainingTime/2))
}

// Decision is the next step. With neither Start nor WakeTime, only a result or a new option can help.
type Decision[Key comparable] struct {
	Start *Option[Key]
	// MaxDuration is nonzero if Start is optional. The attempt helps only if it takes less.
	MaxDuration time.Duration
	// IsHedge is set if enough attempts are in flight without Start.
	IsHedge bool
	// WakeTime, if nonzero, is when the decision changes without an event.
	WakeTime time.Time
	// IsBlocked is set if the attempts in flight at responsive peers cannot meet the demand, and none starts now.
	IsBlocked bool
	// IsFinal is set if no attempt will start any more, whatever the options.
	IsFinal bool
}

// Outcome classifies the end of an attempt.
type Outcome uint8

const (
	// Succeeded means that the attempt has delivered a result.
	Succeeded Outcome = iota
	// Misrouted means that the peer has failed or was the wrong one, so that another is the remedy.
	Misrouted
	// Unsynced means that the peer has no lease, which says little of the others.
	Unsynced
	// Refused means that the peer is overloaded. Further attempts are optional, except by Policy.CapsEstimates.
	Refused
	// Oversized means that a hedge has only learned the size of the reply, for which the next one is planned.
	Oversized
	// Failed is any other error reply, which other peers may well repeat.
	Failed
)

// Classify returns the outcome of an attempt that has ended with err, which may be nil.
func Classify(err error) Outcome {
	if err == nil {
		return Succeeded
	}
	switch errcode.Classify(err) {
	case errcode.Moved, errcode.Busy, errcode.WrongServer, errcode.Unreachable, errcode.Unauthorized:
		return Misrouted
	case errcode.NotSynced:
		return Unsynced
	case errcode.Overloaded:
		return Refused
	case errcode.TooLarge:
		return Oversized
	default:
		return Failed
	}
}

type optionState struct {
	attemptCount int
	isPending    bool
	// The other fields describe the attempt in flight.
	startTime time.Time
	// hedgeDuration is Decision.MaxDuration if the attempt runs beside those that are needed, and otherwise zero.
	hedgeDuration time.Duration
	// charge is what it has taken from the budget.
	charge int
}

// Plan is the state of one operation. It is not safe for concurrent use.
type Plan[Key comparable] struct {
	Policy
	Budget *Budget

	options       map[Key]optionState
	finishedCount int
	// stalledCount is the number of attempts that have taken StallTimeout or longer to fail.
	stalledCount  int
	hasErrorReply bool
	backoff       time.Duration
	// retryTime is the end of the backoff, and hedgeTime that of the pause after a refused hedge.
	retryTime, hedgeTime time.Time
	// refusalTime is the start of the first refused attempt that was needed.
	refusalTime time.Time
}

// CountAttempts returns the number of attempts at key that have started.
func (p *Plan[Key]) CountAttempts(key Key) int { return p.options[key].attemptCount }

// WasRefused reports whether an attempt that was needed has ended as Refused.
func (p *Plan[Key]) WasRefused() bool { return !p.refusalTime.IsZero() }

// RecordStart registers an attempt that Decide has not chosen.
func (p *Plan[Key]) RecordStart(key Key, startTime time.Time) {
	p.recordStart(key, optionState{startTime: startTime})
}

func (p *Plan[Key]) recordStart(key Key, state optionState) {
	if p.options == nil {
		p.options = map[Key]optionState{}
	}
	state.attemptCount, state.isPending = p.options[key].attemptCount+1, true
	p.options[key] = state
}

// clearAttempt removes the attempt in flight at key, and returns its state.
func (p *Plan[Key]) clearAttempt(key Key) optionState {
	state := p.options[key]
	p.options[key] = optionState{attemptCount: state.attemptCount}
	return state
}

// RecordEnd registers the end of the attempt at key. A hedge that has succeeded was no waste, and is refunded.
func (p *Plan[Key]) RecordEnd(now time.Time, key Key, outcome Outcome) {
	state := p.clearAttempt(key)
	if p.finishedCount++; outcome != Succeeded && now.Sub(state.startTime) >= StallTimeout {
		p.stalledCount++
	}
	switch {
	case outcome == Succeeded:
		p.Budget.Spend(-state.charge)
		return
	case (outcome == Refused || outcome == Oversized) && state.hedgeDuration > 0:
		if p.Budget.Spend(-max(state.charge-GetCost(1, 0), 0)); outcome == Refused {
			p.hedgeTime = now.Add(min(2*state.hedgeDuration, StallTimeout))
		}
		return
	case p.Deadline.IsZero() || outcome == Misrouted && state.attemptCount == 1:
		// Without retries, the number of options bounds the attempts, and nothing needs a backoff.
		return
	case outcome == Unsynced && state.attemptCount == 1 && !p.WasRefused():
		p.hasErrorReply = true
		return
	case outcome == Refused && !p.WasRefused():
		p.refusalTime = state.startTime
	}
	p.retryTime, p.hasErrorReply = now.Add(p.backoff), true
	p.backoff = min(max(2*p.backoff, MinBackoff), maxBackoff)
}

// Decide returns the next step, and registers it if it is a start. pending describes the attempts in flight.
func (p *Plan[Key]) Decide(now time.Time, demand Demand[Key], pending []Status, isSilent func(address string) bool) (decision Decision[Key]) {
	pending = slices.DeleteFunc(pending, func(status Status) bool { return status.IsSilent })
	isNeeded := len(pending) < demand.Count
	decision.IsBlocked = isNeeded
	next, found := p.chooseOption(demand, len(pending), isSilent)
	if !found {
		return decision
	}
	lateTime, retryTime := GetLateTime(next.Estimate), p.retryTime
	// In an overload, the attempts that ignore their estimates soon exhaust the budget, because none is refunded.
	overdueCost := min(next.Cost, MaxCost)
	isCapped := p.CapsEstimates && (demand.HasSpareCapacity || p.Budget.CanSpend(now, overdueCost))
	if isCapped {
		lateTime = min(lateTime, StallTimeout)
	}
	// A refused attempt counts as a slow one: the alternative starts only when it would be a hedge.
	if hedgeTime := p.refusalTime.Add(lateTime); p.WasRefused() && hedgeTime.After(retryTime) {
		retryTime = hedgeTime
	}
	if !isNeeded && p.hedgeTime.After(retryTime) {
		retryTime = p.hedgeTime
	}
	switch {
	case p.CapsEstimates && now.Before(p.Deadline) && retryTime.After(now.Add(maxBackoff)):
		// Capacity or budget may return before the deadline.
		decision.WakeTime = now.Add(maxBackoff)
		return decision
	case p.isTooLate(next.Key, now) || p.isTooLate(next.Key, retryTime):
		decision.IsFinal = true
		return decision
	case now.Before(retryTime):
		decision.WakeTime = retryTime
		return decision
	}
	charge := 0
	if !isNeeded && p.Budget.CanSpend(now, next.Cost) {
		charge = next.Cost
	} else if !isNeeded {
		lateTime = max(lateTime, StallTimeout)
	}
	if delay, isDue := p.getStartDelay(demand, pending, lateTime, next.Cost, charge > 0); !isDue {
		if decision.IsBlocked = false; delay > 0 {
			decision.WakeTime = now.Add(max(delay, minLag/lateFactor))
		}
		return decision
	}
	state, maxDuration := optionState{startTime: now, charge: charge}, p.getMaxDuration(now, pending, isNeeded)
	if !isNeeded {
		state.hedgeDuration = maxDuration
	}
	if isOverdue := isCapped && 2*maxDuration >= StallTimeout; isOverdue {
		if maxDuration = 0; !demand.HasSpareCapacity {
			charge, state.charge = overdueCost, 0
		}
	}
	p.Budget.Spend(charge)
	p.recordStart(next.Key, state)
	return Decision[Key]{Start: &next, MaxDuration: maxDuration, IsHedge: !isNeeded}
}

func (p *Plan[Key]) isTooLate(key Key, startTime time.Time) bool {
	if p.CountAttempts(key) == 0 {
		startTime = startTime.Add(-StallTimeout)
	}
	return p.hasErrorReply && startTime.After(p.Deadline)
}

// chooseOption returns the first option that may start. It returns none if too few remain to meet the demand,
// so that an unreadable volume costs no transfer.
func (p *Plan[Key]) chooseOption(demand Demand[Key], pendingCount int, isSilent func(string) bool) (next Option[Key], found bool) {
	requiredCount, count := max(demand.Count-pendingCount, 1), 0
	var lastResort *Option[Key]
	for option := range demand.Options {
		switch state := p.options[option.Key]; {
		case state.isPending || state.attemptCount > 0 && p.Deadline.IsZero():
		case !isSilent(option.Address):
			if count++; count == 1 {
				next = option
			}
			if count == requiredCount {
				return next, true
			}
		case lastResort == nil && option.IsLastResort && (pendingCount == 0 || p.Widens):
			lastResort = new(option)
		}
	}
	if lastResort != nil {
		return *lastResort, true
	}
	return next, false
}

// getStartDelay reports whether too few of the pending attempts are on time. If not, it returns the least time
// until one is late, or zero if no further attempt may start.
func (p *Plan[Key]) getStartDelay(demand Demand[Key], pending []Status, lateTime time.Duration, cost int, hasBudget bool) (delay time.Duration, isDue bool) {
	timelyCount, stalledCount, surplusCount := 0, p.stalledCount, len(pending)-demand.Count
	for _, status := range pending {
		if status.IsLinkLimited {
			return 0, false
		}
		// A peer that was known to be slow is late only when it stalls. Hedging its ordinary requests would only spread its load tenfold.
		if lag, lateTime := status.getLag(), max(lateTime, min(lateFactor*status.Estimate, StallTimeout*3/2)); lag < lateTime {
			if timelyCount++; delay == 0 || lateTime-lag < delay {
				delay = lateTime - lag
			}
		} else if lag >= StallTimeout {
			stalledCount++
		}
	}
	targetCount := demand.Count
	switch {
	case p.Widens && hasBudget:
		targetCount += p.finishedCount + (lateFactor-1)*(len(p.options)-p.finishedCount-timelyCount)
	case surplusCount >= maxSurplusCount, surplusCount >= maxSurplusCount/2 && cost > MaxCost:
		return delay, false
	case p.CapsEstimates && demand.HasSpareCapacity:
		// One replacement for each stall would pass only 4 members in time, and more can be without a lease.
		targetCount = max(targetCount, stalledCount)
	case demand.Window > 0:
		targetCount = min(targetCount, demand.Window)
	}
	return delay, timelyCount < targetCount
}

// getMaxDuration returns half of the time that the operation is expected to take without a new attempt.
func (p *Plan[Key]) getMaxDuration(now time.Time, pending []Status, isNeeded bool) time.Duration {
	if isNeeded && !p.WasRefused() {
		return 0
	}
	expected := minLag
	if isNeeded {
		expected = max(expected, now.Sub(p.refusalTime))
	}
	for _, status := range pending {
		expected = max(expected, status.getLag(), status.RemainingTime)
	}
	return expected / 2
}

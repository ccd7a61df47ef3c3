// Package planner decides which requests a process sends for its reads, reconstructions, searches, uploads and deletes,
// and when. It does no I/O and reads no clock. See docs/read-path.md.
//
// A Plan chooses the attempts of one operation, and Read lists the options of a read. Two limits apply to all operations
// of a process: a Window for each destination, and the Budget.
package planner

import (
	"iter"
	"slices"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

const (
	// ReadTimeout is the promised bound of a read.
	ReadTimeout = 2 * time.Second
	// An attempt is late once its lag exceeds lateFactor times the estimate of its alternative, and minLag.
	// While the whole cluster is slow, so are the alternatives, and nothing is late.
	lateFactor = 4
	minLag     = 10 * time.Millisecond
	// An attempt with a lag of StallTimeout counts as failed. That passes 4 faulty members within ReadTimeout.
	StallTimeout = 450 * time.Millisecond
	// GraceTime separates the Deadline of a Policy from its expiry.
	GraceTime = 2 * StallTimeout
	// MaxFaultCount is the number of faulty peers that an operation passes without a delay. More share one cause.
	MaxFaultCount = clustermap.ParityShardCount
	// The interval of retries doubles from MinBackoff to MaxBackoff.
	MinBackoff = 25 * time.Millisecond
	MaxBackoff = StallTimeout / 2
	// maxProbeDelay bounds the idle time of an attempt until its peer is probed, however slow the other peers are.
	maxProbeDelay = 100 * time.Millisecond
)

// GetLateTime returns the lag at which an attempt is late, if its alternative has the given estimate.
func GetLateTime(estimate time.Duration) time.Duration { return max(lateFactor*estimate, minLag) }

// GetProbeDelay returns the idle time after which the peer of an attempt with the given estimate is probed.
func GetProbeDelay(estimate time.Duration) time.Duration {
	return min(GetLateTime(estimate), maxProbeDelay)
}

// Kind selects the rules of an operation.
type Kind uint8

const (
	// Collecting asks each option at most once, until the demand is met.
	Collecting Kind = iota
	// Searching is Collecting for small requests of which only a few peers may answer. While the budget lasts, each
	// finished attempt adds one to the demand, and each late one lateFactor-1.
	Searching
	// Reading needs one result by a deadline, even if the estimates are wrong: none delays an attempt beyond StallTimeout.
	Reading
	// Writing needs one result, and waits for a responsive peer however long it takes. Each hedge needs the budget.
	Writing
)

// Policy describes an operation.
type Policy struct {
	Kind Kind
	// Deadline ends the retries of Reading and Writing. An option that has not been tried may start until the expiry, which is
	// GraceTime and TransferTime later. A read ends then, but each byte that it receives postpones its Deadline.
	Deadline     time.Time
	TransferTime time.Duration
	// LinkDelay postpones the Deadline of a read while the transfers of its process take longer than ReadTimeout on their own
	// link. A read then waits that long for their slots and for lost packets, whatever the state of the servers.
	LinkDelay time.Duration
	// RetryDeadline replaces Deadline for retries if it is later, but does not move the expiry.
	RetryDeadline time.Time
}

func (p *Policy) getDeadline() time.Time {
	deadline := p.Deadline.Add(p.LinkDelay)
	if p.RetryDeadline.After(deadline) {
		return deadline.Add(min(p.RetryDeadline.Sub(deadline), GraceTime))
	}
	return deadline
}

// GetExpiry returns the time at which no attempt starts any more.
func (p *Policy) GetExpiry() time.Time {
	return p.Deadline.Add(p.LinkDelay + GraceTime + p.TransferTime)
}

// ExtendDeadline never moves Deadline backward.
func (p *Policy) ExtendDeadline(deadline time.Time) {
	if deadline.After(p.Deadline) {
		p.Deadline = deadline
	}
}

// GetStartDeadline returns the time after which no queue should start an attempt that begins at startTime.
func (p *Policy) GetStartDeadline(startTime time.Time) time.Time {
	if p.Deadline.IsZero() {
		return startTime.Add(ReadTimeout)
	}
	return startTime.Add(max(p.getDeadline().Sub(startTime), StallTimeout) + p.TransferTime)
}

// Option is one way to get a result.
type Option[Key comparable] struct {
	Key Key
	// Address is that of the peer that does the work, or empty for work in this process. With Class, it selects the Window.
	Address string
	Class   Class
	// Estimate is the expected duration.
	Estimate time.Duration
	// Cost is the result of GetCost for all requests that the attempt causes.
	Cost int
	// IsLastResort lets the option start at an unresponsive peer if nothing else can, because every mark may be wrong.
	IsLastResort bool
	// IsTrial is set if the peer was slow at its last call. The attempt only tests that, and is late from its start if the budget allows.
	IsTrial bool
}

// Load is the state of the peers that could replace a slow or refusing one.
type Load uint8

const (
	// Idle means that enough of them reply without queueing. A stall then describes one peer, and is hedged without the budget.
	Idle Load = iota
	// Busy means that they queue, but keep up. A hedge then needs two stalls at the peer, and is not refunded. The replacement of
	// a refusal needs the budget too, so that only a few run at once, but it is refunded.
	Busy
	// Overloaded means that they stall or refuse too. Nothing is refunded then.
	Overloaded
)

// Demand is what an operation still needs.
type Demand[Key comparable] struct {
	// Count is the number of missing results.
	Count int
	// Concurrency, if above Count, is the number of attempts that should be in flight, because each delivers only a part.
	Concurrency int
	// Window, if nonzero, bounds the attempts in flight that are not late.
	Window int
	// Options are in order of preference.
	Options iter.Seq[Option[Key]]
	Load    Load
}

// Progress describes an attempt in flight.
type Progress struct {
	// IdleTime is the time since its last byte or its start. RemainingTime is what the rest of the body takes at the rate so
	// far, and zero before the first byte.
	IdleTime, RemainingTime time.Duration
	// QueueTime is the part of its age in which it has waited for its Window.
	QueueTime time.Duration
	// IsLinkLimited is set if it receives bytes as fast as the link of this process allows. A hedge would only share that link.
	IsLinkLimited bool
	// RangeIndex is equal for attempts that deliver the same bytes next.
	RangeIndex int
}

// Observer tells a Plan the state of its peers and attempts.
type Observer[Key comparable] interface {
	IsUnresponsive(address string) bool
	GetProgress(key Key, now time.Time) Progress
}

// Action is the kind of a Decision.
type Action uint8

const (
	// Wait for a result, for a change of a peer's responsiveness, or until WakeTime.
	Wait Action = iota
	// Start an attempt at Option.
	Start
	// Cancel the attempt at Option. The plan expects no result of it.
	Cancel
	// StartProbe has the peer of Option probed until its calls have ended.
	StartProbe
	// StartAllProbes does that for every option.
	StartAllProbes
)

// Decision is the next step. After any action but Wait, the caller asks again.
type Decision[Key comparable] struct {
	Action Action
	Option Option[Key]

	// IsHedge is set if enough attempts are in flight without the one that starts.
	IsHedge bool
	// MaxDuration is nonzero if that attempt is optional. It helps only if it takes less.
	MaxDuration time.Duration

	// WakeTime, if nonzero, is when the decision changes without an event.
	WakeTime time.Time
	// IsBlocked is set if the attempts in flight at responsive peers cannot meet the demand.
	IsBlocked bool
	// IsFinal is set if the operation has failed. It is only set for Reading and Writing.
	IsFinal bool
}

// WakeBy moves WakeTime forward to wakeTime.
func (d *Decision[Key]) WakeBy(wakeTime time.Time) {
	if d.WakeTime.IsZero() || wakeTime.Before(d.WakeTime) {
		d.WakeTime = wakeTime
	}
}

type pendingAttempt[Key comparable] struct {
	Option[Key]
	startTime time.Time
	// maxDuration is that of Decision, and refund the part of its charge that a success returns.
	maxDuration time.Duration
	refund      int
	isProbed    bool
	// wasUnresponsive is set for a last resort.
	wasUnresponsive bool
	// The other fields are as of the current decision.
	Progress
	isUnresponsive bool
	lag            time.Duration
}

// optionHistory describes the attempts at one option.
type optionHistory struct {
	startCount int
	// rank orders the options, before the caller's preference. It is twice the failures, plus one after a decline.
	rank      int
	isPending bool
}

// Plan is the state of one operation. It is not safe for concurrent use.
type Plan[Key comparable] struct {
	Policy
	Budget *Budget

	pending []pendingAttempt[Key]
	history map[Key]optionHistory
	// Of the finishedCount attempts, errorCount had an error reply, and stalledCount took StallTimeout or longer to fail.
	finishedCount, errorCount, stalledCount int
	// refusal is the last overload of an attempt that was not optional, or Succeeded.
	refusal      Outcome
	hasProbedAll bool
	backoff      time.Duration
	// startTime is that of the latest attempt, and hedgeTime the end of the pause after a refused hedge.
	startTime, hedgeTime time.Time
}

// CountAttempts returns the number of attempts at key that have started.
func (p *Plan[Key]) CountAttempts(key Key) int { return p.history[key].startCount }

// CountPending returns the number of attempts in flight, at unresponsive peers too.
func (p *Plan[Key]) CountPending() int { return len(p.pending) }

// WasRefused reports whether an attempt that was not optional has met an overload.
func (p *Plan[Key]) WasRefused() bool { return p.refusal.IsOverload() }

// RecordStart registers an attempt that ChooseNextAttempt has not chosen.
func (p *Plan[Key]) RecordStart(option Option[Key], startTime time.Time) {
	p.addAttempt(pendingAttempt[Key]{Option: option, startTime: startTime})
}

func (p *Plan[Key]) addAttempt(started pendingAttempt[Key]) {
	if p.history == nil {
		p.history = map[Key]optionHistory{}
	}
	history := p.history[started.Key]
	history.startCount, history.isPending = history.startCount+1, true
	p.history[started.Key], p.pending, p.startTime = history, append(p.pending, started), started.startTime
}

// RecordEnd registers the end of the attempt at key. A hedge that has succeeded was no waste, and is refunded.
func (p *Plan[Key]) RecordEnd(key Key, outcome Outcome, now time.Time) {
	index := slices.IndexFunc(p.pending, func(running pendingAttempt[Key]) bool { return running.Key == key })
	if index < 0 {
		return
	}
	ended, history := p.pending[index], p.history[key]
	p.pending, history.isPending = slices.Delete(p.pending, index, index+1), false
	p.finishedCount++
	if outcome.IsOverload() && ended.maxDuration > 0 {
		outcome, p.hedgeTime = Declined, now.Add(min(ended.maxDuration, StallTimeout))
	}
	if outcome == Shed && p.LinkDelay > 0 && p.getDeadline().Sub(now) > ReadTimeout {
		outcome = Incomplete // The attempt joins the queue again.
	}
	switch outcome {
	case Succeeded:
		p.Budget.Spend(-ended.refund)
	case Canceled:
		history.rank += 2
	case Incomplete, Declined:
		p.Budget.Spend(-max(ended.refund-GetCost(1, 0), 0))
		if outcome == Declined {
			history.rank |= 1
		} else if p.Kind == Reading {
			history.startCount--
			p.errorCount, p.stalledCount = 0, 0
		}
	default:
		p.recordFailure(outcome, now.Sub(ended.startTime))
		history.rank = history.rank&^1 + 2
	}
	p.history[key] = history
}

func (p *Plan[Key]) recordFailure(outcome Outcome, duration time.Duration) {
	if duration >= StallTimeout {
		p.stalledCount++
	}
	if outcome.IsOverload() {
		p.refusal = outcome
	}
	if outcome == Misrouted {
		return
	}
	// A peer that has only declined is now as promising as an untried one.
	p.errorCount++
	for key, history := range p.history {
		history.rank &^= 1
		p.history[key] = history
	}
}

// ChooseNextAttempt returns the next step, and registers it.
func (p *Plan[Key]) ChooseNextAttempt(demand Demand[Key], observer Observer[Key], now time.Time) Decision[Key] {
	responsiveCount := p.observeAttempts(observer, now)
	decision := Decision[Key]{IsBlocked: responsiveCount < demand.Count}
	if p.Kind == Reading {
		if decision.IsFinal = !now.Before(p.GetExpiry()) || decision.IsBlocked && p.refusal == Shed && demand.Load == Overloaded; decision.IsFinal {
			return decision
		}
		// No event tells that the link has become the limit of several transfers.
		if decision.WakeTime = p.GetExpiry(); len(p.pending) > 1 {
			decision.WakeBy(now.Add(MaxBackoff))
		}
	}
	demand.Concurrency = max(demand.Concurrency, demand.Count)
	if surplus, found := p.findSurplusAttempt(); found {
		p.RecordEnd(surplus.Key, Canceled, now)
		return Decision[Key]{Action: Cancel, Option: surplus}
	}
	if p.planProbes(&decision, now); decision.Action != Wait {
		return decision
	}
	if next, found := p.chooseOption(demand, responsiveCount, observer); found && !p.isTooLate(next, now) {
		p.planStart(&decision, demand, next, responsiveCount >= demand.Concurrency, observer, now)
	} else if decision.IsBlocked && p.canRetry() {
		decision.IsFinal = !now.Before(p.getDeadline())
	}
	if decision.IsBlocked && now.Before(p.getDeadline()) {
		decision.WakeBy(p.getDeadline())
	}
	return decision
}

// observeAttempts updates the attempts in flight, and returns the number of those at responsive peers.
func (p *Plan[Key]) observeAttempts(observer Observer[Key], now time.Time) (responsiveCount int) {
	for index := range p.pending {
		running := &p.pending[index]
		age := now.Sub(running.startTime)
		// A last resort gets a moment to reply before the next.
		running.isUnresponsive = observer.IsUnresponsive(running.Address) && (!running.wasUnresponsive || age >= maxProbeDelay)
		running.Progress = observer.GetProgress(running.Key, now)
		running.IsLinkLimited = running.IsLinkLimited && !running.isUnresponsive && running.IdleTime < StallTimeout
		// A transfer that makes progress must have twice as long to go, until it has taken as long as two stalls.
		// Under packet loss, it always seems to be about to finish.
		if running.lag = max(running.IdleTime, min(age, running.RemainingTime/2)); age >= 2*StallTimeout {
			running.lag = age
		}
		if p.Kind == Reading && running.RemainingTime > 0 {
			p.ExtendDeadline(now.Add(ReadTimeout - running.IdleTime))
		}
		if !running.isUnresponsive {
			responsiveCount++
		}
	}
	return responsiveCount
}

// findSurplusAttempt returns an attempt that repeats the bytes of an earlier finishing one, if the link that they share limits that one.
func (p *Plan[Key]) findSurplusAttempt() (surplus Option[Key], found bool) {
	for _, limited := range p.pending {
		for _, other := range p.pending {
			finishesLater := other.RemainingTime == 0 || other.RemainingTime >= limited.RemainingTime
			if limited.IsLinkLimited && other.Key != limited.Key && other.RangeIndex == limited.RangeIndex && finishesLater {
				return other.Option, true
			}
		}
	}
	return surplus, false
}

// planProbes has the peers of idle attempts probed. Failures are correlated, and finding each unresponsive option in turn would take
// too long, so an unresponsive peer or a second idle one has all options probed.
func (p *Plan[Key]) planProbes(decision *Decision[Key], now time.Time) {
	suspicionCount := 0
	for index := range p.pending {
		running := &p.pending[index]
		switch delay := GetProbeDelay(running.Estimate) - running.IdleTime; {
		case running.Address == "":
		case running.isUnresponsive:
			suspicionCount += 2
		case running.isProbed:
			suspicionCount++
			if running.wasUnresponsive && now.Sub(running.startTime) < maxProbeDelay {
				decision.WakeBy(running.startTime.Add(maxProbeDelay))
			}
		case delay > 0:
			decision.WakeBy(now.Add(delay))
		default:
			running.isProbed, decision.Action, decision.Option = true, StartProbe, running.Option
			return
		}
	}
	if suspicionCount >= 2 && p.Kind != Searching && !p.hasProbedAll {
		p.hasProbedAll, decision.Action = true, StartAllProbes
	}
}

func (p *Plan[Key]) canRetry() bool { return p.Kind == Reading || p.Kind == Writing }

// chooseOption returns the first option of the lowest rank that may start. It returns none if too few remain to meet the
// demand, so that an unreadable volume costs no transfer.
func (p *Plan[Key]) chooseOption(demand Demand[Key], responsiveCount int, observer Observer[Key]) (next Option[Key], found bool) {
	requiredCount, count, lowestRank := max(demand.Count-responsiveCount, 1), 0, 0
	var lastResort *Option[Key]
	for option := range demand.Options {
		switch history := p.history[option.Key]; {
		case history.isPending || history.startCount > 0 && !p.canRetry():
		case !observer.IsUnresponsive(option.Address):
			if count++; count == 1 || history.rank < lowestRank {
				next, lowestRank = option, history.rank
			}
			if count >= requiredCount && lowestRank == 0 {
				return next, true
			}
		case option.IsLastResort && (responsiveCount == 0 || p.Kind == Searching) && (lastResort == nil || history.rank < p.history[lastResort.Key].rank):
			lastResort = new(option)
		}
	}
	if count < requiredCount && lastResort != nil {
		return *lastResort, true
	}
	return next, count >= requiredCount
}

func (p *Plan[Key]) isTooLate(option Option[Key], startTime time.Time) bool {
	switch {
	case !p.canRetry():
		return false
	case p.CountAttempts(option.Key) > 0:
		return !startTime.Before(p.getDeadline())
	}
	// All peers that a write has asked so far may be faulty, however long they took.
	return len(p.history) > MaxFaultCount && startTime.After(p.GetExpiry())
}

// planStart makes decision the start of next, or sets the time at which that may be due.
func (p *Plan[Key]) planStart(decision *Decision[Key], demand Demand[Key], next Option[Key], isHedge bool, observer Observer[Key], now time.Time) {
	isRetry := p.canRetry() && (p.CountAttempts(next.Key) > 0 || p.errorCount > MaxFaultCount+1)
	dueTime := time.Time{}
	if isRetry {
		dueTime = p.startTime.Add(max(p.backoff, MinBackoff))
	}
	if isHedge && p.hedgeTime.After(dueTime) {
		dueTime = p.hedgeTime
	}
	if now.Before(dueTime) {
		decision.WakeBy(dueTime)
		return
	}
	needsBudget := isHedge && (demand.Load != Idle || p.Kind == Writing) || demand.Load != Idle && p.WasRefused()
	cost := next.Cost
	if demand.Load != Idle {
		cost = min(cost, MaxCost)
	}
	hasBudget := (isHedge || needsBudget) && p.Budget.CanSpend(now, cost)
	if needsBudget && !hasBudget {
		decision.IsFinal = decision.IsBlocked && !now.Before(p.getDeadline())
		decision.WakeBy(now.Add(StallTimeout))
		return
	}
	lag, delay, isDue := p.checkLateness(demand, next, isHedge, hasBudget)
	if !isDue {
		if decision.IsBlocked = false; delay > 0 {
			decision.WakeBy(now.Add(max(delay, minLag/lateFactor)))
		}
		return
	}
	started := pendingAttempt[Key]{Option: next, startTime: now, wasUnresponsive: observer.IsUnresponsive(next.Address)}
	if isHedge && (lag < StallTimeout || p.Kind != Reading) {
		started.maxDuration = max(lag, minLag)
	}
	if hasBudget {
		if p.Budget.Spend(cost); demand.Load == Idle || demand.Load == Busy && !isHedge {
			started.refund = cost
		}
	}
	if isRetry {
		p.backoff = min(2*max(p.backoff, MinBackoff), MaxBackoff)
	}
	p.addAttempt(started)
	*decision = Decision[Key]{Action: Start, Option: next, IsHedge: isHedge, MaxDuration: started.maxDuration}
}

// checkLateness reports whether too few attempts are on time, and returns the longest lag. Otherwise delay is the least
// time until that may change, or zero if only an event can change it.
func (p *Plan[Key]) checkLateness(demand Demand[Key], next Option[Key], isHedge, hasBudget bool) (lag, delay time.Duration, isDue bool) {
	lateTime := GetLateTime(next.Estimate)
	if p.Kind == Reading {
		lateTime = min(lateTime, StallTimeout)
	}
	if demand.Load != Idle {
		lateTime = 2 * StallTimeout
	}
	if isHedge && !hasBudget {
		lateTime = max(lateTime, StallTimeout)
	}
	timelyCount, stalledCount, surplusCount := 0, p.stalledCount, -demand.Concurrency
	for _, running := range p.pending {
		if demand.Load != Idle {
			running.lag -= min(running.QueueTime, running.lag) // The alternative has a queue too.
		}
		if p.Kind == Reading && running.Cost > MaxCost {
			running.lag -= min(lateFactor*running.Estimate, running.lag) // So large a reconstruction has no reply for long, and has not stalled.
		}
		if running.IsTrial && hasBudget && running.RemainingTime == 0 {
			running.lag = max(running.lag, lateTime)
		}
		switch {
		case running.isUnresponsive:
			continue
		case running.IsLinkLimited:
			return 0, StallTimeout - running.IdleTime, false
		case running.lag < lateTime:
			if timelyCount++; delay == 0 || lateTime-running.lag < delay {
				delay = lateTime - running.lag
			}
		case running.lag >= StallTimeout:
			stalledCount++
		}
		surplusCount, lag = surplusCount+1, max(lag, running.lag)
	}
	targetCount := demand.Concurrency
	switch {
	case p.Kind == Searching && hasBudget:
		targetCount += p.finishedCount + (lateFactor-1)*(len(p.history)-p.finishedCount-timelyCount)
	case surplusCount >= MaxFaultCount, surplusCount >= MaxFaultCount/2 && next.Cost > MaxCost:
		return lag, 0, false
	case p.Kind == Reading && demand.Load == Idle:
		// One replacement for each stall would pass only 4 members in time, and more can fail a read.
		targetCount = max(targetCount, stalledCount)
	case demand.Window > 0:
		targetCount = min(targetCount, demand.Window)
	}
	return lag, delay, timelyCount < targetCount
}

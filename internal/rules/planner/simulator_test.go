package planner

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

// The simulator runs the plans, windows and budgets of readers and coordinators against the 14 members of one volume.
// A member is one first-in, first-out queue. It drops a call that has passed its start deadline, but not one that was canceled.
const (
	normalServiceTime = 4 * time.Millisecond
	roundTripTime     = 200 * time.Microsecond
	// probeTimeout and probeInterval stand for the probes of the peer table.
	probeTimeout  = 200 * time.Millisecond
	probeInterval = 500 * time.Millisecond
	// peakRate is the reads per second that the members can serve.
	peakRate = float64(clustermap.ShardCount * time.Second / normalServiceTime)
)

type event struct {
	time     time.Duration
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() (last any) {
	last, *q = (*q)[len(*q)-1], (*q)[:len(*q)-1]
	return last
}

type simulator struct {
	now        time.Duration
	events     eventQueue
	eventCount int
	random     *rand.Rand
	members    [clustermap.ShardCount]*member
	readers    []*process
	// callerTimeout, if nonzero, is the time after which a caller abandons its read.
	callerTimeout time.Duration
	// servedCount is the number of calls that the members have served, and successCount that of the reads that have succeeded.
	servedCount, successCount int
}

type member struct {
	*process
	serviceTime time.Duration
	// A dead member refuses connections, and one that is cut off loses its calls. A paused one serves them after resumeTime.
	isDead, isCut        bool
	idleTime, resumeTime time.Duration
}

func newSimulator(seed uint64, readerCount int) *simulator {
	s := &simulator{now: time.Hour, random: rand.New(rand.NewPCG(seed, 0))}
	for index := range s.members {
		s.members[index] = &member{process: &process{simulator: s}, serviceTime: normalServiceTime}
	}
	for range readerCount {
		s.readers = append(s.readers, &process{simulator: s})
	}
	return s
}

func (s *simulator) getTime() time.Time { return scriptStart.Add(s.now) }

func (s *simulator) schedule(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.events, event{s.now + max(delay, 0), s.eventCount, run})
}

func (s *simulator) runFor(duration time.Duration) {
	endTime := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= endTime {
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		next.run()
	}
	s.now = endTime
}

func (m *member) isResponsive() bool { return !m.isDead && !m.isCut && m.now >= m.resumeTime }

// serveCall passes the outcome of a read of m's own disk to reply.
func (m *member) serveCall(deadline time.Time, reply func(Outcome)) {
	startTime := max(m.now, m.idleTime, m.resumeTime)
	if scriptStart.Add(startTime).After(deadline) {
		m.schedule(startTime-m.now, func() { reply(Refused) })
		return
	}
	m.servedCount++
	m.idleTime = startTime + time.Duration((0.5+m.random.Float64())*float64(m.serviceTime))
	m.schedule(m.idleTime-m.now, func() { reply(Succeeded) })
}

// coordinateRead passes the outcome of a reconstruction to reply.
func (m *member) coordinateRead(owner Server, maxDuration time.Duration, reply func(Outcome)) {
	var options []Option[Target]
	for _, source := range listMembers() {
		if state := m.GetState(source.Address); source != owner {
			options = append(options, Option[Target]{
				Key: Target{Direct, source}, Address: source.Address, Class: DirectCall, Estimate: state.EstimateCompletion(0), Cost: GetCost(1, photoCost),
			})
		}
	}
	slices.SortStableFunc(options, func(a, b Option[Target]) int { return int(a.Estimate - b.Estimate) })
	if maxDuration > 0 && options[clustermap.DataShardCount-1].Estimate > maxDuration {
		reply(Refused)
		return
	}
	m.startOperation(Policy{}, clustermap.DataShardCount, reply, func(*Plan[Target]) Survey { return Survey{Options: options} })
}

// process is a reader, or the calling side of a member.
type process struct {
	*simulator
	budget     Budget
	peers      [clustermap.ShardCount]peer
	operations []*operation
}

type peer struct {
	windows                     [ClassCount]Window[*call]
	callCount                   int
	isUnresponsive, isProbing   bool
	outageStartTime, returnTime time.Duration
}

func parseIndex(address string) int {
	index, _ := strconv.Atoi(address)
	return index
}

func (p *process) IsUnresponsive(address string) bool {
	return p.peers[parseIndex(address)].isUnresponsive
}

func (p *process) GetState(address string) PeerState {
	var delays [clustermap.ShardCount]time.Duration
	if address == "" {
		for index := range p.peers {
			delays[index] = p.peers[index].windows[DirectCall].GetAverage(p.now)
		}
		slices.Sort(delays[:])
		return PeerState{Delay: delays[len(delays)/2] / 2}
	}
	target := &p.peers[parseIndex(address)]
	state := PeerState{IsUnresponsive: target.isUnresponsive, HasJustReturned: p.now-target.returnTime < StallTimeout, CallCount: target.callCount}
	for class := range state.Windows {
		state.Windows[class] = target.windows[class].GetState(p.now)
	}
	state.Delay = state.Windows[DirectCall].Wait
	return state
}

// startProbes probes a member while it is unresponsive or has calls.
func (p *process) startProbes(index int) {
	target := &p.peers[index]
	if target.isProbing {
		return
	}
	delay := probeTimeout
	if target.isProbing = true; target.isUnresponsive {
		delay = probeInterval
	}
	wasResponsive := p.members[index].isResponsive()
	p.schedule(delay, func() {
		target.isProbing = false
		isResponsive := p.members[index].isResponsive()
		if isResponsive && target.isUnresponsive {
			// The peer table probes all unresponsive peers when one returns.
			for other := range p.peers {
				p.setUnresponsive(other, p.peers[other].isUnresponsive && !p.members[other].isResponsive())
			}
		}
		if p.setUnresponsive(index, !isResponsive && (target.isUnresponsive || !wasResponsive)); target.isUnresponsive || target.callCount > 0 {
			p.startProbes(index)
		}
	})
}

func (p *process) setUnresponsive(index int, isUnresponsive bool) {
	target := &p.peers[index]
	if target.isUnresponsive == isUnresponsive {
		return
	}
	advanceAll := func() {
		for _, waiting := range slices.Clone(p.operations) {
			waiting.advancePlan()
		}
	}
	if target.isUnresponsive = isUnresponsive; isUnresponsive {
		target.outageStartTime = p.now
		p.startProbes(index)
	} else {
		target.returnTime = p.now
		for class := range target.windows {
			target.windows[class].RecordReturn(p.now-target.outageStartTime, probeTimeout, p.now)
		}
		p.schedule(StallTimeout, advanceAll)
	}
	p.schedule(0, advanceAll)
}

type operation struct {
	*process
	Plan[Target]
	missingCount int
	surveyPeers  func(*Plan[Target]) Survey
	finish       func(Outcome)
	calls        []*call
	owner        Server
	isFinished   bool
	// wakeCount identifies the latest timer.
	wakeCount int
}

type call struct {
	*operation
	Decision[Target]
	startTime, deadline time.Time
	slot                Slot
	isSent, hasEnded    bool
}

func (p *process) startOperation(policy Policy, count int, finish func(Outcome), surveyPeers func(*Plan[Target]) Survey) *operation {
	o := &operation{process: p, Plan: Plan[Target]{Policy: policy, Budget: &p.budget}, missingCount: count, surveyPeers: surveyPeers, finish: finish}
	p.operations = append(p.operations, o)
	p.schedule(0, o.advancePlan)
	return o
}

// startRead passes the outcome of a read of a random photo to finish.
func (p *process) startRead(finish func(Outcome)) {
	members := listMembers()
	p.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	o := p.startOperation(Policy{Kind: Reading, Deadline: p.getTime().Add(ReadTimeout)}, 1, finish, func(plan *Plan[Target]) Survey {
		return newSealedRead().SurveyPeers(p, plan, members[:1], members)
	})
	if o.owner = members[0]; p.callerTimeout > 0 {
		p.schedule(p.callerTimeout, func() { o.endOperation(Abandoned) })
	}
}

func (o *operation) GetProgress(key Target, now time.Time) Progress {
	running := o.calls[slices.IndexFunc(o.calls, func(c *call) bool { return c.Option.Key == key && !c.hasEnded })]
	progress := Progress{IdleTime: now.Sub(running.startTime), QueueTime: now.Sub(running.startTime)}
	if running.isSent {
		progress.QueueTime -= o.now - running.slot.startTime
	}
	return progress
}

func (o *operation) advancePlan() {
	if o.isFinished {
		return
	}
	survey := o.surveyPeers(&o.Plan)
	for {
		switch decision := o.ChooseNextAttempt(Demand[Target]{Count: o.missingCount, Options: slices.Values(survey.Options), Load: survey.Load}, o, o.getTime()); decision.Action {
		case Start:
			o.startCall(decision)
		case StartProbe:
			o.startProbes(parseIndex(decision.Option.Address))
		case StartAllProbes:
			for _, option := range survey.Options {
				o.startProbes(parseIndex(option.Address))
			}
		default:
			o.waitForEvent(decision)
			return
		}
	}
}

func (o *operation) waitForEvent(decision Decision[Target]) {
	o.wakeCount++
	if decision.IsFinal || decision.IsBlocked && o.Kind == Collecting {
		o.endOperation(Failed)
	} else if wakeCount := o.wakeCount; !decision.WakeTime.IsZero() {
		o.schedule(decision.WakeTime.Sub(o.getTime()), func() {
			if wakeCount == o.wakeCount {
				o.advancePlan()
			}
		})
	}
}

func (o *operation) endOperation(outcome Outcome) {
	if o.isFinished {
		return
	}
	o.isFinished, o.operations = true, slices.DeleteFunc(o.operations, func(other *operation) bool { return other == o })
	for _, running := range o.calls {
		running.endCall(max(outcome, Canceled))
	}
	o.finish(outcome)
}

func (o *operation) startCall(decision Decision[Target]) {
	c := &call{operation: o, Decision: decision, startTime: o.getTime(), deadline: o.GetStartDeadline(o.getTime())}
	o.calls = append(o.calls, c)
	if slot, isAdmitted := c.getWindow().TryAcquire(o.now); isAdmitted {
		c.sendCall(slot)
		return
	}
	c.getWindow().Enqueue(c, c.deadline.Sub(c.startTime), o.now)
	o.schedule(0, c.serveQueue)
	o.schedule(GetQueueTimeout(c.deadline.Sub(c.startTime)), func() {
		if !c.isSent {
			c.endCall(Shed)
		}
	})
}

func (c *call) getPeer() *peer            { return &c.peers[parseIndex(c.Option.Address)] }
func (c *call) getWindow() *Window[*call] { return &c.getPeer().windows[c.Option.Class] }

func (c *call) serveQueue() {
	for next, slot, isAdmitted, found := c.getWindow().TakeNext(c.now); found; next, slot, isAdmitted, found = c.getWindow().TakeNext(c.now) {
		if isAdmitted {
			next.sendCall(slot)
		} else {
			next.endCall(Shed)
		}
	}
}

func (c *call) sendCall(slot Slot) {
	c.slot, c.isSent = slot, true
	c.getPeer().callCount++
	index := parseIndex(c.Option.Address)
	reply := func(outcome Outcome) { c.schedule(roundTripTime, func() { c.endCall(outcome) }) }
	switch target := c.members[index]; {
	case target.isDead:
		c.setUnresponsive(index, true)
		reply(Misrouted)
	case target.isCut:
	case c.Option.Key.Method == Direct:
		target.serveCall(c.deadline, reply)
	default:
		c.schedule(target.resumeTime-c.now, func() {
			if c.getTime().After(c.deadline) {
				reply(Refused)
			} else {
				target.coordinateRead(c.owner, c.MaxDuration, reply)
			}
		})
	}
}

func (c *call) endCall(outcome Outcome) {
	if c.hasEnded {
		return
	}
	windowOutcome := outcome
	if c.hasEnded = true; outcome == Refused && c.MaxDuration > 0 {
		windowOutcome = Declined
	}
	if c.isSent {
		c.getPeer().callCount--
		c.getWindow().Release(c.slot, windowOutcome, c.now)
		c.schedule(0, c.serveQueue)
	} else {
		c.getWindow().Dequeue(c, outcome, c.now)
	}
	if c.RecordEnd(c.Option.Key, outcome, c.getTime()); outcome == Succeeded {
		c.budget.RecordUseful(photoCost)
		c.missingCount--
	}
	if c.missingCount == 0 {
		c.endOperation(Succeeded)
	}
	c.schedule(0, c.advancePlan)
}

package planner

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const photoCost = 300_000

var (
	scriptStart = time.Unix(0, 0)
	readPolicy  = Policy{Kind: Reading, Deadline: scriptStart.Add(ReadTimeout)}
	writePolicy = Policy{Kind: Writing, Deadline: scriptStart.Add(ReadTimeout)}
)

// script drives a plan on a clock of its own. Option n is on address "n".
type script struct {
	Plan[int]
	now          time.Time
	demand       Demand[int]
	startTimes   map[int]time.Time
	unresponsive map[string]bool
	// progress replaces that of an attempt that has received nothing.
	progress map[int]Progress
	// last is the latest decision to wait, and others are those of the last advance that were neither that nor a start.
	last   Decision[int]
	others []Decision[int]
}

func newScript(policy Policy, count, optionCount int, estimate time.Duration) *script {
	options := make([]Option[int], optionCount)
	for index := range options {
		options[index] = Option[int]{Key: index, Address: strconv.Itoa(index), Estimate: estimate, Cost: photoCost}
	}
	return &script{
		Plan: Plan[int]{Policy: policy, Budget: new(Budget)}, now: scriptStart, demand: Demand[int]{Count: count, Options: slices.Values(options)},
		startTimes: map[int]time.Time{}, unresponsive: map[string]bool{}, progress: map[int]Progress{},
	}
}

func (s *script) IsUnresponsive(address string) bool { return s.unresponsive[address] }

func (s *script) GetProgress(key int, now time.Time) Progress {
	if progress, found := s.progress[key]; found {
		return progress
	}
	return Progress{IdleTime: now.Sub(s.startTimes[key])}
}

// advanceClock lets duration pass, and returns the attempts that then start.
func (s *script) advanceClock(duration time.Duration) (started []Decision[int]) {
	for s.now, s.others = s.now.Add(duration), nil; ; {
		switch s.last = s.ChooseNextAttempt(s.demand, s, s.now); s.last.Action {
		case Wait:
			return started
		case Start:
			s.startTimes[s.last.Option.Key], started = s.now, append(started, s.last)
		default:
			s.others = append(s.others, s.last)
		}
	}
}

// waitForStart follows the wake times, and returns the next attempt. It returns false once the plan has failed or waits for an event.
func (s *script) waitForStart() (started Decision[int], found bool) {
	for duration := time.Duration(0); ; duration = s.last.WakeTime.Sub(s.now) {
		if starts := s.advanceClock(duration); len(starts) > 0 {
			return starts[0], true
		}
		if s.last.IsFinal || s.last.WakeTime.IsZero() {
			return started, false
		}
	}
}

func (s *script) finishAttempt(key int, outcome Outcome) { s.RecordEnd(key, outcome, s.now) }
func (s *script) drainBudget()                           { s.Budget.Spend(100 * budgetBytes) }
func (s *script) getElapsed() time.Duration              { return s.now.Sub(scriptStart) }

func TestHedgeWaitsForItsAlternativeAndForTheBudget(t *testing.T) {
	const never = time.Duration(0)
	for name, test := range map[string]struct {
		policy                  Policy
		load                    Load
		hasBudget, isOptional   bool
		estimate, expectedDelay time.Duration
	}{
		"fast cluster":             {Policy{}, Idle, true, true, time.Millisecond, minLag},
		"slow cluster":             {Policy{}, Idle, true, true, time.Second, lateFactor * time.Second},
		"no budget":                {Policy{}, Idle, false, true, time.Millisecond, StallTimeout},
		"slow cluster, no budget":  {Policy{}, Idle, false, true, time.Second, lateFactor * time.Second},
		"read":                     {readPolicy, Idle, true, true, 20 * time.Millisecond, lateFactor * 20 * time.Millisecond},
		"read with high estimates": {readPolicy, Idle, false, false, time.Second, StallTimeout},
		"busy read":                {readPolicy, Busy, true, false, time.Millisecond, 2 * StallTimeout},
		"busy read, no budget":     {readPolicy, Busy, false, false, time.Millisecond, never},
		"write":                    {writePolicy, Idle, true, true, 20 * time.Millisecond, lateFactor * 20 * time.Millisecond},
	} {
		s := newScript(test.policy, 1, 14, test.estimate)
		if s.demand.Load = test.load; !test.hasBudget {
			s.drainBudget()
		}
		require.Len(t, s.advanceClock(0), 1, name)
		hedge, found := s.waitForStart()
		if require.Equal(t, test.expectedDelay != never, found, name); found {
			require.Equal(t, test.expectedDelay, s.getElapsed(), name)
			require.True(t, hedge.IsHedge, name)
			require.Equal(t, test.isOptional, hedge.MaxDuration > 0, name)
		}
	}
}

func TestOnlyAHedgeThatWinsInAnIdleClusterIsRefunded(t *testing.T) {
	for load, expectedBytes := range map[Load]float64{Idle: 0, Busy: photoCost, Overloaded: photoCost} {
		s := newScript(readPolicy, 1, 14, 0)
		s.demand.Load = load
		s.advanceClock(0)
		s.finishAttempt(s.advanceClock(2 * StallTimeout)[0].Option.Key, Succeeded)
		require.Equal(t, expectedBytes, s.Budget.spentBytes)
	}
}

func TestTransferThatAlwaysSeemsAboutToFinishIsHedged(t *testing.T) {
	countHedges := func(age, alternativeEstimate time.Duration) int {
		s := newScript(Policy{}, 1, 2, alternativeEstimate)
		s.advanceClock(0)
		s.progress[0] = Progress{IdleTime: time.Millisecond, RemainingTime: minLag}
		return len(s.advanceClock(age))
	}
	require.Zero(t, countHedges(StallTimeout, time.Millisecond))
	require.Zero(t, countHedges(3*time.Second, time.Second), "the alternative is not much faster")
	require.Equal(t, 1, countHedges(time.Second, time.Millisecond))
}

func TestSurplusAttemptsAreBounded(t *testing.T) {
	s := newScript(Policy{}, 1, 14, 0)
	for range 20 {
		s.advanceClock(time.Second)
	}
	require.Equal(t, 1+MaxFaultCount, s.CountPending())
}

func TestOnlyAFailedOrUnresponsivePeerIsReplacedAtOnce(t *testing.T) {
	s := newScript(Policy{}, 10, 14, time.Second)
	s.drainBudget()
	require.Len(t, s.advanceClock(0), 10)
	s.finishAttempt(0, Misrouted)
	s.unresponsive["1"] = true
	replacements := s.advanceClock(0)
	require.Len(t, replacements, 2)
	require.Zero(t, replacements[0].MaxDuration+replacements[1].MaxDuration)
}

func TestWindowBoundsTheTimelyAttempts(t *testing.T) {
	s := newScript(Policy{}, 10, 14, 0)
	s.demand.Window = 3
	require.Len(t, s.advanceClock(0), 3)
	s.finishAttempt(0, Succeeded)
	s.demand.Count--
	require.Len(t, s.advanceClock(0), 1)
	require.Len(t, s.advanceClock(minLag), 3, "late attempts leave the window")
}

func TestUnmeetableDemandStartsNothing(t *testing.T) {
	s := newScript(Policy{}, 10, 14, 0)
	for index := range 5 {
		s.unresponsive[strconv.Itoa(index)] = true
	}
	require.Empty(t, s.advanceClock(0))
	require.True(t, s.last.IsBlocked)
}

func TestErrorRepliesAreRetriedWithBackoffUntilTheDeadline(t *testing.T) {
	for _, outcome := range []Outcome{Failed, Refused, Declined} {
		s := newScript(readPolicy, 1, 14, 0)
		var startTimes []time.Duration
		for started, found := s.waitForStart(); found; started, found = s.waitForStart() {
			s.finishAttempt(started.Option.Key, outcome)
			startTimes = append(startTimes, s.getElapsed())
		}
		require.Zero(t, startTimes[MaxFaultCount+1], "a source and %d coordinators may be faulty", MaxFaultCount)
		require.LessOrEqual(t, len(startTimes), 14+11)
		require.True(t, s.last.IsFinal)
		require.InDelta(t, ReadTimeout, s.getElapsed(), float64(MaxBackoff))
	}
}

func TestRefusalIsReplacedLikeADeadPeerUnlessTheOthersAreOverloaded(t *testing.T) {
	countReplacements := func(load Load, outcome Outcome, attemptOutcome Outcome) (count int) {
		budget := new(Budget)
		for range 1000 {
			s := newScript(readPolicy, 1, 14, time.Second)
			s.demand.Load, s.Budget = load, budget
			s.advanceClock(0)
			s.finishAttempt(0, outcome)
			for _, started := range s.advanceClock(0) {
				s.finishAttempt(started.Option.Key, attemptOutcome)
				count++
			}
		}
		return count
	}
	const budgetedCount = budgetBytes / photoCost
	require.Equal(t, 1000, countReplacements(Idle, Refused, Failed))
	require.Equal(t, 1000, countReplacements(Busy, Shed, Succeeded))
	require.Equal(t, budgetedCount, countReplacements(Busy, Refused, Failed))
	require.Equal(t, budgetedCount, countReplacements(Overloaded, Refused, Succeeded))
	require.Zero(t, countReplacements(Overloaded, Shed, Succeeded))
}

func TestRefusedHedgeDoesNotMakeAReplacementOptional(t *testing.T) {
	s := newScript(readPolicy, 1, 14, 0)
	s.advanceClock(0)
	s.finishAttempt(s.advanceClock(minLag)[0].Option.Key, Refused)
	require.Empty(t, s.advanceClock(0))
	require.False(t, s.WasRefused())
	s.unresponsive["0"] = true
	require.Zero(t, s.advanceClock(0)[0].MaxDuration)
}

func TestReadEndsWithinThreeSecondsUnlessBytesArrive(t *testing.T) {
	s := newScript(readPolicy, 1, 14, 0)
	for _, found := s.waitForStart(); found; _, found = s.waitForStart() {
	}
	require.True(t, s.last.IsFinal)
	require.Less(t, s.getElapsed(), 3*time.Second)

	s = newScript(readPolicy, 1, 1, 0)
	s.advanceClock(0)
	s.progress[0] = Progress{IdleTime: time.Millisecond, RemainingTime: time.Minute}
	for range 10 {
		s.advanceClock(ReadTimeout)
		require.False(t, s.last.IsFinal)
	}
	s.progress[0] = Progress{IdleTime: 3 * time.Second, RemainingTime: time.Minute}
	s.advanceClock(3 * time.Second)
	require.True(t, s.last.IsFinal)
}

func TestWritePassesFourPeersHoweverSlowlyTheyFail(t *testing.T) {
	s := newScript(writePolicy, 1, 14, 0)
	s.drainBudget()
	attemptCount := 0
	for started := s.advanceClock(0); len(started) > 0; started = s.advanceClock(0) {
		require.Empty(t, s.advanceClock(10*time.Second))
		s.finishAttempt(started[0].Option.Key, Failed)
		attemptCount++
	}
	require.Equal(t, MaxFaultCount+1, attemptCount)
	require.True(t, s.last.IsFinal)
}

func TestSecondIdlePeerHasAllOptionsProbed(t *testing.T) {
	s := newScript(readPolicy, 1, 14, 0)
	listActions := func() (actions []Action) {
		s.advanceClock(minLag)
		for _, decision := range s.others {
			actions = append(actions, decision.Action)
		}
		return actions
	}
	s.advanceClock(0)
	require.Equal(t, []Action{StartProbe}, listActions())
	require.Equal(t, []Action{StartProbe, StartAllProbes}, listActions())
	require.Equal(t, []Action{StartProbe}, listActions())
}

func TestTransferThatFillsTheLinkEndsTheOtherAttempts(t *testing.T) {
	s := newScript(readPolicy, 1, 14, 0)
	s.advanceClock(0)
	s.advanceClock(minLag)
	s.progress[1] = Progress{RemainingTime: time.Minute, IsLinkLimited: true}
	require.Empty(t, s.advanceClock(time.Second))
	require.Equal(t, Cancel, s.others[0].Action)
	require.Zero(t, s.others[0].Option.Key)
	require.Equal(t, 1, s.CountPending())
}

func TestSearchWidensOnlyWithinTheBudget(t *testing.T) {
	s := newScript(Policy{Kind: Searching}, 1, 300, 0)
	for _, expectedCount := range []int{1, 4, 16, 64} {
		require.Len(t, s.advanceClock(minLag), expectedCount)
	}
	for range 10 {
		s.advanceClock(minLag)
	}
	require.InDelta(t, budgetBytes/photoCost, len(s.startTimes), 2)
}

func TestBudgetBoundsHedgeBytes(t *testing.T) {
	const size, readCount, requestsPerHedge = 300_000, 100_000, 10
	var budget Budget
	hedgeRequestCount := 0
	for range readCount {
		if cost := GetCost(requestsPerHedge, size); budget.CanSpend(scriptStart, cost) {
			budget.Spend(cost)
			hedgeRequestCount += requestsPerHedge
		}
		budget.RecordUseful(size)
	}
	require.InEpsilon(t, readCount/usefulBytesDivisor, hedgeRequestCount, 0.05)
	require.False(t, new(Budget).CanSpend(scriptStart, MaxCost+1))
}

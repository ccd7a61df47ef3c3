package attempt

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const photoCost = 300_000

// script drives a plan on a clock of its own. Option n is on address "n".
type script struct {
	Plan[int]
	now        time.Time
	demand     Demand[int]
	startTimes map[int]time.Time
	silent     map[string]bool
	last       Decision[int]
}

func newScript(policy Policy, count, optionCount int, estimate time.Duration) *script {
	options := make([]Option[int], optionCount)
	for index := range options {
		options[index] = Option[int]{Key: index, Address: strconv.Itoa(index), Estimate: estimate, Cost: photoCost}
	}
	return &script{
		Plan: Plan[int]{Policy: policy, Budget: new(Budget)}, now: time.Unix(0, 0), startTimes: map[int]time.Time{}, silent: map[string]bool{},
		demand: Demand[int]{Count: count, Options: slices.Values(options)},
	}
}

// advance lets duration pass, and returns the attempts that then start.
func (s *script) advance(duration time.Duration) (started []Decision[int]) {
	for s.now = s.now.Add(duration); ; {
		var pending []Status
		for key, startTime := range s.startTimes {
			pending = append(pending, Status{IsSilent: s.silent[strconv.Itoa(key)], Age: s.now.Sub(startTime), IdleTime: s.now.Sub(startTime)})
		}
		if s.last = s.Decide(s.now, s.demand, pending, func(address string) bool { return s.silent[address] }); s.last.Start == nil {
			return started
		}
		s.startTimes[s.last.Start.Key], started = s.now, append(started, s.last)
	}
}

func (s *script) finish(key int, outcome Outcome) {
	delete(s.startTimes, key)
	s.RecordEnd(s.now, key, outcome)
}

func TestHedgeWaitsForItsAlternativeAndForTheBudget(t *testing.T) {
	for name, testCase := range map[string]struct {
		estimate, expectedDelay time.Duration
		spentBytes              int
	}{
		"fast cluster":           {time.Millisecond, minLag, 0},
		"slow cluster":           {time.Second, lateFactor * time.Second, 0},
		"no budget":              {time.Millisecond, StallTimeout, 2 * budgetBytes},
		"slow cluster no budget": {time.Second, lateFactor * time.Second, 2 * budgetBytes},
	} {
		s := newScript(Policy{}, 1, 14, testCase.estimate)
		s.Budget.Spend(testCase.spentBytes)
		require.Len(t, s.advance(0), 1, name)
		require.Equal(t, s.now.Add(testCase.expectedDelay), s.last.WakeTime, name)
		require.Empty(t, s.advance(testCase.expectedDelay-1), name)
		hedges := s.advance(1)
		require.Len(t, hedges, 1, name)
		require.True(t, hedges[0].IsHedge, name)
		require.Equal(t, testCase.expectedDelay/2, hedges[0].MaxDuration, name)
	}
}

func TestTransferThatAlwaysSeemsAboutToFinishIsHedged(t *testing.T) {
	decideHedge := func(age, alternativeEstimate time.Duration) Decision[int] {
		s := newScript(Policy{}, 1, 14, alternativeEstimate)
		s.advance(0)
		pending := []Status{{Estimate: StallTimeout, Age: age, IdleTime: minLag, RemainingTime: minLag}}
		return s.Decide(s.now.Add(age), s.demand, pending, func(string) bool { return false })
	}
	require.Nil(t, decideHedge(StallTimeout, time.Millisecond).Start)
	require.Nil(t, decideHedge(3*time.Second, time.Second).Start, "the alternative is not much faster")
	hedge := decideHedge(time.Second, time.Millisecond)
	require.True(t, hedge.IsHedge)
	require.Equal(t, 500*time.Millisecond, hedge.MaxDuration)
}

func TestSurplusAttemptsAreBounded(t *testing.T) {
	s := newScript(Policy{}, 1, 14, 0)
	for range 20 {
		s.advance(time.Second)
	}
	require.Len(t, s.startTimes, 1+maxSurplusCount)
}

func TestOnlyAFailedOrSilentPeerIsReplacedAtOnce(t *testing.T) {
	s := newScript(Policy{}, 10, 14, time.Second)
	s.Budget.Spend(2 * budgetBytes)
	require.Len(t, s.advance(0), 10)
	s.finish(0, Misrouted)
	s.silent["1"] = true
	replacements := s.advance(0)
	require.Len(t, replacements, 2)
	require.Zero(t, replacements[0].MaxDuration+replacements[1].MaxDuration)
}

func TestWindowBoundsTheTimelyAttempts(t *testing.T) {
	s := newScript(Policy{}, 10, 14, 0)
	s.demand.Window = 3
	require.Len(t, s.advance(0), 3)
	s.finish(0, Succeeded)
	s.demand.Count--
	require.Len(t, s.advance(0), 1)
	require.Len(t, s.advance(minLag), 3, "late attempts leave the window")
}

func TestUnmeetableDemandStartsNothing(t *testing.T) {
	s := newScript(Policy{}, 10, 14, 0)
	for index := range 5 {
		s.silent[strconv.Itoa(index)] = true
	}
	require.Empty(t, s.advance(0))
	require.True(t, s.last.IsBlocked)
}

func TestErrorRepliesAreRetriedWithBackoffUntilTheDeadline(t *testing.T) {
	for _, outcome := range []Outcome{Failed, Refused} {
		s := newScript(Policy{Deadline: time.Unix(2, 0)}, 1, 14, 0)
		attemptCount := 0
		for !s.last.IsFinal {
			for _, started := range s.advance(time.Millisecond) {
				require.Equal(t, outcome == Refused && attemptCount > 0, started.MaxDuration > 0, "attempts after a refusal are optional")
				s.finish(started.Start.Key, outcome)
				attemptCount++
			}
		}
		require.InDelta(t, 13, attemptCount, 1)
		require.False(t, s.now.After(s.Deadline))
	}
}

func TestRefusalInASlowClusterIsFinalAtOnce(t *testing.T) {
	s := newScript(Policy{Deadline: time.Unix(2, 0)}, 1, 14, time.Second)
	s.advance(0)
	s.finish(0, Refused)
	require.Empty(t, s.advance(0))
	require.True(t, s.last.IsFinal)
}

func TestRefusedHedgeDoesNotMakeAReplacementOptional(t *testing.T) {
	s := newScript(Policy{Deadline: time.Unix(2, 0)}, 1, 14, 0)
	s.advance(0)
	s.finish(s.advance(minLag)[0].Start.Key, Refused)
	require.Empty(t, s.advance(0))
	s.now, s.silent["0"] = s.Deadline.Add(time.Second), true
	require.Zero(t, s.advance(0)[0].MaxDuration)
}

func TestSearchWidensOnlyWithinTheBudget(t *testing.T) {
	s := newScript(Policy{Widens: true}, 1, 300, 0)
	for _, expectedCount := range []int{1, 4, 16, 64} {
		require.Len(t, s.advance(minLag), expectedCount)
	}
	for range 10 {
		s.advance(minLag)
	}
	require.InDelta(t, budgetBytes/photoCost, len(s.startTimes), 2)
}

func TestBudgetBoundsHedgeBytes(t *testing.T) {
	const size, readCount, requestsPerHedge = 300_000, 100_000, 10
	var budget Budget
	now, hedgeRequestCount := time.Now(), 0
	for range readCount {
		if cost := GetCost(requestsPerHedge, size); budget.CanSpend(now, cost) {
			budget.Spend(cost)
			hedgeRequestCount += requestsPerHedge
		}
		budget.RecordUseful(size)
	}
	require.InEpsilon(t, readCount/usefulBytesDivisor, hedgeRequestCount, 0.05)
	require.False(t, new(Budget).CanSpend(now, MaxCost+1))
}

package attempt

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

const blockedAddress = "blocked"

// newBlockedRace returns a race whose calls end with ctx.
func newBlockedRace(ctx context.Context, planner *Planner) *Race[int, int] {
	return NewRace(ctx, planner, Policy{}, func(ctx context.Context, _ *Attempt[int]) (int, error) {
		<-ctx.Done()
		return 0, ctx.Err()
	})
}

// runBlockedRaces runs raceCount races for 2 s against a peer that answers only probes.
func runBlockedRaces(t *testing.T, raceCount int) (decisionsPerRace, probeCount int) {
	var decisionTotal, probeTotal atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		planner := new(Planner)
		planner.Peers = peertable.New(ctx, func(_ context.Context, address string) error {
			probeTotal.Add(1)
			time.Sleep(time.Millisecond)
			planner.Peers.GetPeer(address).RecordReply()
			return nil
		})
		var races sync.WaitGroup
		for range raceCount {
			races.Go(func() {
				for race := newBlockedRace(ctx, planner); ctx.Err() == nil; decisionTotal.Add(1) {
					race.Advance(Demand[int]{Count: 1, Options: slices.Values([]Option[int]{{Address: blockedAddress}})})
					race.Wait(nil)
				}
			})
		}
		races.Wait()
		time.Sleep(time.Second) // The last probe ends.
	})
	return int(decisionTotal.Load()) / raceCount, int(probeTotal.Load())
}

func TestBacklogRepeatsFewDecisionsAndStillProbes(t *testing.T) {
	singleDecisionCount, singleProbeCount := runBlockedRaces(t, 1)
	require.GreaterOrEqual(t, singleDecisionCount, 20)
	decisionCount, probeCount := runBlockedRaces(t, 1000)
	require.GreaterOrEqual(t, decisionCount, 4, "a decision must expire after about StallTimeout")
	require.GreaterOrEqual(t, probeCount, singleProbeCount-1)
	knownbug.ExpectFailure(t, "K300", func() error {
		if decisionCount > 5 {
			return fmt.Errorf("each of 1000 waiting races made %d decisions in 2 s, expected at most 5", decisionCount)
		}
		return nil
	})
}

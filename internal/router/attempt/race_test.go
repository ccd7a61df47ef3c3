package attempt

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

const blockedAddress = "blocked"

// newBlockedRace returns a race whose calls end with ctx.
func newBlockedRace(ctx context.Context, shared *Planner) *Race[int, int] {
	return NewRace(ctx, shared, planner.Policy{}, func(ctx context.Context, _ *Attempt[int]) (int, error) {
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
		shared := new(Planner)
		shared.Peers = peertable.New(ctx, func(_ context.Context, address string) error {
			probeTotal.Add(1)
			time.Sleep(time.Millisecond)
			shared.Peers.GetPeer(address).RecordReply()
			return nil
		})
		var races sync.WaitGroup
		for range raceCount {
			races.Go(func() {
				shared.Peers.GetPeer(blockedAddress).StartCall()
				defer shared.Peers.GetPeer(blockedAddress).FinishCall()
				for race := newBlockedRace(ctx, shared); ctx.Err() == nil; decisionTotal.Add(1) {
					race.StartDueAttempts(planner.Demand[int]{Count: 1, Options: slices.Values([]planner.Option[int]{{Address: blockedAddress}})})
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
	for _, raceCount := range []int{1, 1000} {
		decisionCount, probeCount := runBlockedRaces(t, raceCount)
		require.LessOrEqual(t, decisionCount, 5)
		require.InDelta(t, 10, probeCount, 1)
	}
}

func TestOnlyAPeersOwnFaultsCountAgainstIt(t *testing.T) {
	for err, expected := range map[error]bool{
		errcode.NotFound: false, errcode.Moved: false, admission.ErrMemoryExhausted: false, errcode.Overloaded: true, errcode.Unavailable: true,
	} {
		peers := peertable.New(t.Context(), nil)
		started := &Attempt[int]{Option: planner.Option[int]{Address: blockedAddress, Class: planner.DirectCall}}
		require.NoError(t, started.AcquireSlot(t.Context(), peers))
		started.ReleaseSlot(t.Context(), err)
		window := peers.GetState(blockedAddress).Windows[planner.DirectCall]
		require.Equal(t, expected, window.HasFailed || window.HasRefused, err)
	}
}

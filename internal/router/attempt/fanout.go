package attempt

import (
	"context"
	"iter"

	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

// FanOut calls each of peers at most once, in order and unresponsive ones last, for a reply of size bytes. It yields
// the results as they arrive, until every peer has one or ctx ends. Leaving the loop cancels the calls in flight.
// It ranges over peers repeatedly, and each time only as far as it needs.
func FanOut[Value any](
	ctx context.Context, shared *Planner, peers iter.Seq[transport.Peer], size int,
	call func(context.Context, transport.Peer, *peertable.Transfer) (Value, error),
) iter.Seq2[Value, error] {
	return func(yield func(Value, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		policy := planner.Policy{Kind: planner.Collecting}
		if size == 0 {
			policy.Kind = planner.Searching
		}
		race := NewRace(ctx, shared, policy, func(ctx context.Context, started *Attempt[transport.Peer]) (Value, error) {
			return call(ctx, started.Key, &started.Transfer)
		})
		// A first call also dials, so no estimate is below the time that makes a peer worth a probe.
		estimate := max(shared.Peers.EstimateCompletion("", size), peertable.QuietTime/2)
		demand := planner.Demand[transport.Peer]{Count: 1, Options: func(yield func(planner.Option[transport.Peer]) bool) {
			peers(func(peer transport.Peer) bool {
				return yield(planner.Option[transport.Peer]{Key: peer, Address: peer.Address, Estimate: estimate, Cost: planner.GetCost(1, size), IsLastResort: true})
			})
		}}
		for ctx.Err() == nil {
			if race.StartDueAttempts(demand); race.CountPending() == 0 {
				return
			}
			if result, hasResult := race.Wait(nil); hasResult {
				// Any reply, an error too, shows that the attempt was no load on a saturated peer.
				race.Finish(result.Attempt, planner.Succeeded)
				if !yield(result.Value, result.Err) {
					return
				}
			}
		}
	}
}

package reconstruct

import (
	"iter"

	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
)

type rangeRace = attempt.Race[source, sourcedBytes]

// listOptions yields sources, and then one repetition of each range that has stalled at a source that works. Without a spare
// source, nothing else replaces a connection that waits for its retransmissions.
func (r *Reconstructor) listOptions(race *rangeRace, sources []planner.Option[source]) iter.Seq[planner.Option[source]] {
	return func(yield func(planner.Option[source]) bool) {
		for _, option := range sources {
			if !yield(option) {
				return
			}
		}
		for _, running := range race.ListAttempts() {
			repetition := running.Option
			if repetition.Key.isRepetition = true; r.config.Planner.Peers.IsOvertaken(running.Address, &running.Transfer) && !yield(repetition) {
				return
			}
		}
	}
}

// cancelRepetitions ends the other attempts at the shard of a range that has arrived.
func cancelRepetitions(race *rangeRace, shardIndex int) {
	for _, running := range race.ListAttempts() {
		if running.Key.shardIndex == shardIndex {
			race.CancelAttempt(running)
		}
	}
}

package reconstruct

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

// chooseShareSources returns up to 10 responsive members of distinct shards outside excluded, in the order of those.
func (r *Reconstructor) chooseShareSources(request Request, excluded clustermap.SlotSet) (chosen []planner.Option[source]) {
	for _, option := range r.rankSources(request, 0) {
		isMember := request.View.Placement.Members[option.Key.shardIndex] == option.Key.peer.ID
		if len(chosen) < clustermap.DataShardCount && isMember && !excluded.HasSlot(option.Key.shardIndex) && !r.config.Planner.Peers.IsUnresponsive(option.Address) {
			chosen = append(chosen, option)
		}
	}
	slices.SortFunc(chosen, func(a, b planner.Option[source]) int { return a.Key.shardIndex - b.Key.shardIndex })
	return chosen
}

// CombineShares is ReconstructRecord for a reader that may not read ranges, and needs no Location.
// Each share depends on the set of sources, so it starts again without one that fails, at most once for each parity shard.
func (r *Reconstructor) CombineShares(ctx context.Context, request Request) (*buffer.Buffer, error) {
	if err := r.checkClusterIsIdle(); err != nil {
		return nil, err
	}
	var failed clustermap.SlotSet
	for options := r.chooseShareSources(request, failed); ; {
		previous := failed
		record, err := r.combineSharesOf(ctx, request, options, &failed)
		if failed == previous {
			return record, err
		}
		if options = r.chooseShareSources(request, failed); len(options) < clustermap.DataShardCount {
			return nil, err
		}
	}
}

// combineSharesOf adds a source to failed if it fails for another cause than an overload.
func (r *Reconstructor) combineSharesOf(ctx context.Context, request Request, options []planner.Option[source], failed *clustermap.SlotSet) (*buffer.Buffer, error) {
	var shardIndexes [clustermap.DataShardCount]int
	for position, option := range options {
		shardIndexes[position] = option.Key.shardIndex
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	race := attempt.NewRace(ctx, r.config.Planner, planner.Policy{}, func(ctx context.Context, started *attempt.Attempt[source]) (*buffer.Buffer, error) {
		shareRequest := &protocol.ReadShareRequest{ID: request.ID, ShardIndexes: shardIndexes, Position: slices.Index(shardIndexes[:], started.Key.shardIndex)}
		_, share, err := protocol.ReadShare.CallWithBody(ctx, r.config.Transport, started.Key.peer, shareRequest, transport.Body{ReplyTransfer: &started.Transfer})
		return share, err
	})
	var record *buffer.Buffer
	for demand := (planner.Demand[source]{Count: len(shardIndexes), Window: minWindow, Options: slices.Values(options)}); demand.Count > 0; {
		if race.StartDueAttempts(demand).IsBlocked || ctx.Err() != nil {
			return nil, cmp.Or(ctx.Err(), describeFailure(request, nil))
		}
		result, hasResult := race.Wait(nil)
		if !hasResult {
			continue
		}
		outcome := planner.Classify(result.Err)
		race.Finish(result.Attempt, outcome)
		switch demand.Count--; {
		case errors.Is(result.Err, errcode.NotFound):
			return nil, result.Err
		case result.Err != nil:
			if !outcome.IsOverload() && ctx.Err() == nil {
				failed.AddSlot(result.Key.shardIndex)
			}
			return nil, describeFailure(request, result.Err)
		case record == nil:
			record = result.Value
		default:
			subtle.XORBytes(record.Bytes, record.Bytes, result.Value.Bytes)
			result.Value.Release()
		}
	}
	if _, _, err := needle.Verify(request.ID, record.Bytes); err != nil {
		return nil, errcode.Unavailable.Errorf("the sources of needle %s differ in their epochs or cluster keys", request.ID.Redacted())
	}
	return record, nil
}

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

// chooseShareSources returns up to 10 responsive members of distinct shards, in the order of those.
func (r *Reconstructor) chooseShareSources(request Request) (chosen []planner.Option[source]) {
	for _, option := range r.rankSources(request, 0) {
		isMember := request.View.Placement.Members[option.Key.shardIndex] == option.Key.peer.ID
		if len(chosen) < clustermap.DataShardCount && isMember && !r.config.Planner.Peers.IsUnresponsive(option.Address) {
			chosen = append(chosen, option)
		}
	}
	slices.SortFunc(chosen, func(a, b planner.Option[source]) int { return a.Key.shardIndex - b.Key.shardIndex })
	return chosen
}

// CombineShares is ReconstructRecord for a reader that may not read ranges, and needs no Location. It cannot replace a source, but each call chooses them anew.
func (r *Reconstructor) CombineShares(ctx context.Context, request Request) (*buffer.Buffer, error) {
	if err := r.checkClusterIsIdle(); err != nil {
		return nil, err
	}
	options := r.chooseShareSources(request)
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
		race.Finish(result.Attempt, planner.Classify(result.Err))
		switch demand.Count--; {
		case errors.Is(result.Err, errcode.NotFound):
			return nil, result.Err
		case result.Err != nil:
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

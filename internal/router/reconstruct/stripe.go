package reconstruct

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/erasure"
)

var errNoSource = errors.New("the other members are unreachable or hold no shard")

type rangeReply struct {
	response *protocol.ReadRangeResponse
	contents *buffer.Buffer
}

// decodeStripe fills output with the bytes of the needle's shard at offset. Each stripe has its own 10 sources.
func (r *Reconstructor) decodeStripe(ctx context.Context, request Request, offset int64, output []byte, shouldVerify bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	location := protocol.NeedleLocation{Generation: request.Location.Generation, Offset: offset, RecordSize: uint32(len(output))}
	race := attempt.NewRace(ctx, r.config.Planner, attempt.Policy{}, func(ctx context.Context, started *attempt.Attempt[source]) (rangeReply, error) {
		return r.fetchRange(ctx, started, &protocol.ReadRangeRequest{ID: request.ID, ShardIndex: started.Key.shardIndex, Location: location, Verify: shouldVerify})
	})
	race.Discard = func(unused rangeReply) { unused.contents.Release() }
	demand := attempt.Demand[source]{Window: getWindow(len(output)), Options: slices.Values(r.rankSources(request, len(output)))}
	received := make([]Range, 0, clustermap.DataShardCount)
	var failure error
	for ctx.Err() == nil {
		ranges, rangeCount := SelectRanges(received, request.HasLease)
		if demand.Count = clustermap.DataShardCount - rangeCount; demand.Count <= 0 {
			var outputs [clustermap.ShardCount][]byte
			outputs[request.ID.Key.ShardIndex()] = output
			return erasure.Reconstruct(&ranges, &outputs)
		}
		if race.Advance(demand).IsBlocked {
			return describeFailure(request, failure)
		}
		result, hasResult := race.Wait(nil)
		if !hasResult {
			continue
		}
		race.Finish(result.Attempt, attempt.Classify(result.Err))
		switch {
		case result.Err == nil:
			defer result.Value.contents.Release()
			received = append(received, Range{result.Key.shardIndex, result.Value.response.MemberEpoch, result.Value.contents.Bytes})
		case errors.Is(result.Err, errcode.NotFound):
			return result.Err
		case failure == nil || errors.Is(result.Err, errcode.Overloaded):
			failure = result.Err
		}
	}
	return ctx.Err()
}

func (r *Reconstructor) fetchRange(ctx context.Context, started *attempt.Attempt[source], request *protocol.ReadRangeRequest) (reply rangeReply, err error) {
	if started.Address == "" {
		reply.response, reply.contents, err = r.config.ReadLocalRange(request)
	} else {
		reply.response, reply.contents, err = protocol.ReadRange.CallWithBody(ctx, r.config.Transport, started.Key.peer, request, transport.Body{ReplyTransfer: &started.Transfer})
	}
	if err != nil {
		return rangeReply{}, err
	}
	if size := len(reply.contents.Bytes); size != int(request.Location.RecordSize) {
		reply.contents.Release()
		return rangeReply{}, errcode.Corrupt.Errorf("range of shard %d has %d bytes, expected %d", request.ShardIndex, size, request.Location.RecordSize)
	}
	return reply, nil
}

func describeFailure(request Request, cause error) error {
	code := errcode.Unavailable
	if errors.Is(cause, errcode.Overloaded) {
		code = errcode.Overloaded
	}
	return code.Errorf("fewer than %d shards of volume %s are usable: %v", clustermap.DataShardCount, request.ID.Volume, cmp.Or(cause, errNoSource))
}

package reconstruct

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/storage/erasure"
)

var errNoSource = errors.New("the other members are unreachable or hold no shard")

// sourcedBytes is a range, a sum of ranges or a decoded stripe, with the sources of those ranges.
type sourcedBytes struct {
	contents  *buffer.Buffer
	witnesses []protocol.Witness
}

func (s sourcedBytes) release() { s.contents.Release() }

// decodeStripe returns the bytes of the needle's shard at location. Each stripe has its own 10 sources.
func (r *Reconstructor) decodeStripe(
	ctx context.Context, request Request, location protocol.NeedleLocation, shouldVerify, mayUseTree bool,
) (stripe sourcedBytes, hasTreeLost bool, err error) {
	if mayUseTree {
		if sum, estimate := r.planTree(request, location); sum != nil {
			return r.decodeWithTree(ctx, request, sum, estimate)
		}
	}
	stripe, err = r.collectRanges(ctx, request, location, shouldVerify)
	return stripe, false, err
}

// collectRanges decodes a stripe from 10 ranges that this process receives itself.
func (r *Reconstructor) collectRanges(ctx context.Context, request Request, location protocol.NeedleLocation, shouldVerify bool) (sourcedBytes, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	size, minCapacity := int(location.RecordSize), 0
	// With one size class, stripes of any size reuse the same few buffers, whose pages are already mapped. One stripe
	// at a time bounds the memory that no reservation covers. A reader's process rarely decodes.
	if request.isCoordinated && r.fullBufferMutex.TryLock() {
		defer r.fullBufferMutex.Unlock()
		minCapacity = stripeSize
	}
	race := attempt.NewRace(ctx, r.config.Planner, planner.Policy{}, func(ctx context.Context, started *attempt.Attempt[source]) (sourcedBytes, error) {
		return r.fetchRange(ctx, started.Key.peer, transport.Body{ReplyTransfer: &started.Transfer, MinReplyCapacity: minCapacity},
			&protocol.ReadRangeRequest{ID: request.ID, ShardIndex: started.Key.shardIndex, Location: location, Verify: shouldVerify})
	})
	race.Discard = sourcedBytes.release
	demand := planner.Demand[source]{Window: r.chooseWindow(size), Options: r.listOptions(race, r.rankSources(request, size))}
	var ranges [clustermap.ShardCount][]byte
	var receivedSlots clustermap.SlotSet
	witnesses := make([]protocol.Witness, 0, clustermap.DataShardCount)
	var failure error
	startTime := time.Now()
	for ctx.Err() == nil {
		if demand.Count = clustermap.DataShardCount - receivedSlots.CountSlots(); !request.isCoordinated {
			demand.Count = clustermap.QuorumSize - CountWitnessSlots(witnesses)
		}
		if demand.Count <= 0 {
			// One range may be local.
			r.link.recordTransfer((clustermap.DataShardCount-1)*size, time.Since(startTime))
			var outputs [clustermap.ShardCount][]byte
			output := buffer.Get(size)
			outputs[request.ID.Key.ShardIndex()] = output.Bytes
			return sourcedBytes{output, witnesses}, erasure.Reconstruct(&ranges, &outputs)
		}
		if race.StartDueAttempts(demand).IsBlocked {
			return sourcedBytes{}, describeFailure(request, failure)
		}
		// No event tells that a range has been overtaken.
		race.WakeBy(time.Now().Add(planner.MaxBackoff / 2))
		result, hasResult := race.Wait(nil)
		if !hasResult {
			continue
		}
		race.Finish(result.Attempt, planner.Classify(result.Err))
		switch {
		case result.Err == nil:
			defer result.Value.release()
			ranges[result.Key.shardIndex], witnesses = result.Value.contents.Bytes, append(witnesses, result.Value.witnesses...)
			if receivedSlots.AddSlot(result.Key.shardIndex); race.CountAttempts(source{result.Key.peer, result.Key.shardIndex, true}) > 0 {
				cancelRepetitions(race, result.Key.shardIndex)
			}
		case errors.Is(result.Err, errcode.NotFound):
			return sourcedBytes{}, result.Err
		case failure == nil || errors.Is(result.Err, errcode.Overloaded):
			failure = result.Err
		}
	}
	return sourcedBytes{}, ctx.Err()
}

func (r *Reconstructor) fetchRange(ctx context.Context, peer transport.Peer, body transport.Body, request *protocol.ReadRangeRequest) (reply sourcedBytes, err error) {
	var response *protocol.ReadRangeResponse
	if peer.ID == r.config.ServerID {
		response, reply.contents, err = r.config.ReadLocalRange(ctx, request)
	} else {
		body.MaxReplySize = int64(request.Location.RecordSize)
		response, reply.contents, err = protocol.ReadRange.CallWithBody(ctx, r.config.Transport, peer, request, body)
	}
	if err = checkSize(reply.contents, request.Location, err); err == nil {
		reply.witnesses = []protocol.Witness{{ShardIndex: request.ShardIndex, MemberEpoch: response.MemberEpoch}}
	}
	return reply, err
}

// checkSize returns callErr, or an error if contents does not fill location.
func checkSize(contents *buffer.Buffer, location protocol.NeedleLocation, callErr error) error {
	if callErr == nil && len(contents.Bytes) != int(location.RecordSize) {
		return errcode.Unavailable.Errorf("range at offset %d has %d bytes, expected %d", location.Offset, len(contents.Bytes), location.RecordSize)
	}
	return callErr
}

func describeFailure(request Request, cause error) error {
	code := errcode.Unavailable
	if errors.Is(cause, errcode.Overloaded) {
		code = errcode.Overloaded
	}
	return code.Errorf("fewer than %d shards of volume %s are usable: %v", clustermap.DataShardCount, request.ID.Volume, cmp.Or(cause, errNoSource))
}

package reconstruct

import (
	"context"
	"errors"
	"slices"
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

const (
	// TreeFanOut is the number of ranges or sums that one node of a tree receives.
	TreeFanOut = 3
	// minTreeTransferTime is the time for 10 ranges on the decoder's link from which a tree pays for its further hop.
	minTreeTransferTime = 20 * time.Millisecond
)

// planTree returns the sum of the 10 best sources, or nil if one decoder is the better choice. Only a
// coordinator may use a tree, because SumRanges needs the cluster key. estimate is the duration of one decoder.
func (r *Reconstructor) planTree(request Request, location protocol.NeedleLocation) (sum *protocol.SumRangesRequest, estimate time.Duration) {
	peers, size := r.config.Planner.Peers, int(location.RecordSize)
	// The bytes that the distance keeps in flight queue nowhere, and a further hop would multiply that distance.
	if queuedSize := clustermap.DataShardCount*size - peers.EstimateBytesInFlight(); !request.isCoordinated || r.estimateTransferTime(queuedSize) < minTreeTransferTime {
		return nil, 0
	}
	// A tree cannot replace a source, and servers fail together. So each source must have replied well after the owner did.
	owner := request.View.Addresses.GetPeer(request.View.Placement.Members[request.ID.Key.ShardIndex()])
	maxQuietDuration := peers.GetProcessQuietDuration(owner.Address) / 2
	isResponsive := func(address string) bool {
		return address == "" || !peers.IsUnresponsive(address) && peers.GetProcessQuietDuration(address) < maxQuietDuration
	}
	sum = &protocol.SumRangesRequest{ID: request.ID, Location: location}
	var shardIndexes [clustermap.DataShardCount]int
	for _, option := range r.rankSources(request, size) {
		count := len(sum.Terms)
		if count < len(shardIndexes) && isResponsive(option.Address) && !slices.Contains(shardIndexes[:count], option.Key.shardIndex) {
			shardIndexes[count], estimate = option.Key.shardIndex, max(estimate, option.Estimate)
			sum.Terms = append(sum.Terms, protocol.Term{Source: option.Key.peer, ShardIndex: option.Key.shardIndex})
		}
	}
	coefficients, err := erasure.ComputeCoefficients(shardIndexes, request.ID.Key.ShardIndex())
	if len(sum.Terms) < len(shardIndexes) || err != nil {
		return nil, 0
	}
	for index := range sum.Terms {
		sum.Terms[index].Coefficient = coefficients[index]
	}
	return sum, EstimateDuration(estimate, size)
}

// SumRanges returns the sum that request describes, and its sources.
func (r *Reconstructor) SumRanges(ctx context.Context, request *protocol.SumRangesRequest) (*protocol.SumRangesResponse, *buffer.Buffer, error) {
	sum, err := r.computeSum(ctx, request)
	return &protocol.SumRangesResponse{Witnesses: sum.witnesses}, sum.contents, err
}

// computeSum reads its own range, and deals the other terms into
// TreeFanOut groups. The first source of a group, which has the best rank, adds that group. A tombstone on any source is errcode.NotFound.
func (r *Reconstructor) computeSum(ctx context.Context, request *protocol.SumRangesRequest) (sourcedBytes, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	size := int(request.Location.RecordSize)
	var groups [TreeFanOut + 1][]protocol.Term
	remoteCount := 0
	for _, term := range request.Terms {
		if term.Source.ID == r.config.ServerID && groups[TreeFanOut] == nil {
			groups[TreeFanOut] = []protocol.Term{term}
		} else {
			groups[remoteCount%TreeFanOut] = append(groups[remoteCount%TreeFanOut], term)
			remoteCount++
		}
	}
	var options []planner.Option[int]
	for index, group := range groups {
		if group != nil {
			option := planner.Option[int]{Key: index}
			if index < TreeFanOut {
				option.Address = group[0].Source.Address
			}
			option.Estimate = r.config.Planner.Peers.EstimateCompletion(option.Address, len(group)*size)
			options = append(options, option)
		}
	}
	race := attempt.NewRace(ctx, r.config.Planner, planner.Policy{}, func(ctx context.Context, started *attempt.Attempt[int]) (sourcedBytes, error) {
		return r.fetchGroup(ctx, started, request, groups[started.Key])
	})
	race.Discard = sourcedBytes.release
	sum := sourcedBytes{contents: buffer.Get(size)}
	clear(sum.contents.Bytes)
	for demand := (planner.Demand[int]{Count: len(options), Options: slices.Values(options)}); demand.Count > 0; {
		if race.StartDueAttempts(demand).IsBlocked || ctx.Err() != nil {
			sum.release()
			return sourcedBytes{}, errcode.Unavailable.Errorf("a source of needle %s is unresponsive, or its sum is no longer needed", request.ID.Redacted())
		}
		result, hasResult := race.Wait(nil)
		if !hasResult {
			continue
		}
		if race.Finish(result.Attempt, planner.Classify(result.Err)); result.Err != nil {
			sum.release()
			return sourcedBytes{}, result.Err
		}
		coefficient := byte(1)
		if group := groups[result.Key]; len(group) == 1 {
			coefficient = group[0].Coefficient
		}
		erasure.AddProduct(sum.contents.Bytes, coefficient, result.Value.contents.Bytes)
		sum.witnesses = append(sum.witnesses, result.Value.witnesses...)
		result.Value.release()
		demand.Count--
	}
	return sum, nil
}

// fetchGroup returns the range of a single term, or the sum of several.
func (r *Reconstructor) fetchGroup(ctx context.Context, started *attempt.Attempt[int], request *protocol.SumRangesRequest, group []protocol.Term) (sourcedBytes, error) {
	if len(group) == 1 {
		return r.fetchRange(ctx, group[0].Source, transport.Body{ReplyTransfer: &started.Transfer},
			&protocol.ReadRangeRequest{ID: request.ID, ShardIndex: group[0].ShardIndex, Location: request.Location})
	}
	response, contents, err := protocol.SumRanges.CallWithBody(ctx, r.config.Transport, group[0].Source,
		&protocol.SumRangesRequest{ID: request.ID, Location: request.Location, Terms: group}, transport.Body{ReplyTransfer: &started.Transfer})
	if err = checkSize(contents, request.Location, err); err != nil {
		return sourcedBytes{}, err
	}
	return sourcedBytes{contents, response.Witnesses}, nil
}

// decodeWithTree prefers a tree, and falls back to one decoder, which can replace single sources, if the tree fails or stalls.
func (r *Reconstructor) decodeWithTree(
	ctx context.Context, request Request, sum *protocol.SumRangesRequest, estimate time.Duration,
) (stripe sourcedBytes, hasTreeLost bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	race := attempt.NewRace(ctx, r.config.Planner, planner.Policy{}, func(ctx context.Context, started *attempt.Attempt[bool]) (sourcedBytes, error) {
		if isTree := started.Key; isTree {
			return r.computeSum(ctx, sum)
		}
		return r.collectRanges(ctx, request, sum.Location, false)
	})
	race.Discard = sourcedBytes.release
	// The decoder would wait for the same disks as the previous tree did.
	startTime := time.Now()
	estimate = max(estimate, time.Duration(r.treeDuration.Load())/2)
	// That cost exceeds every budget. A tree that is only late waits for links, whose load a second decode would double.
	demand := planner.Demand[bool]{Count: 1, Options: slices.Values([]planner.Option[bool]{{Key: true}, {Key: false, Estimate: estimate, Cost: planner.MaxCost + 1}})}
	for ctx.Err() == nil {
		race.StartDueAttempts(demand)
		if result, hasResult := race.Wait(nil); hasResult {
			race.Finish(result.Attempt, planner.Classify(result.Err))
			if result.Key && result.Err == nil {
				r.treeDuration.Store(int64(time.Since(startTime)))
			}
			// An overload must not cause a second reconstruction, and the decoder's failure is final.
			if result.Err == nil || errors.Is(result.Err, errcode.NotFound) || !result.Key || errors.Is(result.Err, errcode.Overloaded) && race.CountPending() == 0 {
				return result.Value, !result.Key, result.Err
			}
		}
	}
	return sourcedBytes{}, false, ctx.Err()
}

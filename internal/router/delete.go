package router

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// deleteRetryWindow leaves the last coordinator the time to find that it reaches no quorum, within 5 seconds in all.
	deleteRetryWindow = 3 * time.Second
	// The estimate of a batch follows the recent ones within these bounds. The upper one makes a batch late when it has stalled.
	minDeleteEstimate = 15 * time.Millisecond
	maxDeleteEstimate = planner.StallTimeout / 4
)

// Delete returns nil once no later read can return the photo id. Repeating it succeeds. A photo that
// was never stored is errcode.NotFound. After any other error the delete may still take effect.
func (r *Router) Delete(ctx context.Context, id photoid.ID) error {
	return r.DeleteBatch(ctx, []photoid.ID{id})[0]
}

// DeleteBatch returns the result of Delete for each of ids.
func (r *Router) DeleteBatch(ctx context.Context, ids []photoid.ID) []error {
	results := make([]error, len(ids))
	// A part leaves slots for other callers, and has its own default timeout.
	const partSize = protocol.MaxPendingDeleteCount / 2
	for start := 0; start < len(ids); start += partSize {
		r.deletePart(ctx, ids[start:min(start+partSize, len(ids))], results[start:])
	}
	return results
}

func (r *Router) deletePart(ctx context.Context, ids []photoid.ID, results []error) {
	ctx, cancel := applyDefaultTimeout(ctx, admission.DefaultTimeout)
	defer cancel()
	var validIDs []photoid.ID
	var indexes []int
	for index, id := range ids {
		if results[index] = validateID(id); results[index] == nil {
			validIDs, indexes = append(validIDs, id), append(indexes, index)
		}
	}
	deletes, queueErr := r.deleteQueue.addDeletes(ctx, validIDs, r.runDeleteBatch)
	defer r.deleteQueue.removeDeletes(deletes)
	for position, index := range indexes {
		err := queueErr
		if err == nil {
			err = r.waitForDelete(ctx, deletes[position])
		}
		if err != nil && !isFinal(err) {
			err = describeFailure(ctx, "delete photo "+ids[index].Redacted(), err)
		}
		results[index] = err
	}
}

// waitForDelete prefers a result to the end of ctx.
func (r *Router) waitForDelete(ctx context.Context, pending *pendingDelete) error {
	select {
	case <-pending.done:
	case <-ctx.Done():
	}
	if wait.IsClosed(pending.done) {
		return pending.err
	}
	return cmp.Or(r.deleteQueue.getFailure(pending.batch), ctx.Err())
}

// deleteAttempt is what one call has sent and received.
type deleteAttempt struct {
	deletes   []*pendingDelete
	placement *clustermap.Placement
	// errs has an element for each of deletes, unless the whole call has failed.
	errs []*errcode.Error
}

// deleteRace finds a coordinator for the deletes of one batch.
type deleteRace struct {
	*Router
	*attempt.Race[transport.Peer, deleteAttempt]
	volume clustermap.VolumeID
	batch  *deleteBatch
	// unfinished holds the deletes that have no result. Its slice is immutable.
	unfinished atomic.Pointer[[]*pendingDelete]
	refusals   credentialRefusals
}

func (r *Router) runDeleteBatch(ctx context.Context, batch *deleteBatch) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	race := &deleteRace{Router: r, volume: batch.deletes[0].id.Volume, batch: batch}
	race.unfinished.Store(&batch.deletes)
	race.Race = attempt.NewRace(ctx, r.planner, planner.Policy{Kind: planner.Writing, Deadline: time.Now().Add(deleteRetryWindow)}, race.callCoordinator)
	err := race.runAttempts(ctx)
	for _, pending := range *race.unfinished.Load() {
		pending.err = err
		close(pending.done)
	}
}

// runAttempts returns the error of the deletes that remain unfinished, which is never nil.
func (r *deleteRace) runAttempts(ctx context.Context) error {
	var refresh routeRefresh
	for ctx.Err() == nil && len(*r.unfinished.Load()) > 0 {
		view := r.Routes().GetView(r.volume)
		decision := r.StartDueAttempts(planner.Demand[transport.Peer]{Count: 1, Options: slices.Values(r.listOptions(view))})
		if decision.IsFinal {
			break
		}
		if decision.IsBlocked {
			refresh.startIfDue(r.resolver, r.volume, view.Placement, r.WakeBy)
		}
		if result, hasResult := r.Wait(refresh.getDone()); hasResult {
			r.recordResult(result)
		} else if refresh.checkEnd() && isFinal(refresh.err) {
			return refresh.err
		}
	}
	return cmp.Or(r.deleteQueue.getFailure(r.batch), refresh.err, ctx.Err(), errNoMember)
}

// listOptions gives all callers the same order, so that one member batches the deletes of a volume. The sources
// of its first shard come first, because they need no request to find a photo. The cost keeps the hedges of a bulk delete rare.
func (r *deleteRace) listOptions(view resolver.View) (options []planner.Option[transport.Peer]) {
	cost, estimate := planner.GetCost(len(*r.unfinished.Load()), 0), min(max(time.Duration(r.meanDeleteDuration.Load()), minDeleteEstimate), maxDeleteEstimate)
	for _, peer := range view.AppendCoordinators(view.AppendSources(nil, 0), photoid.Key(r.volume)) {
		options = append(options, planner.Option[transport.Peer]{Key: peer, Address: peer.Address, Estimate: estimate, Cost: cost, IsLastResort: true})
	}
	return options
}

func (r *deleteRace) callCoordinator(ctx context.Context, started *attempt.Attempt[transport.Peer]) (deleteAttempt, error) {
	sent := deleteAttempt{deletes: *r.unfinished.Load(), placement: r.Routes().GetPlacement(r.volume)}
	request := &protocol.DeleteBatchRequest{IDs: make([]photoid.ID, len(sent.deletes))}
	for index, pending := range sent.deletes {
		request.IDs[index] = pending.id
	}
	response, err := r.sendBatch(ctx, started.Key, request)
	if err != nil {
		return sent, err
	}
	addSample(&r.meanDeleteDuration, int64(time.Since(started.Transfer.StartTime)))
	if sent.errs = response.Errors; len(sent.errs) != len(sent.deletes) {
		return sent, errcode.Internal.Errorf("reply has %d results, expected %d", len(sent.errs), len(sent.deletes))
	}
	return sent, nil
}

// recordResult finishes the deletes that no other member would answer differently.
func (r *deleteRace) recordResult(result attempt.Result[transport.Peer, deleteAttempt]) {
	results := make(map[*pendingDelete]error, len(result.Value.deletes))
	for index, pending := range result.Value.deletes {
		if results[pending] = result.Err; result.Err == nil && result.Value.errs[index] != nil {
			results[pending] = result.Value.errs[index]
		}
	}
	var failure error
	// The unfinished deletes are a subset of those that any attempt has sent.
	r.unfinished.Store(new(slices.DeleteFunc(slices.Clone(*r.unfinished.Load()), func(pending *pendingDelete) bool {
		err := results[pending]
		if err != nil && !errors.Is(err, errcode.NoQuorum) && !r.isPeerSiteFailing(err) && !r.refusals.isFinalReply(result.Key.ID, err) {
			failure = cmp.Or(failure, err)
			return false
		}
		pending.err = err
		close(pending.done)
		return true
	})))
	outcome := planner.Classify(failure)
	if outcome != planner.Succeeded && outcome != planner.Misrouted {
		outcome = planner.Failed // No attempt is optional, so a refusal is retried after a backoff.
	}
	if r.Finish(result.Attempt, outcome); failure != nil {
		r.deleteQueue.recordFailure(r.batch, failure)
		r.resolver.ApplyCorrection(result.Value.placement, result.Key, failure)
	}
}

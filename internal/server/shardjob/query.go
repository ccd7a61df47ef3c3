package shardjob

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// sourceTimeout is the time after which a source that does not reply is demoted.
	sourceTimeout = 2 * time.Second
	// minRetryDelay doubles with each transient failure of a request, up to sourceTimeout.
	minRetryDelay = 50 * time.Millisecond
)

// query sends one request to as few sources as it needs. It never relies on a demoted source: it calls
// further sources beside it, and ends with the first sufficient set of replies. So an unresponsive server delays
// a job by sourceTimeout once per demotionDuration, unless the job cannot finish without it.
type query[Reply any] struct {
	// The replies are sufficient if they cover requiredCount shards, or a nonempty directShards.
	requiredCount int
	directShards  clustermap.SlotSet
	// isDivisible makes the query fail rather than wait for demoted sources after a corrupt reply,
	// because a smaller range may not need them.
	isDivisible bool
	sendRequest func(context.Context, *source) (Reply, error)

	// replies is indexed by shard, and is set for the elements of received.
	replies  [clustermap.ShardCount]Reply
	received clustermap.SlotSet

	unused   []*source
	pending  []*request
	results  chan queryResult[Reply]
	demotion wait.Signal
}

// request is the call of one source by one query.
type request struct {
	*source
	// isSuspect is set once the query no longer relies on a reply. Unlike a demotion, it is never cleared.
	isSuspect atomic.Bool
}

type queryResult[Reply any] struct {
	from  *source
	reply Reply
	err   error
}

// queryAnySource returns the first successful reply to a request that every source can answer.
func queryAnySource[Reply any](ctx context.Context, sources []*source, isDivisible bool, sendRequest func(context.Context, *source) (Reply, error)) (reply Reply, err error) {
	q := query[Reply]{requiredCount: 1, isDivisible: isDivisible, sendRequest: sendRequest}
	if err := q.collectReplies(ctx, sources); err != nil {
		return reply, err
	}
	return q.replies[bits.TrailingZeros16(uint16(q.received))], nil
}

// collectReplies takes at most requestTimeout. Its error wraps errcode.Unavailable and the failure of each source.
func (q *query[Reply]) collectReplies(ctx context.Context, sources []*source) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	q.unused, q.results, q.demotion = slices.Clone(sources), make(chan queryResult[Reply], len(sources)), wait.NewSignal()
	failures := errcode.Unavailable.Errorf("too few shards are readable, expected %d", q.requiredCount)
	for !q.isSufficient(q.received) {
		if !q.callPreferredSources(ctx) {
			if q.isDivisible && errors.Is(failures, errcode.Corrupt) {
				return failures
			}
			q.callSources(ctx, func(from *source) bool { return !q.received.HasSlot(from.shardIndex) })
		}
		if len(q.pending) == 0 {
			return failures
		}
		select {
		case result := <-q.results:
			q.pending = slices.DeleteFunc(q.pending, func(sent *request) bool { return sent.source == result.from })
			if result.err != nil {
				failures = errors.Join(failures, fmt.Errorf("shard %d on server %s: %w", result.from.shardIndex, result.from.server, result.err))
			} else {
				q.replies[result.from.shardIndex] = result.reply
				q.received.AddSlot(result.from.shardIndex)
			}
		case <-q.demotion:
		case <-ctx.Done():
			return errors.Join(failures, fmt.Errorf("%d sources are pending, such as server %s: %w", len(q.pending), q.pending[0].server, ctx.Err()))
		}
	}
	return nil
}

func (q *query[Reply]) isSufficient(shards clustermap.SlotSet) bool {
	return shards.CountSlots() >= q.requiredCount || q.directShards != 0 && q.directShards&^shards == 0
}

// callPreferredSources calls sources that are not demoted until their replies would be sufficient, and
// reports whether there were enough of them.
func (q *query[Reply]) callPreferredSources(ctx context.Context) bool {
	expected := q.received
	for _, sent := range q.pending {
		if !sent.isSuspect.Load() {
			expected.AddSlot(sent.shardIndex)
		}
	}
	for _, candidates := range []clustermap.SlotSet{q.directShards, ^q.directShards} {
		q.callSources(ctx, func(from *source) bool {
			if q.isSufficient(expected) || from.isDemoted() || !candidates.HasSlot(from.shardIndex) || expected.HasSlot(from.shardIndex) {
				return false
			}
			expected.AddSlot(from.shardIndex)
			return true
		})
	}
	return q.isSufficient(expected)
}

// callSources passes the unused sources to shouldCall in order, and starts a request for each that it selects.
func (q *query[Reply]) callSources(ctx context.Context, shouldCall func(*source) bool) {
	unused := q.unused[:0]
	for _, from := range q.unused {
		if !shouldCall(from) {
			unused = append(unused, from)
			continue
		}
		sent := &request{source: from}
		sent.isSuspect.Store(from.isDemoted())
		q.pending = append(q.pending, sent)
		go func() {
			reply, err := q.callWithRetries(ctx, sent)
			q.results <- queryResult[Reply]{from, reply, err}
		}()
	}
	q.unused = unused
}

// callWithRetries repeats a request after each retryable failure, until ctx ends.
func (q *query[Reply]) callWithRetries(ctx context.Context, sent *request) (Reply, error) {
	demoteSource := func() {
		sent.recordFailure()
		sent.isSuspect.Store(true)
		q.demotion.Notify()
	}
	for delay := minRetryDelay; ; delay = min(2*delay, sourceTimeout) {
		timer := time.AfterFunc(sent.timeout, demoteSource)
		reply, err := q.sendRequest(ctx, sent.source)
		timer.Stop()
		if ctx.Err() != nil {
			return reply, err
		}
		if err == nil || errors.Is(err, errcode.Corrupt) {
			sent.demotionTime.Store(nil)
			return reply, err
		}
		demoteSource()
		if !sent.isRetryable(err) {
			return reply, err
		}
		if !wait.Sleep(ctx, delay) {
			return reply, errors.Join(err, ctx.Err())
		}
	}
}

// isRetryable is false for a spare that is unreachable, which may have been down for long.
func (s *source) isRetryable(err error) bool {
	if errors.Is(err, errcode.Unreachable) {
		return !s.isSpare
	}
	return errors.Is(err, errcode.Overloaded) || errors.Is(err, errcode.Unavailable)
}

func isTransient(err error) bool {
	causes := []error{errcode.Unreachable, errcode.Overloaded, context.DeadlineExceeded, context.Canceled}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

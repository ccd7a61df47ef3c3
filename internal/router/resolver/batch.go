package resolver

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// A batch with an unresolved query delays the next one by up to RetryInterval, or by delayPerAnswer for each of its
	// answers if that is more. The limit of bootstrapTimeout leaves the next one half of a read's 2 seconds.
	delayPerAnswer = 3 * time.Millisecond
	maxBatchSize   = protocol.MaxLookupVolumeCount
	// maxFirstSearchCount bounds the searches of firstSearchQueue. See journal/bugs/K973-cold-client-collapse.md.
	maxFirstSearchCount = 16
)

// queryQueue collects the route queries of a process into batches, which share one search. The rate of lookups
// is thus bounded however many queries fail, and each query still reaches every server.
type queryQueue struct {
	mutex     sync.Mutex
	queries   []*routeQuery
	isRunning bool
}

// takeQueries empties the queue. If it was empty, the caller must stop running it.
func (q *queryQueue) takeQueries() (queries []*routeQuery) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queries, q.queries, q.isRunning = q.queries, nil, len(q.queries) > 0
	return queries
}

// runInBatch returns the result of query from a search that starts after the call.
func (s *sharedState) runInBatch(queue *queryQueue, query *routeQuery) error {
	queue.mutex.Lock()
	if queue.queries = append(queue.queries, query); !queue.isRunning {
		queue.isRunning = true
		go s.runBatches(queue)
	}
	queue.mutex.Unlock()
	return <-query.result
}

// runBatches does not wait for the end of a slow search, which would add its timeouts to those of the next.
func (s *sharedState) runBatches(queue *queryQueue) {
	for queries := queue.takeQueries(); len(queries) > 0; queries = queue.takeQueries() {
		var current *routeSearch
		for batch := range slices.Chunk(queries, maxBatchSize) {
			current = s.startRouteSearch(batch, true)
		}
		// Without jitter, all servers would answer the requests of a flood in the same instants.
		delay := RetryInterval - rand.N(RetryInterval/2)
		select {
		case <-current.resolved:
		case <-time.After(delay):
			time.Sleep(min(time.Duration(current.answerCount.Load())*delayPerAnswer, bootstrapTimeout) - delay)
		}
	}
}

// firstSearchQueue runs the searches that end at their first answer. Queries that find maxFirstSearchCount of them running
// share the next one, so the lookups per query fall as the servers or this process get slower.
type firstSearchQueue struct {
	mutex        sync.Mutex
	queries      []*routeQuery
	runningCount int
}

// takeQueries removes up to maxBatchSize queries. If there is none, the caller must stop running the queue.
func (q *firstSearchQueue) takeQueries() (queries []*routeQuery) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(len(q.queries), maxBatchSize)
	if queries, q.queries = q.queries[:count:count], q.queries[count:]; count == 0 {
		q.queries = nil
		q.runningCount--
	}
	return queries
}

// runFirstSearch returns the result of query from a search that starts after the call, and ends at its first answer.
func (s *sharedState) runFirstSearch(query *routeQuery) error {
	queue := &s.firstSearches
	queue.mutex.Lock()
	if queue.runningCount < maxFirstSearchCount {
		queue.runningCount++
		go s.runFirstSearches([]*routeQuery{query})
	} else {
		queue.queries = append(queue.queries, query)
	}
	queue.mutex.Unlock()
	return <-query.result
}

// runFirstSearches does not wait for the end of a slow search, which would add its timeouts to those of the next.
func (s *sharedState) runFirstSearches(queries []*routeQuery) {
	for ; len(queries) > 0; queries = s.firstSearches.takeQueries() {
		select {
		case <-s.startRouteSearch(queries, false).ended:
		case <-time.After(RetryInterval):
		}
	}
}

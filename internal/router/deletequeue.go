package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	// maxGatherDelay is the longest time for which a batch collects deletes while the previous one of its volume runs.
	maxGatherDelay = 25 * time.Millisecond
	// maxDeleteCallCount bounds the batches in flight, each of which holds a connection.
	maxDeleteCallCount = 4096
	// maxDeleteRate is in deletes per second. Each runs on 14 servers, so a burst would saturate all of them at once.
	maxDeleteRate = 20_000
)

// deleteQueue merges the concurrent deletes of a volume into batches. It is safe for concurrent use.
type deleteQueue struct {
	deleteSlots, callSlots *semaphore.Weighted
	limiter                *rate.Limiter

	// mutex guards latestByVolume and the batches.
	mutex          sync.Mutex
	latestByVolume map[clustermap.VolumeID]*deleteBatch
}

// deleteBatch holds deletes of one volume.
type deleteBatch struct {
	// deletes is fixed once isClosed is set.
	deletes  []*pendingDelete
	isClosed bool
	// waiterCount counts the deletes whose callers have not returned. At zero, the batch is canceled.
	waiterCount int
	cancel      context.CancelFunc
	done        chan struct{}
	// failure is the error of the latest attempt.
	failure error
	// forwarded is set only by ForwardDeletes.
	forwarded []protocol.ForwardedDelete
}

// pendingDelete is one ID of a batch. err is set before done is closed.
type pendingDelete struct {
	id    photoid.ID
	batch *deleteBatch
	done  chan struct{}
	err   error
}

func newDeleteQueue() *deleteQueue {
	return &deleteQueue{
		deleteSlots: semaphore.NewWeighted(protocol.MaxPendingDeleteCount), callSlots: semaphore.NewWeighted(maxDeleteCallCount),
		limiter: rate.NewLimiter(maxDeleteRate, protocol.MaxDeleteBatchSize), latestByVolume: map[clustermap.VolumeID]*deleteBatch{},
	}
}

// addDeletes returns a delete for each of ids, which the caller passes to removeDeletes. Each new batch calls run.
func (q *deleteQueue) addDeletes(ctx context.Context, ids []photoid.ID, run func(context.Context, *deleteBatch)) ([]*pendingDelete, error) {
	if err := q.deleteSlots.Acquire(ctx, int64(len(ids))); err != nil {
		return nil, err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	deletes := make([]*pendingDelete, len(ids))
	for index, id := range ids {
		batch := q.latestByVolume[id.Volume]
		if batch == nil || batch.isClosed || len(batch.deletes) == protocol.MaxDeleteBatchSize {
			batch = q.startBatch(id.Volume, run)
		}
		deletes[index] = &pendingDelete{id: id, batch: batch, done: make(chan struct{})}
		batch.deletes, batch.waiterCount = append(batch.deletes, deletes[index]), batch.waiterCount+1
	}
	return deletes, nil
}

func (q *deleteQueue) removeDeletes(deletes []*pendingDelete) {
	defer q.deleteSlots.Release(int64(len(deletes)))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, pending := range deletes {
		batch := pending.batch
		if !batch.isClosed {
			batch.deletes = slices.DeleteFunc(batch.deletes, func(other *pendingDelete) bool { return other == pending })
		}
		if batch.waiterCount--; batch.waiterCount == 0 {
			batch.isClosed = true
			batch.cancel()
		}
	}
}

// startBatch is called with mutex held.
func (q *deleteQueue) startBatch(volume clustermap.VolumeID, run func(context.Context, *deleteBatch)) *deleteBatch {
	ctx, cancel := context.WithCancel(context.Background())
	previous, batch := q.latestByVolume[volume], &deleteBatch{cancel: cancel, done: make(chan struct{})}
	q.latestByVolume[volume] = batch
	go func() {
		defer q.finishBatch(volume, batch)
		if previous != nil {
			select {
			case <-previous.done:
			case <-time.After(maxGatherDelay):
			}
		}
		if q.callSlots.Acquire(ctx, 1) != nil {
			return
		}
		defer q.callSlots.Release(1)
		q.mutex.Lock()
		batch.isClosed = true
		q.mutex.Unlock()
		if len(batch.deletes) > 0 && q.limiter.WaitN(ctx, len(batch.deletes)) == nil {
			run(ctx, batch)
		}
	}()
	return batch
}

func (q *deleteQueue) finishBatch(volume clustermap.VolumeID, batch *deleteBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.latestByVolume[volume] == batch {
		delete(q.latestByVolume, volume)
	}
	close(batch.done)
}

func (q *deleteQueue) recordFailure(batch *deleteBatch, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch.failure = err
}

func (q *deleteQueue) getFailure(batch *deleteBatch) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return batch.failure
}

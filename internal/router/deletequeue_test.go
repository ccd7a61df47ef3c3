package router

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestDeleteQueueMergesTheDeletesBehindARunningBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, sizes := newDeleteQueue(), make(chan int, 10)
		var added [][]*pendingDelete
		addDeletes := func(count int) {
			for range count {
				deletes, err := queue.addDeletes(t.Context(), []photoid.ID{{Volume: 1}}, func(ctx context.Context, batch *deleteBatch) {
					sizes <- len(batch.deletes)
					<-ctx.Done()
				})
				require.NoError(t, err)
				added = append(added, deletes)
			}
			synctest.Wait()
		}
		addDeletes(1)
		require.Len(t, sizes, 1, "a lone delete must not wait")
		addDeletes(protocol.MaxDeleteBatchSize + 3)
		require.Len(t, sizes, 1)
		// The delete of a caller that has returned is not sent.
		queue.removeDeletes(added[len(added)-1])
		time.Sleep(maxGatherDelay)
		require.ElementsMatch(t, []int{1, protocol.MaxDeleteBatchSize, 2}, []int{<-sizes, <-sizes, <-sizes})

		for _, deletes := range added[:len(added)-1] {
			require.NotEmpty(t, queue.latestByVolume, "a batch must run until its last caller returns")
			queue.removeDeletes(deletes)
			synctest.Wait()
		}
		require.Empty(t, queue.latestByVolume)
		require.True(t, queue.deleteSlots.TryAcquire(protocol.MaxPendingDeleteCount))
	})
}

func TestDeleteQueuePacesABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startTime := newDeleteQueue(), time.Now()
		deletes, err := queue.addDeletes(t.Context(), make([]photoid.ID, maxDeleteRate+protocol.MaxDeleteBatchSize), func(context.Context, *deleteBatch) {})
		require.NoError(t, err)
		defer queue.removeDeletes(deletes)
		for _, pending := range deletes {
			<-pending.batch.done
		}
		require.InDelta(t, time.Second, time.Since(startTime), float64(maxGatherDelay))
	})
}

package peertable

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowServesTheNewestCallOnlyAfterAnAbandonment(t *testing.T) {
	for expectedIndex, isAbandoned := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			peer := New(t.Context(), ignoreProbe).GetPeer(address)
			recordDelays(peer, 2*maxQueuedDelay, 200)
			require.True(t, peer.tryAcquireSlot())
			grantedIndexes := make(chan int, 2)
			for index := range cap(grantedIndexes) {
				go func() {
					if peer.AcquireSlot(t.Context(), time.Time{}) == nil {
						grantedIndexes <- index
					}
				}()
				synctest.Wait()
			}
			ctx, cancel := context.WithCancel(t.Context())
			if cancel(); isAbandoned {
				ctx = WithAbandonment(t.Context(), ctx.Done())
			}
			require.ErrorIs(t, peer.AcquireSlot(ctx, time.Time{}), context.Canceled)
			peer.ReleaseSlot(t.Context())
			require.Equal(t, expectedIndex, <-grantedIndexes)
		})
	}
}

func newAbandonedContext(t *testing.T) context.Context {
	abandoned := make(chan struct{})
	close(abandoned)
	return WithAbandonment(t.Context(), abandoned)
}

func TestAbandonmentShrinksTheWindowOfABusyPeerButNotOfADistantOne(t *testing.T) {
	const delay = maxQueuedDelay / 10
	for leastDelay, expectedSize := range map[time.Duration]int{time.Millisecond: 1, delay: 10} {
		synctest.Test(t, func(t *testing.T) {
			table := New(t.Context(), ignoreProbe)
			peer := table.GetPeer(address)
			recordDelays(peer, delay, 200)
			recordDelays(table.GetPeer("nearest"), leastDelay, 1)
			require.True(t, peer.tryAcquireSlot())
			peer.ReleaseSlot(newAbandonedContext(t))
			size := 0
			for peer.tryAcquireSlot() {
				size++
			}
			require.InDelta(t, expectedSize, size, 1)
			time.Sleep(maxQueuedDelay)
			require.True(t, peer.tryAcquireSlot())
		})
	}
}

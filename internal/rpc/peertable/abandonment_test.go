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
			peer.ReleaseSlot()
			require.Equal(t, expectedIndex, <-grantedIndexes)
		})
	}
}

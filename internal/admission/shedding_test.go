package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The slots are blocked for 150 ms under an open loop at half of the capacity. One caller waits for only 110 ms.
func TestOneShortTimeoutStartsNoShedding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := New(Config{IsClient: true})
		for range controller.queues[RoutedRead].slotCount {
			slot, err := controller.Admit(t.Context(), RoutedRead)
			require.NoError(t, err)
			time.AfterFunc(150*time.Millisecond, slot.Release)
		}
		var reads sync.WaitGroup
		var failureCount atomic.Int64
		startRead := func(timeout time.Duration) {
			reads.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				slot, err := controller.Admit(ctx, RoutedRead)
				if err != nil {
					failureCount.Add(1)
				}
				time.Sleep(20 * time.Millisecond)
				slot.Release()
			})
			time.Sleep(time.Second / 3000)
		}
		startRead(110 * time.Millisecond)
		for range 3000 {
			startRead(DefaultTimeout)
		}
		reads.Wait()
		require.EqualValues(t, 1, failureCount.Load())
	})
}

package admission

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

// countRefusals blocks the slots of a client for stallDuration, under an open loop at half of the capacity. The first
// read has firstTimeout. It counts the refusals of the reads that start after the stall.
func countRefusals(t *testing.T, stallDuration, firstTimeout time.Duration) int64 {
	var refusalCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		controller, stallEnd := New(Config{IsClient: true}), time.Now().Add(stallDuration)
		controller.queues[RoutedRead].configure(listPolicies(true, 1)[RoutedRead], clientQueueLengthPerSlot*baseSlotCount)
		for range baseSlotCount {
			slot, err := controller.Admit(t.Context(), RoutedRead)
			require.NoError(t, err)
			time.AfterFunc(stallDuration, slot.Release)
		}
		var reads sync.WaitGroup
		for timeout := firstTimeout; time.Since(stallEnd) < time.Second; timeout = DefaultTimeout {
			isCounted := time.Now().After(stallEnd)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			reads.Go(func() {
				defer cancel()
				slot, err := controller.Admit(ctx, RoutedRead)
				if err != nil && isCounted {
					refusalCount.Add(1)
				}
				time.Sleep(20 * time.Millisecond)
				slot.Release()
			})
			time.Sleep(time.Second / 3000)
		}
		reads.Wait()
	})
	return refusalCount.Load()
}

func TestOneShortTimeoutStartsNoShedding(t *testing.T) {
	require.Zero(t, countRefusals(t, 150*time.Millisecond, 110*time.Millisecond))
	require.Zero(t, countRefusals(t, 500*time.Millisecond, 110*time.Millisecond))
}

func TestLongStallOfAClientFailsNoLaterRead(t *testing.T) {
	refusalCount := countRefusals(t, 2*time.Second, DefaultTimeout)
	knownbug.ExpectFailure(t, "K21", func() error {
		if refusalCount > 0 {
			return fmt.Errorf("%d reads that started after the stall were refused", refusalCount)
		}
		return nil
	})
}

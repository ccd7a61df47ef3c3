package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// countRefusals blocks the slots of a class for stallDuration, under an open loop at half of the capacity. The first
// request has firstTimeout. It counts the refusals of the requests that start after the stall.
func countRefusals(t *testing.T, stallDuration, firstTimeout time.Duration) int64 {
	var refusalCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		controller, stallEnd := New(Config{IsClient: true}), time.Now().Add(stallDuration)
		controller.queues[testClass].configure(classPolicy{"test", baseSlotCount, baseSlotCount, maxRoutedWait})
		for range baseSlotCount {
			slot, err := controller.Admit(t.Context(), testClass)
			require.NoError(t, err)
			time.AfterFunc(stallDuration, slot.Release)
		}
		var reads sync.WaitGroup
		for timeout := firstTimeout; time.Since(stallEnd) < time.Second; timeout = DefaultTimeout {
			isCounted := time.Now().After(stallEnd)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			reads.Go(func() {
				defer cancel()
				slot, err := controller.Admit(ctx, testClass)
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

func TestRequestLeavesTheQueueAtItsStartDeadlineAndStartsNoShedding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, deadline := New(Config{}), time.Now().Add(2*TargetDelay)
		occupySlots(t, controller, Reconstruction)
		_, err := controller.Admit(wait.WithStartDeadline(t.Context(), deadline), Reconstruction)
		require.ErrorIs(t, err, errcode.Overloaded)
		require.Equal(t, deadline, time.Now())
		require.Zero(t, controller.queues[Reconstruction].overflowTime)
	})
}

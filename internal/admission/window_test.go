package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// A window of windowSlotCount slots completes one request per millisecond.
const (
	windowSlotCount   = 10
	windowServiceTime = 10 * time.Millisecond
)

func runInWindow(ctx context.Context, window *Window) error {
	err := window.AcquireSlot(ctx)
	if err == nil {
		time.Sleep(windowServiceTime)
		window.ReleaseSlot(windowServiceTime)
	}
	return err
}

func TestWindowRefusesSustainedOverloadOnArrivalAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 80_000
		window := NewWindow(windowSlotCount)
		var group sync.WaitGroup
		var successCount, lateRefusalCount atomic.Int64
		for range requestCount {
			group.Go(func() {
				startTime := time.Now()
				if err := runInWindow(t.Context(), window); err == nil {
					successCount.Add(1)
				} else if assert.ErrorIs(t, err, errcode.Overloaded) && time.Since(startTime) > 0 {
					lateRefusalCount.Add(1)
				}
			})
			time.Sleep(time.Millisecond / 2)
		}
		group.Wait()
		require.InEpsilon(t, requestCount/2, successCount.Load(), 0.05)
		require.Zero(t, lateRefusalCount.Load())

		for range 1400 {
			group.Go(func() { assert.NoError(t, runInWindow(t.Context(), window), "a burst that drains in time") })
		}
		group.Wait()
	})
}

func TestWindowWaitEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := NewWindow(1)
		require.NoError(t, window.AcquireSlot(t.Context()))
		require.ErrorIs(t, window.AcquireSlot(t.Context()), errcode.Overloaded)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, window.AcquireSlot(ctx), context.DeadlineExceeded)
	})
}

func TestOnePauseDoesNotRefuseTheBurstAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := NewWindow(windowSlotCount)
		var group sync.WaitGroup
		for range windowSlotCount {
			require.NoError(t, window.AcquireSlot(t.Context()))
			time.AfterFunc(800*time.Millisecond, func() { window.ReleaseSlot(800 * time.Millisecond) })
		}
		startRequests := func(count int) {
			for range count {
				group.Go(func() { assert.NoError(t, runInWindow(t.Context(), window)) })
			}
		}
		startRequests(2 * windowSlotCount)
		time.Sleep(801 * time.Millisecond)
		startRequests(400)
		group.Wait()
	})
}

func TestWindowSizeFollowsTheMedianHoldTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxSlotCount, slowHoldTime = 8 * windowSlotCount, targetHoldTime + time.Millisecond
		window := NewAdaptiveWindow(windowSlotCount, maxSlotCount)
		// countInFlight runs a closed loop that cycles through holdTimes, and samples it after 2 seconds.
		countInFlight := func(holdTimes ...time.Duration) int {
			var group sync.WaitGroup
			defer group.Wait()
			var requestCount, inFlightCount atomic.Int64
			endTime := time.Now().Add(3 * time.Second)
			for range maxSlotCount + windowSlotCount {
				group.Go(func() {
					for time.Now().Before(endTime) && assert.NoError(t, window.AcquireSlot(t.Context())) {
						holdTime := holdTimes[int(requestCount.Add(1))%len(holdTimes)]
						inFlightCount.Add(1)
						time.Sleep(holdTime)
						inFlightCount.Add(-1)
						window.ReleaseSlot(holdTime)
					}
				})
			}
			time.Sleep(2 * time.Second)
			synctest.Wait()
			return int(inFlightCount.Load())
		}
		require.Equal(t, maxSlotCount, countInFlight(windowServiceTime))
		require.Equal(t, windowSlotCount, countInFlight(slowHoldTime))
		require.Greater(t, countInFlight(windowServiceTime, windowServiceTime, slowHoldTime), maxSlotCount/2, "a slow minority")
	})
}

func TestAdaptiveWindowKeepsGoodputAndLatencyAtTwiceThePeak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, maxSlotCount = 80_000, 1000
		window := NewAdaptiveWindow(windowSlotCount, maxSlotCount)
		// The backend completes one request per millisecond, and half as many while its queue is long.
		backend := make(chan struct{}, 1)
		runRequest := func() error {
			if err := window.AcquireSlot(t.Context()); err != nil {
				return err
			}
			startTime := time.Now()
			backend <- struct{}{}
			if time.Sleep(time.Millisecond); time.Since(startTime) > 4*targetHoldTime {
				time.Sleep(time.Millisecond)
			}
			<-backend
			window.ReleaseSlot(time.Since(startTime))
			return nil
		}
		var group sync.WaitGroup
		var fastSuccessCount atomic.Int64
		for range requestCount {
			group.Go(func() {
				if startTime := time.Now(); runRequest() == nil && time.Since(startTime) < time.Second {
					fastSuccessCount.Add(1)
				}
			})
			time.Sleep(time.Millisecond / 2)
		}
		group.Wait()
		require.Greater(t, fastSuccessCount.Load(), int64(0.9*requestCount/2))

		time.Sleep(sheddingDuration)
		for range 1400 {
			group.Go(func() { assert.NoError(t, runRequest(), "a burst that drains in time") })
			time.Sleep(time.Millisecond / 4)
		}
		group.Wait()
	})
}

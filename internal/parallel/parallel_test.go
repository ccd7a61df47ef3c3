package parallel

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var delays = []time.Duration{3 * time.Second, time.Second, 2 * time.Second}

func TestMapRunsConcurrentlyAndKeepsTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		require.Equal(t, delays, Map(delays, func(delay time.Duration) time.Duration {
			time.Sleep(delay)
			return time.Since(startTime)
		}))
	})
}

func TestStreamYieldsTheFirstResultWithoutBlockingTheOtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, failure := time.Now(), errors.New("injected failure")
		for result := range Stream(delays, func(delay time.Duration) (string, error) {
			time.Sleep(delay)
			return delay.String(), failure
		}) {
			require.Equal(t, Result[time.Duration, string]{time.Second, "1s", failure}, result)
			break
		}
		require.Equal(t, time.Second, time.Since(startTime))
		// synctest.Test fails if a goroutine is still blocked after this.
		time.Sleep(time.Minute)
	})
}

func TestOnlyRunUntilErrorSkipsTheCallsAfterAnError(t *testing.T) {
	failure, callCount := errors.New("injected failure"), 0
	failCall := func(time.Duration) error {
		callCount++
		return failure
	}
	require.ErrorIs(t, RunAll(delays, 1, failCall), failure)
	require.Equal(t, len(delays), callCount)

	callCount = 0
	require.ErrorIs(t, RunUntilError(t.Context(), delays, 1, func(_ context.Context, delay time.Duration) error { return failCall(delay) }), failure)
	require.Equal(t, 1, callCount)
}

package vfs

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureConcurrentCalls starts 5 calls at once, and returns their durations in milliseconds, in ascending order.
func measureConcurrentCalls(call func() error) (durations []int64) {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	startTime := time.Now()
	for range 5 {
		calls.Go(func() {
			if call() == nil {
				mutex.Lock()
				defer mutex.Unlock()
				durations = append(durations, time.Since(startTime).Milliseconds())
			}
		})
	}
	calls.Wait()
	return durations
}

func TestStepsAreOneSlowReadApart(t *testing.T) {
	for readDuration, expected := range map[time.Duration][]int64{
		slowReadDuration - 1:   {0, 0, 0, 0, 0},
		300 * time.Millisecond: {0, 300, 600, 900, 1200},
		time.Minute:            {0, 1000, 2000, 2000, 2000}, // maxStepInterval applies until the congestion ends.
	} {
		synctest.Test(t, func(t *testing.T) {
			throttle := NewThrottle()
			throttle.RecordRead(time.Now().Add(-readDuration))
			require.Equal(t, expected, measureConcurrentCalls(func() error { return throttle.WaitForStep(t.Context()) }))
		})
	}
}

func TestStepsOfCongestedDiskDoNotStarve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestTimeout, stepCount = 20 * time.Second, 50
		throttle := NewThrottle()
		throttle.RecordRead(time.Now().Add(-maxStepInterval))
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		defer cancel()
		results := make(chan error, stepCount)
		for range stepCount {
			go func() { results <- throttle.WaitForStep(ctx) }()
		}
		for range requestTimeout / time.Second {
			time.Sleep(time.Second)
			throttle.RecordRead(time.Now().Add(-maxStepInterval))
		}
		for range stepCount {
			require.NoError(t, <-results)
		}
	})
}

func TestWritebacksOfCongestedDiskAreLimitedButDoNotStarve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := NewThrottle()
		runWriteback := func() error { return throttle.runWriteback(func() error { time.Sleep(2 * time.Second); return nil }) }
		throttle.RecordRead(time.Now().Add(-slowReadDuration))
		require.Equal(t, []int64{2000, 2000, 4000, 4000, 5000}, measureConcurrentCalls(runWriteback))
		require.Equal(t, []int64{0, 0, 0, 0, 0}, measureConcurrentCalls(runWriteback))
	})
}

func TestSyncObeysThrottleOfItsDisk(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer throttles.Clear()
		file, err := OS.Create(filepath.Join(directory, "file"))
		require.NoError(t, err)
		throttle := OS.GetThrottle(directory)
		require.True(t, throttle.writebacks.TryAcquire(maxWritebackCount))
		require.Equal(t, []int64{0, 0, 0, 0, 0}, measureConcurrentCalls(file.Sync))
		throttle.RecordRead(time.Now().Add(-slowReadDuration))
		require.Equal(t, []int64{3000, 3000, 3000, 3000, 3000}, measureConcurrentCalls(file.Sync))
		require.NoError(t, file.Close())
		require.ErrorContains(t, file.Sync(), "closed")
	})
}

package admission

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func fillShare(t *testing.T, controller *Controller, class Class) {
	for range 2 {
		_, err := controller.Admit(t.Context(), class, 1<<40)
		require.NoError(t, err)
	}
}

func TestFullClassDoesNotDelayAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := New(Config{})
		for class := range classCount {
			start := time.Now()
			fillShare(t, controller, class)
			require.Zero(t, time.Since(start), class)
			_, err := controller.Admit(t.Context(), class, 0)
			require.ErrorIs(t, err, errcode.Overloaded)
			require.Equal(t, burstQueueTimeout, time.Since(start))
		}
	})
}

func TestFullQueueRefusesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, start := New(Config{}), time.Now()
		fillShare(t, controller, Upload)
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		for range maxQueueLength {
			group.Go(func() {
				_, err := controller.Admit(ctx, Upload, 0)
				assert.ErrorIs(t, err, context.Canceled)
			})
		}
		synctest.Wait()
		_, err := controller.Admit(ctx, Upload, 0)
		require.ErrorIs(t, err, errcode.Overloaded)
		require.Zero(t, time.Since(start))
		cancel()
		group.Wait()
	})
}

// simulateLoad offers Poisson arrivals to a class that serves 800 requests per second, and returns
// the sorted latencies of the admitted requests.
func simulateLoad(t *testing.T, requestsPerSecond float64, duration time.Duration) (latencies []time.Duration) {
	const concurrency, serviceTime = 8, 10 * time.Millisecond
	controller := New(Config{CapacityBytes: concurrency * minCost * 100 / classPolicies[DirectRead].sharePercent})
	random := rand.New(rand.NewPCG(1, 2))
	var mutex sync.Mutex
	var group sync.WaitGroup
	for end := time.Now().Add(duration); time.Now().Before(end); {
		time.Sleep(time.Duration(random.ExpFloat64() / requestsPerSecond * float64(time.Second)))
		group.Go(func() {
			start := time.Now()
			if release, err := controller.Admit(t.Context(), DirectRead, 0); err == nil {
				time.Sleep(serviceTime)
				release()
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(start))
			}
		})
	}
	group.Wait()
	slices.Sort(latencies)
	return latencies
}

func TestGoodputHoldsAtTwiceThePeak(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		latencies := simulateLoad(t, 1600, 20*time.Second)
		goodput, p90 := len(latencies)/20, latencies[len(latencies)*9/10]
		t.Logf("goodput %d/s, p50 %s, p90 %s", goodput, latencies[len(latencies)/2], p90)
		require.GreaterOrEqual(t, goodput, 790)
		require.Less(t, p90, 2*overloadQueueTimeout)
	})
}

func TestThrottlePacesOnlyBesideForegroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := New(Config{})
		measureDelay := func(class Class, bytes int) time.Duration {
			start := time.Now()
			require.NoError(t, controller.Throttle(t.Context(), class, bytes))
			return time.Since(start)
		}
		fillShare(t, controller, Repair)
		require.Zero(t, measureDelay(Scrub, 1<<30))
		fillShare(t, controller, DirectRead)
		require.InDelta(t, 83*time.Millisecond, measureDelay(Repair, 20<<20), float64(time.Millisecond))
		require.Equal(t, 500*time.Millisecond, measureDelay(Scrub, 20<<20))
		require.Less(t, measureDelay(Scrub, 1<<30), foregroundWindow, "pacing ends with the foreground work")
	})
}

func TestStepIntervalFollowsStepDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCount = 1000
		controller := New(Config{})
		measureInterval := func(duration time.Duration, beforeStep func()) time.Duration {
			start := time.Now()
			for range stepCount {
				beforeStep()
				finish := controller.PaceStep(t.Context(), Repair)
				time.Sleep(duration)
				finish()
			}
			return time.Since(start) / stepCount
		}
		require.Equal(t, time.Millisecond, measureInterval(time.Millisecond, func() {}))
		require.InEpsilon(t, stepIntervalFactor*time.Millisecond, measureInterval(time.Millisecond, controller.recordForegroundWork), 0.05)
		require.InEpsilon(t, maxStepInterval, measureInterval(100*time.Millisecond, controller.recordForegroundWork), 0.05)
	})
}

func BenchmarkAdmit(b *testing.B) {
	controller, ctx := New(Config{}), b.Context()
	b.ReportAllocs()
	for b.Loop() {
		release, err := controller.Admit(ctx, DirectRead, 300_000)
		if err != nil {
			b.Fatal(err)
		}
		release()
	}
}

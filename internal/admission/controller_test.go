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

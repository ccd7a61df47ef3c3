package admission

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// The class of newTestController completes one request per millisecond with its minimum of slots.
const (
	testClass       = RoutedLookup
	testSlotCount   = 10
	testServiceTime = 10 * time.Millisecond
)

func newTestController(maxSlotCount int) *Controller {
	controller := New(Config{})
	controller.queues[testClass].configure(classPolicy{"test", testSlotCount, maxSlotCount, maxRoutedWait})
	return controller
}

func runRequest(ctx context.Context, controller *Controller, serve func()) error {
	slot, err := controller.Admit(ctx, testClass)
	if err == nil {
		serve()
		slot.Release()
	}
	return err
}

func sleepServiceTime() { time.Sleep(testServiceTime) }

func occupySlots(t *testing.T, controller *Controller, class Class) (slots []*Slot) {
	for range controller.queues[class].minSlots {
		slot, err := controller.Admit(t.Context(), class)
		require.NoError(t, err)
		slots = append(slots, slot)
	}
	return slots
}

// fillRoutedReads overflows the queue of RoutedRead, whose slots are occupied. Only saturated CPUs make its reads wait.
func fillRoutedReads(t *testing.T, controller *Controller) {
	for range maxQueueLength {
		go func() { _, _ = controller.AdmitAfter(t.Context(), RoutedRead, TargetDelay) }()
	}
	synctest.Wait()
	_, err := controller.AdmitAfter(t.Context(), RoutedRead, TargetDelay)
	require.ErrorIs(t, err, errcode.Overloaded)
	require.True(t, controller.queues[RoutedRead].isFull())
}

func TestFullClassDoesNotDelayAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := New(Config{})
		for class := range Peer + 1 {
			startTime := time.Now()
			slots := occupySlots(t, controller, class)
			require.Zero(t, time.Since(startTime), class)
			if class == RoutedRead {
				fillRoutedReads(t, controller)
			} else if _, err := controller.Admit(t.Context(), class); len(slots) == 0 {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, errcode.Overloaded)
				require.Equal(t, controller.queues[class].maxWait, time.Since(startTime))
			}
		}
	})
}

func TestSocketDelayShedsOptionalWorkFirstAndNeverPeers(t *testing.T) {
	controller := New(Config{})
	require.NoError(t, controller.CheckSpareCapacity(Read, TargetDelay))
	require.ErrorIs(t, controller.CheckSpareCapacity(Read, TargetDelay+1), errcode.Overloaded)
	for _, class := range []Class{Read, Upload, Delete} {
		_, err := controller.AdmitAfter(t.Context(), class, maxServerWait)
		require.NoError(t, err)
		_, err = controller.AdmitAfter(t.Context(), class, maxServerWait+1)
		require.ErrorIs(t, err, errcode.Overloaded)
	}
	_, err := controller.AdmitAfter(t.Context(), Peer, time.Hour)
	require.NoError(t, err)

	slots := occupySlots(t, controller, Reconstruction)
	require.ErrorIs(t, controller.CheckSpareCapacity(Reconstruction, 0), errcode.Overloaded)
	slots[0].Release()
	require.NoError(t, controller.CheckSpareCapacity(Reconstruction, 0))
}

func TestFullQueueRefusesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, startTime := New(Config{}), time.Now()
		occupySlots(t, controller, RoutedUpload)
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		for range maxQueueLength {
			group.Go(func() {
				_, err := controller.Admit(ctx, RoutedUpload)
				assert.ErrorIs(t, err, context.Canceled)
			})
		}
		synctest.Wait()
		_, err := controller.Admit(ctx, RoutedUpload)
		require.ErrorIs(t, err, errcode.Overloaded)
		require.Zero(t, time.Since(startTime))
		cancel()
		group.Wait()
		require.Zero(t, controller.queues[RoutedUpload].waiting.Len())
	})
}

// phase records the requests that arrive in one period of constant load.
type phase struct {
	requests sync.WaitGroup
	mutex    sync.Mutex
	// The latencies are sorted by waitForRequests.
	successLatencies, refusalLatencies []time.Duration
}

// offerLoad starts requests with Poisson arrivals, and does not wait for them.
func offerLoad(requestsPerSecond float64, duration time.Duration, run func() error) *phase {
	p, random := new(phase), rand.New(rand.NewPCG(1, 2))
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		time.Sleep(time.Duration(random.ExpFloat64() / requestsPerSecond * float64(time.Second)))
		p.requests.Go(func() {
			startTime, latencies := time.Now(), &p.successLatencies
			if run() != nil {
				latencies = &p.refusalLatencies
			}
			p.mutex.Lock()
			defer p.mutex.Unlock()
			*latencies = append(*latencies, time.Since(startTime))
		})
	}
	return p
}

func (p *phase) waitForRequests() *phase {
	p.requests.Wait()
	slices.Sort(p.successLatencies)
	slices.Sort(p.refusalLatencies)
	return p
}

func getPercentile(sorted []time.Duration, percent int) time.Duration {
	return sorted[(len(sorted)-1)*percent/100]
}

func TestOverloadKeepsGoodputRefusesOnArrivalAndRecovers(t *testing.T) {
	const peakRate, overloadSeconds = 1000, 30
	for _, loadFactor := range []float64{2, 4} {
		t.Run(fmt.Sprint(loadFactor), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				controller, backend := newTestController(1000), make(chan struct{}, 1)
				// The backend completes one request per millisecond, and half as many while its queue is long.
				run := func() error {
					return runRequest(t.Context(), controller, func() {
						startTime := time.Now()
						backend <- struct{}{}
						if time.Sleep(time.Millisecond); time.Since(startTime) > 4*TargetDelay {
							time.Sleep(time.Millisecond)
						}
						<-backend
					})
				}
				overload := offerLoad(loadFactor*peakRate, overloadSeconds*time.Second, run)
				drain := offerLoad(peakRate/2, 3*time.Second, run)
				normal := offerLoad(peakRate/2, time.Second, run).waitForRequests()
				drain.waitForRequests()
				successes, refusals := overload.waitForRequests().successLatencies, overload.refusalLatencies
				t.Logf("goodput %d/s, p50 %v; refusal p50 %v", len(successes)/overloadSeconds, getPercentile(successes, 50), getPercentile(refusals, 50))
				require.Greater(t, len(successes), peakRate*overloadSeconds*98/100)
				require.Less(t, getPercentile(successes, 100), 2*time.Second)
				require.Less(t, getPercentile(successes, 50), time.Second)
				require.Zero(t, getPercentile(refusals, 85))
				require.Empty(t, normal.refusalLatencies)
				require.Less(t, getPercentile(normal.successLatencies, 99), testServiceTime)

				require.Empty(t, offerLoad(4*peakRate, 300*time.Millisecond, run).waitForRequests().refusalLatencies, "a burst that drains in time")
			})
		})
	}
}

func TestOverloadIsShedIfCallersTimeOutBeforeTheQueueDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peakRate, overloadSeconds = 1000, 5
		controller := newTestController(testSlotCount)
		measured := offerLoad(4*peakRate, overloadSeconds*time.Second, func() error {
			ctx, cancel := context.WithTimeout(t.Context(), maxRoutedWait/3)
			defer cancel()
			return cmp.Or(runRequest(ctx, controller, sleepServiceTime), ctx.Err())
		}).waitForRequests()
		require.Greater(t, len(measured.successLatencies), peakRate*overloadSeconds*9/10)
	})
}

func TestOnePauseDoesNotRefuseTheBurstAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newTestController(testSlotCount)
		for _, slot := range occupySlots(t, controller, testClass) {
			time.AfterFunc(800*time.Millisecond, slot.Release)
		}
		var group sync.WaitGroup
		startRequests := func(count int) {
			for range count {
				group.Go(func() { assert.NoError(t, runRequest(t.Context(), controller, sleepServiceTime)) })
			}
		}
		startRequests(2 * testSlotCount)
		time.Sleep(801 * time.Millisecond)
		startRequests(400)
		group.Wait()
	})
}

func TestWideClosedLoopRecoversFromAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, startTime := newTestController(testSlotCount), time.Now()
		for _, slot := range occupySlots(t, controller, testClass) {
			time.AfterFunc(2*time.Second, slot.Release)
		}
		var group sync.WaitGroup
		var lastRefusalTime atomic.Int64
		for range 15 * testSlotCount {
			group.Go(func() {
				for time.Since(startTime) < 20*time.Second {
					if runRequest(t.Context(), controller, sleepServiceTime) != nil {
						lastRefusalTime.Store(int64(time.Since(startTime)))
						time.Sleep(testServiceTime)
					}
				}
			})
		}
		group.Wait()
		require.NotZero(t, lastRefusalTime.Load())
		require.Less(t, time.Duration(lastRefusalTime.Load()), 8*time.Second)
	})
}

func TestSlotCountFollowsTheMedianHoldTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxSlotCount, slowHoldTime = 8 * testSlotCount, TargetDelay + time.Millisecond
		controller := newTestController(maxSlotCount)
		// countInFlight runs a closed loop that cycles through holdTimes, and samples it after 2 seconds.
		countInFlight := func(holdTimes ...time.Duration) int {
			var group sync.WaitGroup
			defer group.Wait()
			var requestCount, inFlightCount atomic.Int64
			serve := func() {
				inFlightCount.Add(1)
				time.Sleep(holdTimes[int(requestCount.Add(1))%len(holdTimes)])
				inFlightCount.Add(-1)
			}
			endTime := time.Now().Add(3 * time.Second)
			for range maxSlotCount + testSlotCount {
				group.Go(func() {
					for time.Now().Before(endTime) {
						assert.NoError(t, runRequest(t.Context(), controller, serve))
					}
				})
			}
			time.Sleep(2*time.Second + time.Microsecond)
			synctest.Wait()
			return int(inFlightCount.Load())
		}
		require.Equal(t, maxSlotCount, countInFlight(testServiceTime))
		require.Equal(t, testSlotCount, countInFlight(slowHoldTime))
		require.Greater(t, countInFlight(testServiceTime, testServiceTime, slowHoldTime), maxSlotCount/2, "a slow minority")
	})
}

func BenchmarkAdmit(b *testing.B) {
	controller, ctx := New(Config{}), b.Context()
	b.ReportAllocs()
	for b.Loop() {
		slot, err := controller.Admit(ctx, RoutedUpload)
		if err != nil {
			b.Fatal(err)
		}
		slot.Release()
	}
}

func TestCoreCountIgnoresALaterChangeOfGOMAXPROCS(t *testing.T) {
	expectedCount := New(Config{}).handshakes.coreCount
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(expectedCount + baseSlotCount/slotsPerCore))
	controller := New(Config{})
	require.Equal(t, expectedCount, controller.handshakes.coreCount)
	require.Equal(t, max(baseSlotCount, slotsPerCore*expectedCount), controller.queues[RoutedUpload].maxSlots)
}

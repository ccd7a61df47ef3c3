package admission

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	ordinarySize = 300_000
	largestSize  = 64<<20 + 100
)

var requestPools = []Pool{DownloadPool, ReplyPool, UploadPool, ReconstructionPool, PeerPool}

// fillPool reserves size bytes until that would wait.
func fillPool(t *testing.T, controller *Controller, pool Pool, size int64) (held []*Reservation) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for {
		reservation := controller.NewReservation(pool)
		if reservation.GrowTo(ctx, size) != nil {
			return held
		}
		held = append(held, reservation)
	}
}

// runTransfer advances by bytesPerSecond for duration, and reports whether it was evicted.
func runTransfer(reservation *Reservation, bytesPerSecond int, duration time.Duration) (wasEvicted bool) {
	defer reservation.Release()
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	reservation.StartTransfer(cancel)
	for {
		select {
		case <-ctx.Done():
			return reservation.FinishTransfer() != nil
		case <-time.After(time.Second / 10):
			reservation.RecordProgress(bytesPerSecond / 10)
		}
	}
}

func TestNoPoolOrSizeLocksOutAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, totalSize := New(Config{}), int64(0)
		for _, size := range []int64{largestSize, 4 << 20, ordinarySize} {
			for _, pool := range requestPools {
				held := fillPool(t, controller, pool, size)
				totalSize += size * int64(len(held))
				if size == largestSize {
					require.NotEmpty(t, held, "pool %d", pool)
				} else if pool == DownloadPool {
					require.GreaterOrEqual(t, len(held), 5, "size %d", size)
				}
			}
		}
		require.LessOrEqual(t, totalSize, int64(minMemoryLimit))
		time.Sleep(evictionInterval)
	})
}

func TestOneJobRunsWhileRequestsHoldAllMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobSize = 42 << 20
		controller := New(Config{})
		require.Less(t, len(fillPool(t, New(Config{}), JobPool, jobSize))*jobSize, minMemoryLimit/2)
		fillPool(t, controller, DownloadPool, ordinarySize)
		require.Len(t, fillPool(t, controller, JobPool, jobSize), 1)
		require.NotEmpty(t, fillPool(t, controller, UploadPool, ordinarySize))
		time.Sleep(evictionInterval)
	})
}

func TestWaitForMemoryEndsAtAReleaseOrItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, startTime := New(Config{}), time.Now()
		held := fillPool(t, controller, UploadPool, largestSize)
		require.ErrorIs(t, controller.NewReservation(UploadPool).GrowTo(t.Context(), largestSize), ErrMemoryExhausted)
		require.Equal(t, maxRoutedWait, time.Since(startTime))
		time.AfterFunc(time.Second, held[0].Release)
		var callTimes []time.Duration
		require.NoError(t, controller.NewReservation(UploadPool).RunCharged(t.Context(), func(ctx context.Context) error {
			defer func() { callTimes = append(callTimes, time.Since(startTime)) }()
			return ReserveBuffer(ctx, largestSize)
		}))
		require.Equal(t, []time.Duration{maxRoutedWait, maxRoutedWait + time.Second}, callTimes, "the wait is between two calls")
		require.NoError(t, held[0].GrowTo(t.Context(), 2*largestSize), "a hedged call may outlive its request")
		require.EqualValues(t, len(held)*largestSize, controller.memory.used[UploadPool])
	})
}

func TestSlowestTransfersAreEvictedFirstAndFastOnesNever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := New(Config{MemoryLimit: 640 << 20})
		rates := []int{100_000, MinTransferRate, 0, 10_000}
		held := fillPool(t, controller, DownloadPool, largestSize)
		require.Len(t, held, len(rates))
		evictedRates := make(chan int, len(rates))
		var group sync.WaitGroup
		for index, rate := range rates {
			group.Go(func() {
				if runTransfer(held[index], rate, time.Minute) {
					evictedRates <- rate
				}
			})
		}
		time.Sleep(10 * time.Second)
		require.Empty(t, evictedRates, "no request needs the memory")
		for _, expectedRate := range []int{0, 10_000, 100_000} {
			require.NoError(t, controller.NewReservation(DownloadPool).GrowTo(t.Context(), largestSize))
			require.Equal(t, expectedRate, <-evictedRates)
			time.Sleep(time.Second)
			require.Empty(t, evictedRates)
		}
		require.ErrorIs(t, controller.NewReservation(DownloadPool).GrowTo(t.Context(), largestSize), ErrMemoryExhausted)
		group.Wait()
		require.Empty(t, evictedRates)
	})
}

func TestRequestThatCannotFitEvictsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := New(Config{})
		slow := controller.NewReservation(DownloadPool)
		require.NoError(t, slow.GrowTo(t.Context(), ordinarySize))
		fillPool(t, controller, DownloadPool, largestSize)
		go func() {
			assert.ErrorIs(t, controller.NewReservation(DownloadPool).GrowTo(t.Context(), largestSize), ErrMemoryExhausted)
		}()
		require.False(t, runTransfer(slow, 1000, time.Minute))
	})
}

func TestReconnectingStalledClientsFailNoOrdinaryRequest(t *testing.T) {
	const reconnectInterval = 2 * time.Second
	for name, stalledSize := range map[string]int64{"ordinary": ordinarySize, "1 MiB": 1 << 20, "largest": largestSize} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				controller := New(Config{})
				ctx, cancel := context.WithCancel(t.Context())
				var group sync.WaitGroup
				for index := range 1500 {
					group.Go(func() {
						// A client that does not read notices neither a refusal nor an eviction.
						for ticks := time.Tick(reconnectInterval); ctx.Err() == nil; <-ticks {
							if reservation := controller.NewReservation([]Pool{DownloadPool, UploadPool}[index%2]); reservation.GrowTo(ctx, stalledSize) == nil {
								runTransfer(reservation, 0, reconnectInterval)
							}
						}
					})
				}
				var requestCount atomic.Int64
				for _, pool := range requestPools {
					measured := offerLoad(100, 3*time.Second, func() error {
						reservation := controller.NewReservation(pool)
						defer reservation.Release()
						defer time.Sleep(testServiceTime)
						return reservation.GrowTo(t.Context(), []int64{10_000, ordinarySize, 4 << 20}[requestCount.Add(1)%3])
					}).waitForRequests()
					assert.Zero(t, len(measured.refusalLatencies), "pool %d", pool)
					assert.Less(t, getPercentile(measured.successLatencies, 100), 2*maxTransferLag)
				}
				cancel()
				group.Wait()
				require.Zero(t, controller.memory.used)
			})
		})
	}
}

func TestPhotoOfAnEarlierSizeLimitFitsAndLocksOutNoOther(t *testing.T) {
	controller := New(Config{MemoryLimit: GetMemoryLimit(64 << 20)})
	for range 2 {
		var held []*Reservation
		for _, pool := range requestPools {
			oversized := fillPool(t, controller, pool, 256<<20+100)
			require.Len(t, oversized, 1, "pool %d", pool)
			held = append(held, oversized...)
		}
		ordinary := fillPool(t, controller, DownloadPool, ordinarySize)
		require.NotEmpty(t, ordinary)
		for _, reservation := range append(held, ordinary...) {
			reservation.Release()
		}
	}
}

func TestUploadIsChargedForAtMostTwiceItsBytes(t *testing.T) {
	for _, size := range []int{40_000, 600_000, 2_000_000, 12_000_000} {
		reservation := New(Config{}).NewReservation(UploadPool)
		contents, err := reservation.ReadAtMost(t.Context(), bytes.NewReader(make([]byte, size)), largestSize)
		require.NoError(t, err)
		require.Len(t, contents.Bytes, size)
		assert.LessOrEqual(t, reservation.size, int64(2*size))
	}
}

func TestStripedReconstructionsLeaveTheShareOfTheOthers(t *testing.T) {
	for _, hasFullReplyPool := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			controller := New(Config{})
			if hasFullReplyPool {
				fillPool(t, controller, ReplyPool, 5<<20)
			}
			require.NotEmpty(t, fillPool(t, controller, StripedReconstructionPool, 84<<20))
			fillPool(t, controller, StripedReconstructionPool, 25<<20)
			require.GreaterOrEqual(t, len(fillPool(t, controller, ReconstructionPool, 15<<20)), 3)
		})
	}
}

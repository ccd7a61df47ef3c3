package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASurgeOfDownloadsLimitsTheirSize(t *testing.T) {
	const usualCount = 200
	controller := New(Config{})
	require.Zero(t, controller.StartDownload())
	for range usualCount {
		controller.StartDownload()
	}
	require.Equal(t, maxUnqueuedSize, controller.StartDownload())
	for range downloadCountDivisor {
		controller.FinishDownload(true)
		controller.StartDownload()
	}
	require.Zero(t, controller.StartDownload())
}

// countFetches starts downloadCount downloads of one size at once.
func countFetches(t *testing.T, downloadCount int, fetchTime, transferTime time.Duration) int {
	var fetchCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		controller := New(Config{})
		var downloads sync.WaitGroup
		for range downloadCount {
			downloads.Go(func() {
				if slot, err := controller.AdmitLargeFetch(t.Context(), 2*maxUnqueuedSize); err == nil {
					defer slot.Release()
					fetchCount.Add(1)
					time.Sleep(fetchTime)
					slot.StartTransfer()
					time.Sleep(transferTime)
				}
			})
		}
		synctest.Wait()
		startTime := time.Now()
		_, err := controller.AdmitLargeFetch(t.Context(), 4*maxUnqueuedSize)
		require.NoError(t, err)
		require.Zero(t, time.Since(startTime), "another size class must not wait")
		downloads.Wait()
	})
	return int(fetchCount.Load())
}

func TestLargeFetchesFollowTheClientsAndNotTheDistance(t *testing.T) {
	const downloadCount, fetchTime = 500, maxTransferLag/2 + time.Millisecond
	require.Equal(t, downloadCount, countFetches(t, downloadCount, fetchTime, time.Millisecond))
	require.Equal(t, 2*minSlotCount, countFetches(t, downloadCount, fetchTime, time.Minute))
	require.Equal(t, downloadCount, countFetches(t, downloadCount, time.Millisecond, time.Minute), "a fast link needs no limit")
}

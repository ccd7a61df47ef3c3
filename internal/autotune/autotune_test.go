package autotune

import (
	"context"
	"math"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessorCountFollowsDemand(t *testing.T) {
	history := usageHistory{maxProcessorCount: 12}
	applyDemand := func(demandedCores float64, intervalCount int) (processorCounts []int) {
		for range intervalCount {
			history.addSample(min(demandedCores, float64(history.chooseProcessorCount())))
			processorCounts = append(processorCounts, history.chooseProcessorCount())
		}
		return processorCounts
	}
	require.Equal(t, []int{1, 1}, applyDemand(0, 2))
	require.Equal(t, []int{2, 4, 8, 12, 12}, applyDemand(100, 5))
	processorCounts := applyDemand(1.2, sampleCount)
	require.Equal(t, []int{12, 3}, processorCounts[sampleCount-2:], "a peak is held for sampleCount samples")
}

func TestOnlyASmallBusyHeapGetsHeadroom(t *testing.T) {
	history := usageHistory{minGCPercent: DefaultGCPercent}
	history.addSample(0.01)
	require.Equal(t, DefaultGCPercent, history.chooseGCPercent(0))
	history.addSample(8)
	require.Equal(t, 800, history.chooseGCPercent(maxHeadroom/8))
	require.Equal(t, DefaultGCPercent, history.chooseGCPercent(maxHeadroom))
}

func TestRunShrinksAnIdleProcess(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	t.Setenv("GOMAXPROCS", "4")
	shortCtx, cancelShort := context.WithTimeout(t.Context(), 2*sampleInterval)
	defer cancelShort()
	Run(shortCtx, DefaultGCPercent, math.MaxInt64)
	require.Equal(t, 4, runtime.GOMAXPROCS(0))

	t.Setenv("GOMAXPROCS", "")
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() { Run(ctx, DefaultGCPercent, math.MaxInt64) })
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == 1 }, time.Minute, sampleInterval)
}

func TestMemoryLimitStaysAboveTheLiveHeap(t *testing.T) {
	const minLimit = 896 << 20
	require.EqualValues(t, minLimit, chooseMemoryLimit(minLimit, 640<<20))
	require.Greater(t, chooseMemoryLimit(minLimit, 4<<30), int64(5<<30))
}

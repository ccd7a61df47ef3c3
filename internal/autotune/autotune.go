// Package autotune sizes the Go scheduler and garbage collector to the load of the process. A server
// mostly uses a fraction of a core and a few megabytes of heap, where the runtime's defaults waste much of
// its CPU. See journal/direct-reads.md.
package autotune

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	sampleInterval = 100 * time.Millisecond
	// sampleCount is the number of samples for which a peak keeps its settings. It limits the rate of
	// changes, each of which stops the world.
	sampleCount = 10
	// maxUtilization leaves idle processors for bursts, and lets a saturated process double their number
	// with each sample.
	maxUtilization = 0.5

	// The heap may grow by headroomPerCore bytes per used core between two collections, up to maxHeadroom.
	// An idle process therefore stays small.
	headroomPerCore = 512 << 20
	maxHeadroom     = 128 << 20
	// DefaultGCPercent and minHeapSize are the runtime's defaults.
	DefaultGCPercent = 100
	minHeapSize      = 4 << 20
	// memoryLimitStep limits the rate of changes of the memory limit.
	memoryLimitStep = 64 << 20
)

// Run adjusts GOMAXPROCS, up to its initial value, GOGC, from minGCPercent, and GOMEMLIMIT, from minMemoryLimit,
// until ctx ends. It leaves a setting alone if its environment variable is set.
func Run(ctx context.Context, minGCPercent int, minMemoryLimit int64) {
	history := usageHistory{maxProcessorCount: runtime.GOMAXPROCS(0), minGCPercent: minGCPercent}
	appliedGCPercent, appliedMemoryLimit := DefaultGCPercent, int64(math.MaxInt64)
	for {
		startTime, startCPUTime := time.Now(), GetProcessCPUTime()
		if !wait.Sleep(ctx, sampleInterval) {
			return
		}
		history.addSample((GetProcessCPUTime() - startCPUTime).Seconds() / time.Since(startTime).Seconds())
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(history.chooseProcessorCount())
		}
		liveHeapSize := getLiveHeapSize()
		// Unlike GOMAXPROCS, these two stop the world even if the value is unchanged.
		if limit := chooseMemoryLimit(minMemoryLimit, liveHeapSize); limit != appliedMemoryLimit && os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(limit)
			appliedMemoryLimit = limit
		}
		if percent := history.chooseGCPercent(liveHeapSize); percent != appliedGCPercent && os.Getenv("GOGC") == "" {
			debug.SetGCPercent(percent)
			appliedGCPercent = percent
		}
	}
}

// chooseMemoryLimit keeps garbage from doubling a heap that is full of photo buffers. A heap that outgrows minLimit
// for another reason, such as the indexes of many logs, still gets a quarter of its size for garbage.
func chooseMemoryLimit(minLimit int64, liveHeapSize uint64) int64 {
	return max(minLimit, (int64(liveHeapSize+liveHeapSize/4)/memoryLimitStep+1)*memoryLimitStep)
}

func getLiveHeapSize() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// GetProcessCPUTime returns the user and system CPU time of this process.
func GetProcessCPUTime() time.Duration {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime) // It fails only for an invalid clock.
	return time.Duration(cpuTime.Nano())
}

type usageHistory struct {
	maxProcessorCount int
	minGCPercent      int
	// usedCores is a ring buffer.
	usedCores [sampleCount]float64
	nextIndex int
}

func (h *usageHistory) addSample(usedCores float64) {
	h.usedCores[h.nextIndex] = usedCores
	h.nextIndex = (h.nextIndex + 1) % sampleCount
}

// chooseProcessorCount avoids idle processors, for which the scheduler wakes another thread with almost
// every goroutine that becomes runnable.
func (h *usageHistory) chooseProcessorCount() int {
	requiredCount := int(math.Ceil(slices.Max(h.usedCores[:]) / maxUtilization))
	return min(max(requiredCount, 1), h.maxProcessorCount)
}

// chooseGCPercent spaces out the collections of a small, busy heap. Each one drops pooled photo buffers,
// and allocating a few of them again would trigger the next.
func (h *usageHistory) chooseGCPercent(liveHeapSize uint64) int {
	headroom := min(uint64(slices.Max(h.usedCores[:])*headroomPerCore), maxHeadroom)
	percent := h.minGCPercent
	for growth := max(liveHeapSize, minHeapSize); 2*growth <= headroom; growth *= 2 {
		percent *= 2
	}
	return percent
}

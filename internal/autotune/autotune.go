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
)

// Run adjusts GOMAXPROCS, up to its initial value, and GOGC, from minGCPercent, until ctx ends. It leaves
// a setting alone if its environment variable is set.
func Run(ctx context.Context, minGCPercent int) {
	history := usageHistory{maxProcessorCount: runtime.GOMAXPROCS(0), minGCPercent: minGCPercent}
	appliedGCPercent := DefaultGCPercent
	for {
		startTime, startCPUTime := time.Now(), GetProcessCPUTime()
		if !wait.Sleep(ctx, sampleInterval) {
			return
		}
		history.addSample((GetProcessCPUTime() - startCPUTime).Seconds() / time.Since(startTime).Seconds())
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(history.chooseProcessorCount())
		}
		// Unlike GOMAXPROCS, SetGCPercent stops the world even if the value is unchanged.
		if percent := history.chooseGCPercent(getLiveHeapSize()); percent != appliedGCPercent && os.Getenv("GOGC") == "" {
			debug.SetGCPercent(percent)
			appliedGCPercent = percent
		}
	}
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

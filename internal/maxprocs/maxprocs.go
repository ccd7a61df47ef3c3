// Package maxprocs keeps GOMAXPROCS near the number of cores that the process uses.
//
// While the Go scheduler has an idle processor, it wakes another thread for almost every goroutine that
// becomes runnable. A server that uses a fraction of a core spends more CPU on those wake-ups than on
// sendfile. See journal/direct-reads.md.
package maxprocs

import (
	"context"
	"math"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	sampleInterval = 100 * time.Millisecond
	// sampleCount is the number of samples for which a peak keeps its processors. It limits the rate of
	// changes, each of which stops the world.
	sampleCount = 10
	// maxUtilization leaves idle processors for bursts, and lets a saturated process double their number
	// with each sample.
	maxUtilization = 0.5
)

// Run adjusts GOMAXPROCS, up to its initial value, until ctx ends. It returns at once if the environment
// variable GOMAXPROCS is set.
func Run(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	history := usageHistory{maxProcessorCount: runtime.GOMAXPROCS(0)}
	for {
		startTime, startCPUTime := time.Now(), GetProcessCPUTime()
		if !wait.Sleep(ctx, sampleInterval) {
			return
		}
		history.addSample((GetProcessCPUTime() - startCPUTime).Seconds() / time.Since(startTime).Seconds())
		runtime.GOMAXPROCS(history.chooseProcessorCount())
	}
}

// GetProcessCPUTime returns the user and system CPU time of this process.
func GetProcessCPUTime() time.Duration {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime) // It fails only for an invalid clock.
	return time.Duration(cpuTime.Nano())
}

type usageHistory struct {
	maxProcessorCount int
	// usedCores is a ring buffer.
	usedCores [sampleCount]float64
	nextIndex int
}

func (h *usageHistory) addSample(usedCores float64) {
	h.usedCores[h.nextIndex] = usedCores
	h.nextIndex = (h.nextIndex + 1) % sampleCount
}

func (h *usageHistory) chooseProcessorCount() int {
	requiredCount := int(math.Ceil(slices.Max(h.usedCores[:]) / maxUtilization))
	return min(max(requiredCount, 1), h.maxProcessorCount)
}

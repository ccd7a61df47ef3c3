// Package scale holds the benchmarks of docs/scaling.md.
package scale

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/bench/poll"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

const phaseTimeout = 3 * time.Minute

var basePort = flag.Int("base-port", 21000, "first port of a cluster, which takes up to 1,003")

func TestMain(m *testing.M) { harness.Main(m) }

type processUsage struct {
	cpuSeconds, residentBytes, peakResidentBytes, descriptorCount float64
}

func readUsage(t testing.TB, pid int) processUsage {
	process, err := procfs.NewProc(pid)
	require.NoError(t, err)
	stat, statErr := process.Stat()
	status, statusErr := process.NewStatus()
	descriptorCount, descriptorErr := process.FileDescriptorsLen()
	require.NoError(t, errors.Join(statErr, statusErr, descriptorErr))
	return processUsage{stat.CPUTime(), float64(status.VmRSS), float64(status.VmHWM), float64(descriptorCount)}
}

// measurePhase reports the duration of run, and the mean CPU use of the processes during it.
func measurePhase(b *testing.B, name string, pids []int, run func()) {
	sumCPUSeconds := func() (sum float64) {
		for _, pid := range pids {
			sum += readUsage(b, pid).cpuSeconds
		}
		return sum
	}
	startTime, startCPUSeconds := time.Now(), sumCPUSeconds()
	run()
	seconds := time.Since(startTime).Seconds()
	b.ReportMetric(seconds, name+"-s")
	b.ReportMetric((sumCPUSeconds()-startCPUSeconds)/seconds/float64(len(pids)), name+"-cores")
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for label, percentile := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, name+"-"+label+"-ms")
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.NoError(t, poll.WaitUntil(t.Context(), phaseTimeout, func() error {
		if condition() {
			return nil
		}
		return errors.New("expected " + description)
	}))
}

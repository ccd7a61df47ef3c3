package scale

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkDenseMasters recovers three real masters from 160 dense light servers, and then kills the leader.
// With 800,000 volumes, the processes need 25 GB in total.
func BenchmarkDenseMasters(b *testing.B) {
	const serverCount = 160
	for _, volumeCount := range []int{300_000, 800_000} {
		b.Run(fmt.Sprint("volumes=", volumeCount), func(b *testing.B) {
			m := &mastersBenchmark{lightCluster: newLightCluster(b, serverCount, volumeCount), b: b, liveServerCount: serverCount, volumeCount: volumeCount}
			m.meanJobSeconds.Store(math.MaxInt64)
			m.measureStart("empty-masters", firstIncarnation)
			m.measureLeader("idle", func() { time.Sleep(3 * time.Second) })
			initialCount := m.countDownEvents()
			b.ReportMetric(float64(initialCount), "start-down-events")
			m.measureFailover()
			b.ReportMetric(float64(m.countDownEvents()-initialCount), "failover-down-events")
		})
	}
}

// countDownEvents reads the logs of all masters.
func (c *lightCluster) countDownEvents() (count int) {
	for _, address := range c.masterAddresses {
		log, err := os.ReadFile(filepath.Join(c.directory, address+".log"))
		require.NoError(c.t, err)
		count += bytes.Count(log, []byte(` is down","kind":"server"`))
	}
	return count
}

package journalsync

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/lease"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

func startDiskCluster(b *testing.B) *testCluster {
	return startCluster(b, clustermap.ShardCount, func() vfs.FS { return vfs.OS })
}

func BenchmarkAcquireLease(b *testing.B) {
	table := startDiskCluster(b).tables[0]
	for name, senderTime := range map[string]int64{"warm": time.Now().UnixNano(), "sync": 0} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := table.AcquireLease(b.Context(), testVolume, senderTime); err != nil || table.IsDeleted(testPhoto) {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkDelete(b *testing.B) {
	table := startDiskCluster(b).tables[0]
	time.Sleep(lease.Duration)
	for id := testPhoto; b.Loop(); id.Key++ {
		require.NoError(b, table.Delete(b.Context(), id, 1))
	}
}

// BenchmarkEpochChange runs from ApplyRoute on one member until all 14 have a lease.
func BenchmarkEpochChange(b *testing.B) {
	c := startDiskCluster(b)
	for b.Loop() {
		c.commitEpoch(func(*clustermap.Placement) {})
		c.waitForLeases(c.tables...)
	}
}

// BenchmarkBackgroundPolls measures the CPU time per second and peer, with about 60 volumes shared
// by each pair of servers, as in a cluster of 300.
func BenchmarkBackgroundPolls(b *testing.B) {
	const serverCount, volumeCount, seconds = 30, 290, 30
	c := startCluster(b, serverCount, newMemoryFS)
	for range volumeCount - 1 {
		rand.Shuffle(serverCount, func(i, j int) { c.tables[i], c.tables[j] = c.tables[j], c.tables[i] })
		c.commitEpoch(func(p *clustermap.Placement) {
			p.Volume++
			c.assignMembers(p)
		})
		c.waitForLeases(c.tables[:clustermap.ShardCount]...)
	}
	for _, name := range []string{"idle", "active"} {
		b.Run(name, func(b *testing.B) {
			startTime := readCPUTime(b)
			for range b.N * seconds {
				for _, table := range c.tables {
					for volume := testVolume; name == "active" && volume <= volumeCount; volume++ {
						if table.IsCaughtUp(volume) {
							require.NoError(b, table.AcquireLease(b.Context(), volume, time.Now().UnixNano()))
						}
					}
				}
				time.Sleep(time.Second)
			}
			b.ReportMetric(float64(readCPUTime(b)-startTime)/float64(b.N*seconds*serverCount*(serverCount-1)), "cpu-ns/s/peer")
		})
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var cpuTime unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime))
	return time.Duration(cpuTime.Nano())
}

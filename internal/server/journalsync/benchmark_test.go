package journalsync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/readbarrier"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

func startDiskCluster(b *testing.B) *testCluster {
	return startCluster(b, clustermap.ShardCount, func() vfs.FS { return vfs.OS })
}

func BenchmarkWaitForBarrier(b *testing.B) {
	table := startDiskCluster(b).tables[0]
	b.ReportAllocs()
	for b.Loop() {
		if err := table.WaitForReadBarrier(b.Context(), table.StartReadBarrier(testVolume)); err != nil || hasTombstone(table, testPhoto) {
			b.Fatal(err)
		}
	}
}

func BenchmarkDelete(b *testing.B) {
	table := startDiskCluster(b).tables[0]
	for id := testPhoto; b.Loop(); id.Key++ {
		require.NoError(b, table.Delete(b.Context(), testVolume, readbarrier.DeleteTarget{ID: id, RecordSize: 1}))
	}
}

// BenchmarkEpochChange runs from ApplyRoute on one member until all 14 have synced it.
func BenchmarkEpochChange(b *testing.B) {
	c := startDiskCluster(b)
	for b.Loop() {
		c.commitEpoch(func(*clustermap.Placement) {})
		c.waitForSyncedEpoch(c.tables...)
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var cpuTime unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime))
	return time.Duration(cpuTime.Nano())
}

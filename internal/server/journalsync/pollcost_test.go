package journalsync

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// sharedCluster has 30 servers, each pair of which shares about 60 volumes, as in a cluster of 300.
type sharedCluster struct {
	*testCluster
	placements []*clustermap.Placement
	// members holds the tables of each element of placements.
	members   [][]*Table
	syncCount atomic.Int64
}

func startSharedCluster(b *testing.B) *sharedCluster {
	const serverCount, volumeCount = 30, 290
	c := &sharedCluster{testCluster: startCluster(b, serverCount, newMemoryFS)}
	for range volumeCount {
		rand.Shuffle(serverCount, func(i, j int) { c.tables[i], c.tables[j] = c.tables[j], c.tables[i] })
		c.commitEpoch(func(p *clustermap.Placement) {
			p.Volume++
			c.assignMembers(p)
		})
		members := append([]*Table(nil), c.tables[:clustermap.ShardCount]...)
		c.waitForSyncedEpoch(members...)
		c.placements, c.members = append(c.placements, c.placement), append(c.members, members)
	}
	for _, table := range c.tables {
		getFS(table).SetHook(func(operation memfs.Operation, _ string) error {
			if operation == memfs.Sync {
				c.syncCount.Add(1)
			}
			return nil
		})
	}
	return c
}

// readAllVolumes reads every volume on every member once per second, until ctx ends.
func (c *sharedCluster) readAllVolumes(ctx context.Context) {
	for ctx.Err() == nil {
		for index, members := range c.members {
			for _, table := range members {
				_ = table.WaitForReadBarrier(ctx, table.StartReadBarrier(testVolume+1+clustermap.VolumeID(index))) // Only the load matters.
			}
		}
		wait.Sleep(ctx, time.Second)
	}
}

// reportCosts runs load, and reports its costs divided by count.
func (c *sharedCluster) reportCosts(b *testing.B, count int, load func()) {
	countPolls := func() (sum float64) {
		for _, table := range c.tables {
			sum += testutil.ToFloat64(table.metrics.polls)
		}
		return sum
	}
	pollCount, syncCount, cpuTime := countPolls(), c.syncCount.Load(), readCPUTime(b)
	load()
	b.ReportMetric((countPolls()-pollCount)/float64(count), "polls/op")
	b.ReportMetric(float64(c.syncCount.Load()-syncCount)/float64(count), "syncs/op")
	b.ReportMetric(float64(readCPUTime(b)-cpuTime)/float64(count), "cpu-ns/op")
}

// BenchmarkEpochsBesideReads pushes 50 epochs per second to all members. Its costs include the reads.
func BenchmarkEpochsBesideReads(b *testing.B) {
	c := startSharedCluster(b)
	go c.readAllVolumes(b.Context())
	time.Sleep(time.Second)
	b.ReportAllocs()
	b.ResetTimer()
	c.reportCosts(b, b.N, func() {
		var pushes sync.WaitGroup
		ticks := time.Tick(time.Second / 50)
		for sequence := range b.N {
			<-ticks
			index := sequence % len(c.placements)
			c.placement = new(*c.placements[index])
			c.placement.Epoch.Counter++
			c.placements[index] = c.placement
			for _, table := range c.members[index] {
				route := table.node.Map.BuildRoute(c.placement)
				pushes.Go(func() { assert.NoError(b, table.ApplyRoute(route)) })
			}
		}
		pushes.Wait()
		c.waitForSyncedEpoch(c.members[(b.N-1)%len(c.members)]...)
	})
}

// BenchmarkConcurrentReads reads the volumes of one server concurrently.
func BenchmarkConcurrentReads(b *testing.B) {
	table := startSharedCluster(b).tables[0]
	volumes := table.ListVolumes()
	for _, readerCount := range []int{1, 4, 16} {
		b.Run(fmt.Sprint("readers=", readerCount), func(b *testing.B) {
			var startedCount atomic.Int64
			var readers sync.WaitGroup
			pollCount, cpuTime := testutil.ToFloat64(table.metrics.polls), readCPUTime(b)
			for range readerCount {
				readers.Go(func() {
					for startedCount.Add(1) <= int64(b.N) {
						assert.NoError(b, table.WaitForReadBarrier(b.Context(), table.StartReadBarrier(volumes[rand.IntN(len(volumes))])))
					}
				})
			}
			readers.Wait()
			b.ReportMetric((testutil.ToFloat64(table.metrics.polls)-pollCount)/float64(b.N), "polls/op")
			b.ReportMetric(float64(readCPUTime(b)-cpuTime)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkBackgroundPolls measures the costs per second and peer.
func BenchmarkBackgroundPolls(b *testing.B) {
	const seconds = 30
	c := startSharedCluster(b)
	for _, name := range []string{"idle", "active"} {
		require.True(b, b.Run(name, func(b *testing.B) {
			if name == "active" {
				go c.readAllVolumes(b.Context())
			}
			c.reportCosts(b, b.N*seconds*len(c.tables)*(len(c.tables)-1), func() { time.Sleep(time.Duration(b.N) * seconds * time.Second) })
		}))
	}
}

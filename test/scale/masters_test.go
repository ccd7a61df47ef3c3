package scale

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/operation"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/registry"
)

const (
	moveCount       = 21_000
	lostServerCount = 20
	// shardCopySeconds is 3 GB at 1 Gbit/s.
	shardCopySeconds = 24
)

// BenchmarkMasters takes three real masters through the large events of a full-size cluster.
func BenchmarkMasters(b *testing.B) {
	for _, serverCount := range []int{300, 1000} {
		b.Run(fmt.Sprint("servers=", serverCount), func(b *testing.B) { measureMasters(b, serverCount, 100*serverCount) })
	}
}

func measureMasters(b *testing.B, serverCount, volumeCount int) {
	c := newLightCluster(b, serverCount, volumeCount)
	c.meanJobSeconds.Store(1)
	measureStart := func(name string, previousIncarnation uint64) {
		startTime := time.Now()
		c.startNodes(c.servers, time.Second)
		c.waitUntilHealthy(serverCount, volumeCount)
		b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
		c.waitForMaps(previousIncarnation)
		b.ReportMetric(time.Since(startTime).Seconds(), name+"-maps-s")
	}
	measureStart("empty-masters", firstIncarnation)
	c.stopNodes()
	measureStart("cold-start", c.servers[0].stream.Cursor().Incarnation)

	leader := c.findLeader()
	leaderPIDs := []int{leader.PID()}
	measurePhase(b, "idle", leaderPIDs, func() { time.Sleep(3 * time.Second) })
	// Each event starts at the real pace of its jobs, and finishes with jobs of one second.
	measureEvent := func(name string, start, waitUntilDone func()) {
		c.meanJobSeconds.Store(shardCopySeconds)
		start()
		time.Sleep(registry.HeartbeatTimeout + 3*time.Second)
		measurePhase(b, name, leaderPIDs, func() { time.Sleep(5 * time.Second) })
		c.meanJobSeconds.Store(1)
		measurePhase(b, "fast-"+name, leaderPIDs, waitUntilDone)
	}
	// After the cold start, the first change of each volume also fences its members.
	rebalance := &protocol.Operation{Kind: protocol.OperationRebalance, Fraction: moveCount / float64(volumeCount*clustermap.ShardCount)}
	measureEvent("move", func() {
		_, err := operation.Start(b.Context(), c.leader, rebalance)
		require.NoError(b, err)
	}, func() {
		status, err := operation.Wait(b.Context(), c.leader, rebalance, nil)
		require.NoError(b, err)
		require.Equal(b, moveCount, status.DoneCount)
	})
	measureEvent("repair", func() {
		// Four racks, so that no volume loses more than 4 shards.
		for index := range lostServerCount {
			c.servers[index/4*rackCount+index%4].stop()
		}
	}, func() { c.waitUntilHealthy(serverCount-lostServerCount, volumeCount) })
	reportLatencies(b, "propagation", c.listPropagationDelays())
	require.Same(b, leader, c.findLeader(), "the leader has changed under load")
	usage := readUsage(b, leader.PID())
	b.ReportMetric(usage.peakResidentBytes/1e6, "leader-peak-MB")
	b.ReportMetric(usage.descriptorCount, "leader-descriptors")

	killTime := time.Now()
	require.NoError(b, leader.Kill())
	c.waitUntilHealthy(serverCount-lostServerCount, volumeCount)
	b.ReportMetric(time.Since(killTime).Seconds(), "failover-s")
}

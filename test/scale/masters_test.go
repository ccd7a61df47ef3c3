package scale

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const (
	moveCount       = 21_000
	lostServerCount = 20
	// shardCopySeconds is 3 GB at 1 Gbit/s.
	shardCopySeconds = 24
	// realPaceDuration includes the detection of lost servers and the planning of every job.
	realPaceDuration = 10 * time.Second
)

// BenchmarkMasters takes three real masters through the large events of a full-size cluster.
func BenchmarkMasters(b *testing.B) {
	for _, serverCount := range []int{300, 1000} {
		b.Run(fmt.Sprint("servers=", serverCount), func(b *testing.B) { measureMasters(b, serverCount, 100*serverCount) })
	}
}

func measureMasters(b *testing.B, serverCount, volumeCount int) {
	m := &mastersBenchmark{lightCluster: newLightCluster(b, serverCount, volumeCount), b: b, liveServerCount: serverCount, volumeCount: volumeCount}
	m.meanJobSeconds.Store(1)
	m.measureStart("empty-masters", firstIncarnation)
	m.stopNodes()
	m.measureStart("cold-start", m.servers[0].stream.Cursor().Incarnation)

	leader := m.findLeader()
	m.measureLeader("idle", func() { time.Sleep(3 * time.Second) })
	m.measureMoves()
	m.measureJobs("repair", m.stopLostServers, m.waitForHealth)
	reportLatencies(b, "propagation", m.listPropagationDelays())
	require.Same(b, leader, m.findLeader(), "the leader has changed under load")
	b.ReportMetric(readUsage(b, leader.PID()).descriptorCount, "leader-descriptors")
	m.reportPeakMemory("leader")
	m.measureFailover()
}

type mastersBenchmark struct {
	*lightCluster
	b                            *testing.B
	liveServerCount, volumeCount int
}

func (m *mastersBenchmark) waitForHealth() { m.waitUntilHealthy(m.liveServerCount, m.volumeCount) }

func (m *mastersBenchmark) measureLeader(name string, run func()) {
	measurePhase(m.b, name, []int{m.findLeader().PID()}, run)
}

// reportPeakMemory reports the highest resident size of the leader since its process started.
func (m *mastersBenchmark) reportPeakMemory(name string) {
	m.b.ReportMetric(readUsage(m.b, m.findLeader().PID()).peakResidentBytes/1e6, name+"-peak-MB")
}

func (m *mastersBenchmark) measureStart(name string, previousIncarnation uint64) {
	startTime := time.Now()
	m.startNodes(m.servers, time.Second)
	m.waitForHealth()
	m.b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
	m.waitForMaps(previousIncarnation)
	seconds := time.Since(startTime).Seconds()
	m.b.ReportMetric(seconds, name+"-maps-s")
	m.b.ReportMetric(readUsage(m.b, m.findLeader().PID()).cpuSeconds/seconds, name+"-cores")
	m.reportPeakMemory(name)
}

// measureJobs covers an event without a gap. It starts at the real pace of its jobs, and finishes with
// jobs of one second.
func (m *mastersBenchmark) measureJobs(name string, start, waitUntilDone func()) {
	m.meanJobSeconds.Store(shardCopySeconds)
	m.measureLeader(name, func() {
		start()
		time.Sleep(realPaceDuration)
	})
	m.meanJobSeconds.Store(1)
	m.measureLeader("fast-"+name, waitUntilDone)
}

// measureMoves follows the cold start, so the first change of each volume also fences its members.
func (m *mastersBenchmark) measureMoves() {
	rebalance := &protocol.Operation{Kind: protocol.OperationRebalance, Fraction: moveCount / float64(m.volumeCount*clustermap.ShardCount)}
	m.measureJobs("move", func() {
		_, err := leaderclient.StartOperation(m.b.Context(), m.leader, rebalance)
		require.NoError(m.b, err)
	}, func() {
		status, err := leaderclient.WaitForOperation(m.b.Context(), m.leader, rebalance, nil)
		require.NoError(m.b, err)
		require.Equal(m.b, moveCount, status.DoneCount)
	})
}

// stopLostServers uses four racks, so that no volume loses more than 4 shards.
func (m *mastersBenchmark) stopLostServers() {
	for index := range lostServerCount {
		m.servers[index/4*rackCount+index%4].stop()
	}
	m.liveServerCount -= lostServerCount
}

// measureFailover kills the leader and fills a tenth of the writable volumes. It ends when the primary of
// a new volume has its placement.
func (m *mastersBenchmark) measureFailover() {
	lookup, err := leaderclient.Call(m.b.Context(), m.leader, protocol.Lookup, &protocol.LookupRequest{Writable: true})
	require.NoError(m.b, err)
	leader, startCPUSeconds := m.findLeader(), map[*localcluster.Process]float64{}
	for _, master := range m.masters {
		startCPUSeconds[master] = readUsage(m.b, master.PID()).cpuSeconds
	}
	killTime := time.Now()
	require.NoError(m.b, leader.Kill())
	createdCount := m.createdVolumeCount.Load()
	for _, full := range lookup.Placements[:len(lookup.Placements)/10] {
		m.serversByID[full.Replicas[0]].editVolume(full.Volume, func(volume *lightVolume) bool {
			volume.isFull = true
			return true
		})
	}
	waitUntil(m.b, "a new writable volume", func() bool { return m.createdVolumeCount.Load() > createdCount })
	m.b.ReportMetric(time.Since(killTime).Seconds(), "failover-s")
	leader = m.findLeader()
	m.b.ReportMetric(readUsage(m.b, leader.PID()).cpuSeconds-startCPUSeconds[leader], "failover-cpu-s")
	m.waitForHealth()
	m.reportPeakMemory("failover")
}

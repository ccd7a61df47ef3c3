package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

var startTime = time.Unix(1e9, 0)

func newHeartbeat(sequence, baseSequence uint64, volume clustermap.VolumeID) *protocol.HeartbeatRequest {
	return &protocol.HeartbeatRequest{
		Server: clustermap.Server{ID: 1, Address: "a:1"}, Cluster: 1, BootID: 1, Sequence: sequence, BaseSequence: baseSequence,
		Volumes: []protocol.VolumeReport{{Volume: volume, Shards: []protocol.ShardReport{{FileBytes: 10}}}},
	}
}

// newLiveRegistry returns a registry in which server 1 has reported volume 1 under sequence 1.
func newLiveRegistry() *Registry {
	registry := New(nil, startTime, func(clustermap.VolumeID) {})
	registry.ApplyHeartbeat(newHeartbeat(1, 0, 1), startTime)
	return registry
}

func TestHeartbeatOrdering(t *testing.T) {
	registry := newLiveRegistry()
	assert.False(t, registry.ApplyHeartbeat(newHeartbeat(3, 1, 2), startTime))
	assert.False(t, registry.ApplyHeartbeat(newHeartbeat(2, 1, 3), startTime))
	assert.Empty(t, registry.GetReports(3), "a delayed heartbeat is discarded")
	assert.Equal(t, InventoryTotals{ShardCount: 2, StoredBytes: 20}, registry.GetServer(1).Inventory)
	assert.True(t, registry.ApplyHeartbeat(newHeartbeat(5, 4, 3), startTime), "another leader acknowledged sequence 4")
	assert.False(t, registry.ApplyHeartbeat(newHeartbeat(6, 0, 3), startTime))
	assert.Empty(t, registry.GetReports(1))
	assert.Equal(t, InventoryTotals{ShardCount: 1, StoredBytes: 10}, registry.GetServer(1).Inventory)
}

func TestReportTimePrecedesTheBuildOfADelayedHeartbeat(t *testing.T) {
	registry := newLiveRegistry()
	assert.Zero(t, registry.GetServerState(1).ReportTime)
	registry.ApplyHeartbeat(newHeartbeat(2, 1, 1), startTime.Add(time.Second))
	registry.ApplyHeartbeat(newHeartbeat(3, 1, 1), startTime.Add(2*time.Second))
	assert.Equal(t, startTime, registry.GetServerState(1).ReportTime, "heartbeat 3 may have been built before heartbeat 2 arrived")
	registry.ApplyHeartbeat(newHeartbeat(4, 3, 1), startTime.Add(3*time.Second))
	assert.Equal(t, startTime.Add(2*time.Second), registry.GetServerState(1).ReportTime)
}

func TestPauseOfTheLeaderExpiresNoServer(t *testing.T) {
	registry, resumeTime := newLiveRegistry(), startTime.Add(time.Minute)
	for elapsed := time.Duration(0); elapsed < 2*HeartbeatTimeout; elapsed += testTickInterval {
		registry.ExpireServers(resumeTime.Add(elapsed))
		assert.Equal(t, elapsed <= HeartbeatTimeout, registry.GetServerState(1).IsLive)
	}
}

// A server that needs a proxy is silent for 2.6 s.
func TestShortPauseOfTheLeaderLeavesTimeForAProxy(t *testing.T) {
	for pauseDuration := 3 * testTickInterval; pauseDuration <= protocol.HeartbeatInterval; pauseDuration += testTickInterval {
		registry, now := newLiveRegistry(), startTime
		for range 26 {
			now = now.Add(testTickInterval)
			registry.ExpireServers(now)
		}
		registry.ExpireServers(now.Add(pauseDuration))
		require.True(t, registry.GetServerState(1).IsLive, "pause of %s", pauseDuration)
		registry.ExpireServers(now.Add(2 * pauseDuration))
		require.False(t, registry.GetServerState(1).IsLive, "two pauses of %s", pauseDuration)
	}
}

func TestOnlyAnEmptyServerReplacesAnother(t *testing.T) {
	for _, cluster := range []clustermap.ClusterID{0, 1} {
		registry, request := newLiveRegistry(), newHeartbeat(1, 0, 1)
		request.Server.ID, request.Cluster = 2, cluster
		registry.ApplyHeartbeat(request, startTime)
		assert.Equal(t, cluster == 0, registry.GetServerState(1).IsReplaced)
		registry.ApplyHeartbeat(newHeartbeat(2, 1, 1), startTime)
		assert.False(t, registry.GetServerState(1).IsReplaced)
	}
}

func TestTrafficSample(t *testing.T) {
	registry, request, history := newLiveRegistry(), newHeartbeat(2, 1, 1), &SampleHistory{}
	request.Traffic = protocol.TrafficReport{
		ReadCount: 100, DegradedReadCount: 30, ReadLatencyCounts: []uint64{10: 98, 15: 2},
		FailedHTTPReads: protocol.FailureReport{Count: 170, Duration: 340 * time.Second},
		FailedAttempts:  protocol.FailureReport{Count: 400, Duration: 200 * time.Second},
	}
	registry.ApplyHeartbeat(request, startTime)
	registry.Traffic.RecordSample(history, startTime.Add(10*time.Second))
	samples := history.ListSamples(5)
	require.Len(t, samples, 1)
	assert.InDelta(t, 10, samples[0].ReadsPerSecond, 0.01)
	assert.InDelta(t, 0.77, samples[0].ReadP50Milliseconds, 0.01)
	assert.InDelta(t, 24.58, samples[0].ReadP99Milliseconds, 0.01)
	assert.InDelta(t, 3, samples[0].DegradedReadsPerSecond, 0.01)
	assert.InDelta(t, 17, samples[0].FailedHTTPReadsPerSecond, 0.01)
	assert.InDelta(t, 40, samples[0].FailedAttemptsPerSecond, 0.01)
	assert.InDelta(t, 2000, samples[0].FailedHTTPMeanMilliseconds, 1)
	assert.InDelta(t, 500, samples[0].FailedAttemptMeanMilliseconds, 1)
}

func TestSampleHistoryMergesInOrderAndKeepsOneHour(t *testing.T) {
	var samples []protocol.TrafficSample
	for index := range maxSampleCount + 10 {
		samples = append(samples, protocol.TrafficSample{Time: startTime.Add(time.Duration(index) * SampleInterval)})
	}
	history := &SampleHistory{}
	history.MergeSamples(samples[500:]...)
	history.MergeSamples(samples[:600]...)
	assert.Equal(t, samples[10:], history.ListSamples(len(samples)))
	assert.Equal(t, samples[701:], history.ListSamplesAfter(samples[700].Time))
}

func TestServerThatSendsNoInventoryIsNotAwaitedForEver(t *testing.T) {
	for _, cluster := range []clustermap.ClusterID{0, 1} {
		registry, now := New(nil, startTime, func(clustermap.VolumeID) {}), startTime
		request := newHeartbeat(1, 1, 1)
		for request.Cluster = cluster; now.Sub(startTime) < 2*HeartbeatTimeout; now = now.Add(100 * time.Millisecond) {
			request.Sequence++
			require.True(t, registry.ApplyHeartbeat(request, now))
			registry.ExpireServers(now)
			_, awaitedCount := registry.CountServers()
			require.Equal(t, now.Sub(startTime) <= HeartbeatTimeout, awaitedCount == 1, "after %s", now.Sub(startTime))
		}
		require.False(t, registry.ApplyHeartbeat(newHeartbeat(request.Sequence+1, 0, 1), now))
		registry.ExpireServers(now)
		assert.True(t, registry.GetServerState(1).IsLive)
	}
}

func TestUnregisteredServerIsDownSinceTheStartOfALeaderWithoutRegistrations(t *testing.T) {
	require.Equal(t, startTime, New(nil, startTime, func(clustermap.VolumeID) {}).GetServerState(1).DownTime)
}

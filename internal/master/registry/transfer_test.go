package registry

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// newPage returns the heartbeat of server 1 that reports only volume 100+page.Offset.
func newPage(sequence uint64, page protocol.ReportPage) *protocol.HeartbeatRequest {
	request := newHeartbeat(sequence, sequence, clustermap.VolumeID(100+page.Offset))
	request.Page = &page
	return request
}

// newAwaitingRegistry returns that of a new leader, which has asked each of its servers for its inventory.
func newAwaitingRegistry(t *testing.T, ids ...clustermap.ServerID) *Registry {
	var servers []masterstate.Server
	for _, id := range ids {
		servers = append(servers, masterstate.Server{Entry: clustermap.Server{ID: id}})
	}
	registry := New(servers, startTime, func(clustermap.VolumeID) {})
	for _, id := range ids {
		request := newHeartbeat(2, 1, 1)
		request.Server.ID = id
		require.True(t, registry.ApplyHeartbeat(request, startTime))
	}
	return registry
}

func TestPartialInventoryCountsAsNone(t *testing.T) {
	registry := newAwaitingRegistry(t, 1)
	server := registry.GetServer(1)
	for offset := range uint32(3) {
		_, awaitedCount := registry.CountServers()
		require.Equal(t, 1, awaitedCount)
		require.False(t, server.HasReported() || server.IsLive || server.IsReporting() || server.HasReportOf(100))
		require.True(t, registry.GetServerState(1).HasUnknownFiles)
		require.Empty(t, slices.Collect(registry.ListVolumes()))
		require.False(t, registry.ApplyHeartbeat(newPage(uint64(3+offset), protocol.ReportPage{FirstSequence: 3, Offset: offset, ReportCount: 3}), startTime))
	}
	assert.True(t, server.IsLive)
	assert.Equal(t, []clustermap.VolumeID{100, 101, 102}, slices.Collect(server.ListVolumes()))
	assert.Equal(t, InventoryTotals{ShardCount: 3, StoredBytes: 30}, server.Inventory)
}

func TestLastPageChangesTheReports(t *testing.T) {
	for baseSequence, expected := range [][]clustermap.VolumeID{{100, 101}, {1, 100, 101}} {
		registry, page := newLiveRegistry(), protocol.ReportPage{FirstSequence: 2, BaseSequence: uint64(baseSequence), ReportCount: 2}
		require.False(t, registry.ApplyHeartbeat(newPage(2, page), startTime))
		assert.Equal(t, []clustermap.VolumeID{1}, slices.Collect(registry.ListVolumes()))
		assert.Zero(t, registry.GetServerState(1).ReportTime)
		page.Offset++
		require.False(t, registry.ApplyHeartbeat(newPage(3, page), startTime))
		assert.Equal(t, expected, slices.Sorted(registry.ListVolumes()))
	}
}

func TestRepeatedAndDelayedPagesAreAppliedOnce(t *testing.T) {
	registry := newAwaitingRegistry(t, 1)
	for _, step := range [][2]uint32{{3, 0}, {4, 1}, {5, 1}, {3, 0}, {6, 2}, {4, 1}} {
		require.False(t, registry.ApplyHeartbeat(newPage(uint64(step[0]), protocol.ReportPage{FirstSequence: 3, Offset: step[1], ReportCount: 3}), startTime))
	}
	assert.Equal(t, []clustermap.VolumeID{100, 101, 102}, slices.Collect(registry.GetServer(1).ListVolumes()))
}

func TestPageWithoutItsPredecessorsIsRefused(t *testing.T) {
	for name, change := range map[string]func(*Registry, *protocol.HeartbeatRequest){
		"gap":              func(_ *Registry, request *protocol.HeartbeatRequest) { request.Page.Offset++ },
		"another transfer": func(_ *Registry, request *protocol.HeartbeatRequest) { request.Page.FirstSequence++ },
		"another boot":     func(_ *Registry, request *protocol.HeartbeatRequest) { request.BootID++ },
		"ignored Page":     func(_ *Registry, request *protocol.HeartbeatRequest) { request.Page = nil },
		"expired transfer": func(registry *Registry, _ *protocol.HeartbeatRequest) {
			registry.ExpireServers(startTime.Add(time.Minute))
		},
	} {
		registry := newAwaitingRegistry(t, 1)
		registry.ApplyHeartbeat(newPage(3, protocol.ReportPage{FirstSequence: 3, ReportCount: 2}), startTime)
		last := newPage(9, protocol.ReportPage{FirstSequence: 3, Offset: 1, ReportCount: 2})
		change(registry, last)
		assert.True(t, registry.ApplyHeartbeat(last, startTime), name)
		assert.False(t, registry.GetServer(1).HasReported(), name)
	}
}

func TestOnlyStalledInventoriesTimeOut(t *testing.T) {
	const pageCount = 20
	registry, now := newAwaitingRegistry(t, 1, 2, 3), startTime
	isDown := func(id clustermap.ServerID) bool { return !registry.GetServer(id).DownTime.IsZero() }
	// Server 1 takes 20 s for its inventory, server 2 repeats its first page for ever, and server 3 stops after its inventory.
	whole := newHeartbeat(3, 0, 1)
	whole.Server.ID = 3
	registry.ApplyHeartbeat(whole, now)
	for step := range uint32(pageCount + 5) {
		for range ticksPerSecond - 1 {
			now = now.Add(testTickInterval)
			registry.ExpireServers(now)
		}
		now = now.Add(testTickInterval)
		sequence := uint64(3 + step)
		if step < pageCount {
			registry.ApplyHeartbeat(newPage(sequence, protocol.ReportPage{FirstSequence: 3, Offset: step, ReportCount: pageCount}), now)
		} else {
			registry.ApplyHeartbeat(newHeartbeat(sequence, sequence-1, 1), now)
		}
		repeated := newPage(sequence, protocol.ReportPage{FirstSequence: sequence, ReportCount: 2})
		repeated.Server.ID = 2
		registry.ApplyHeartbeat(repeated, now)
		registry.ExpireServers(now)
		elapsed := now.Sub(startTime)
		require.False(t, isDown(1), "after %s", elapsed)
		require.Equal(t, elapsed > pageCount*time.Second+HeartbeatTimeout, isDown(2), "after %s", elapsed)
		require.Equal(t, elapsed > HeartbeatTimeout, isDown(3), "after %s", elapsed)
	}
}

func TestUnsortedInventoryKeepsTheLastReportOfEachVolume(t *testing.T) {
	registry, request := newLiveRegistry(), newHeartbeat(2, 0, 5)
	for _, volume := range []clustermap.VolumeID{3, 5, 9, 3} {
		request.Volumes = append(request.Volumes, protocol.VolumeReport{Volume: volume, Shards: []protocol.ShardReport{{FileBytes: int64(len(request.Volumes))}}})
	}
	registry.ApplyHeartbeat(request, startTime)
	assert.Equal(t, []clustermap.VolumeID{3, 5, 9}, slices.Sorted(registry.GetServer(1).ListVolumes()))
	assert.Equal(t, InventoryTotals{ShardCount: 3, StoredBytes: 2 + 3 + 4}, registry.GetServer(1).Inventory)
}

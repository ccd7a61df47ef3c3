package masterlink

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/registry"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// versionedInventory reports the version of each volume as its DeletedCount.
type versionedInventory map[clustermap.VolumeID]int64

func (versionedInventory) DescribeServer() *protocol.HeartbeatRequest {
	return &protocol.HeartbeatRequest{Server: clustermap.Server{ID: 1}, Cluster: 1, BootID: 1}
}

func (i versionedInventory) ListVolumes() []clustermap.VolumeID { return slices.Collect(maps.Keys(i)) }

func (i versionedInventory) BuildReport(volume clustermap.VolumeID) protocol.VolumeReport {
	return protocol.VolumeReport{Volume: volume, DeletedCount: i[volume], HasStalledFile: (int64(volume)+i[volume])%100 == 0, Shards: make([]protocol.ShardReport, 1)}
}

// TestLeaderHasWholeInventoriesUnderFaults runs a reporter against the leader's registry.
func TestLeaderHasWholeInventoriesUnderFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const volumeCount = 2*protocol.MaxPageReportCount + 1
		now, reporter, inventory := time.Unix(1e9, 0), NewReporter(nil, nil), versionedInventory{}
		newLeader := func() *registry.Registry { return registry.New(nil, now, func(clustermap.VolumeID) {}) }
		leader := newLeader()
		var sent []*protocol.HeartbeatRequest
		var flushed chan struct{}
		var flushedVersions versionedInventory
		changeVolumes := func(count int) {
			for volume := range clustermap.VolumeID(count) {
				inventory[volume]++
				reporter.MarkChanged(volume)
			}
			flushed, flushedVersions = make(chan struct{}), maps.Clone(inventory)
			reporter.nextFlush = flushed
		}
		requireVersions := func(minVersions versionedInventory) {
			for volume, minVersion := range minVersions {
				if version := leader.GetReports(volume)[0].DeletedCount; version < minVersion {
					t.Fatalf("leader has version %d of volume %s, expected at least %d", version, volume, minVersion)
				}
			}
		}
		sendHeartbeat := func(fault string) {
			request, wasFlushed := reporter.buildRequest(inventory), wait.IsClosed(flushed)
			require.LessOrEqual(t, request.CountReports(), protocol.MaxPageReportCount)
			sent = append(sent, request)
			needsInventory := fault != "lost request" && leader.ApplyHeartbeat(request, now)
			if fault != "" {
				reporter.recordFailure()
				return
			}
			reporter.advanceTransfer(request, &protocol.HeartbeatResponse{NeedsInventory: needsInventory})
			if !wasFlushed && wait.IsClosed(flushed) {
				requireVersions(flushedVersions)
			}
		}
		changeVolumes(volumeCount)
		for range 20 {
			switch action := rapid.SampledFrom([]string{"", "", "", "", "lost request", "lost reply", "duplicate", "failover", "change"}).Draw(t, "action"); {
			case action == "failover":
				leader = newLeader()
			case action == "change":
				changeVolumes(rapid.SampledFrom([]int{1, volumeCount}).Draw(t, "count"))
			case action != "duplicate":
				sendHeartbeat(action)
			case len(sent) > 0:
				leader.ApplyHeartbeat(sent[rapid.IntRange(0, len(sent)-1).Draw(t, "index")], now)
			}
			if server := leader.GetServer(1); server != nil && server.HasReported() {
				require.Equal(t, volumeCount, server.Inventory.ShardCount)
			}
		}
		for range 9 {
			sendHeartbeat("")
		}
		require.True(t, wait.IsClosed(flushed))
		requireVersions(inventory)
	})
}

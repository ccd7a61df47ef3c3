package scheduler

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// newSealedCluster returns a log with healthy sealed volumes, and the inventories of their servers. volumeCount is a multiple of 100.
func newSealedCluster(t testing.TB, volumeCount int) (*fakeLog, []protocol.HeartbeatRequest) {
	const serverCount, rackCount = 160, 20
	log, command := &fakeLog{state: masterstate.New()}, &masterstate.Command{Cluster: testClusterID, Incarnation: 1}
	heartbeats := make([]protocol.HeartbeatRequest, serverCount)
	for index := range heartbeats {
		entry := clustermap.Server{ID: clustermap.ServerID(index + 1), Address: fmt.Sprint("server:", index), Rack: fmt.Sprint("rack", index%rackCount), Version: 1}
		heartbeats[index] = protocol.HeartbeatRequest{Server: entry, Cluster: testClusterID, BootID: 1, Sequence: 1, IsReady: true}
		command.Servers = append(command.Servers, masterstate.Server{Entry: entry})
	}
	for index := range volumeCount {
		placement := &clustermap.Placement{Volume: clustermap.VolumeID(1<<24 + index), Epoch: clustermap.Epoch{Incarnation: 1, Counter: 4}, State: clustermap.Sealed, Generation: 1}
		for slot, rack := range rand.Perm(rackCount)[:clustermap.ShardCount] {
			member := &heartbeats[rand.IntN(serverCount/rackCount)*rackCount+rack]
			placement.Members[slot] = member.Server.ID
			shard := protocol.ShardReport{ShardCopy: protocol.ShardCopy{Generation: 1, ShardIndex: slot, InstallID: 1}, FileBytes: 3e9, NeedleCount: 1e5, NeedleBytes: 3e10}
			member.Volumes = append(member.Volumes, protocol.VolumeReport{Volume: placement.Volume, Epoch: placement.Epoch, SyncedEpoch: placement.Epoch, Shards: []protocol.ShardReport{shard}})
		}
		if command.Volumes = append(command.Volumes, &lifecycle.Record{Volume: placement.Volume, Placement: placement, ScrubTime: time.Now()}); (index+1)%100 == 0 {
			require.NoError(t, CommitCommand(log, command))
			command = &masterstate.Command{}
		}
	}
	return log, heartbeats
}

func newLeaderWithInventories(t testing.TB, log *fakeLog, heartbeats []protocol.HeartbeatRequest) *Scheduler {
	config := lifecycle.Config{RepairDelay: time.Minute, GarbageThreshold: 0.3, MaxGarbageAge: time.Hour, ScrubInterval: 1000 * time.Hour}
	leader := New(Config{Cluster: testClusterID, Config: config, VolumeSize: 3e10, State: log.state, Log: log, Servers: newFakeCluster(t), Logger: slog.New(slog.DiscardHandler)})
	for index := range heartbeats {
		leader.applyHeartbeat(&heartbeats[index])
	}
	return leader
}

func TestParallelPlansEqualSerialOnes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	log, heartbeats := newSealedCluster(t, 500)
	for index := range heartbeats[0].Volumes {
		heartbeats[0].Volumes[index].Shards[0].IsCorrupt = true
	}
	leader := newLeaderWithInventories(t, log, heartbeats)
	environment := leader.buildEnvironment(time.Now())
	idleCount := 0
	for index, plan := range leader.planIdleVolumes(environment, leader.dirtyVolumes) {
		entry := leader.dirtyVolumes[index]
		expected := entry.planner.Plan(environment, log.state.GetRecord(entry.id), leader.registry.GetReports(entry.id))
		if plan.record != nil {
			idleCount++
			require.Equal(t, expected, plan.decision)
		}
	}
	require.Equal(t, 500-len(heartbeats[0].Volumes), idleCount)
}

// BenchmarkNewLeader times the two steps of a failover that hold the scheduler's mutex.
func BenchmarkNewLeader(b *testing.B) {
	const volumeCount = 200_000
	log, heartbeats := newSealedCluster(b, volumeCount)
	var inventoryDuration, planDuration time.Duration
	for b.Loop() {
		startTime := time.Now()
		leader := newLeaderWithInventories(b, log, heartbeats)
		inventoryDuration, startTime = inventoryDuration+time.Since(startTime), time.Now()
		for len(leader.dirtyVolumes) > 0 {
			require.NoError(b, leader.runCycle(b.Context(), false))
		}
		planDuration += time.Since(startTime)
		require.Equal(b, protocol.Healthy, leader.volumes[1<<24].status.Health)
		require.Nil(b, leader.volumes[1<<24].task)
	}
	b.ReportMetric(float64(inventoryDuration.Microseconds())/float64(b.N*volumeCount), "inventory-us/volume")
	b.ReportMetric(float64(planDuration.Microseconds())/float64(b.N*volumeCount), "plan-us/volume")
}

package scheduler

import (
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/master/masterstate"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/lifecycle"
)

// BenchmarkFullScale runs 21,000 moves and about 28,000 repairs on 1,000 fake servers with 100,000
// volumes. Each job takes one second. The CPU time includes the fake servers, but no network or Raft.
func BenchmarkFullScale(b *testing.B) {
	c := newFakeCluster(b)
	c.jobDuration, c.config.RepairDelay, c.config.ScrubInterval = time.Second, time.Second, 24*time.Hour
	entry := c.addSealedVolumes(1000, 100_000)
	baseHeapBytes := getHeapBytes()
	measurePhase(b, "start", func() {
		c.startLeader([][]byte{entry}, true)
		require.Equal(b, 100_000, c.getStatus().VolumeCounts.BySurvivingShards[clustermap.ShardCount])
	})
	b.ReportMetric((getHeapBytes()-baseHeapBytes)/1e6, "leader-heap-MB")
	measurePhase(b, "idle", func() { time.Sleep(5 * time.Second) })
	measurePhase(b, "move", func() { c.requireOperation(protocol.Operation{Kind: protocol.OperationRebalance, Fraction: 0.015}) })
	measurePhase(b, "repair", func() {
		for id := range clustermap.ServerID(20) {
			c.killServers(id + 1)
		}
		for time.Sleep(5 * time.Second); c.getStatus().Health != protocol.Healthy; {
			time.Sleep(2 * time.Second)
		}
	})
}

func getHeapBytes() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func measurePhase(b *testing.B, name string, run func()) {
	getCPUSeconds := func() float64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	startTime, startCPUSeconds := time.Now(), getCPUSeconds()
	run()
	b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
	b.ReportMetric(getCPUSeconds()-startCPUSeconds, name+"-cpu-s")
}

// addSealedVolumes adds servers that hold sealed volumes, and returns a log entry that describes them.
func (c *fakeCluster) addSealedVolumes(serverCount, volumeCount int) []byte {
	command := masterstate.Command{Cluster: 1, Incarnation: 1}
	for range serverCount {
		c.editServer(c.addServer(""), func(server *fakeServer) {
			server.cluster = command.Cluster
			command.Servers = append(command.Servers, masterstate.Server{Entry: server.entry})
		})
	}
	random := rand.New(rand.NewPCG(1, 0))
	for index := range volumeCount {
		epoch := clustermap.Epoch{Incarnation: 1, Counter: 1}
		placement := &clustermap.Placement{Volume: clustermap.VolumeID(index + 1), Epoch: epoch, State: clustermap.Sealed, Generation: 1}
		for slot := range placement.Members {
			var member clustermap.ServerID
			for placement.HasMember(member) {
				member = clustermap.ServerID(1 + random.IntN(serverCount/testRackCount)*testRackCount + (index+slot)%testRackCount)
			}
			placement.Members[slot] = member
			c.editVolume(member, placement.Volume, func(volume *fakeVolume) {
				volume.placement, volume.Epoch, volume.SyncedEpoch = placement, epoch, epoch
				volume.Shards = []protocol.ShardReport{{ShardCopy: protocol.ShardCopy{Generation: 1, ShardIndex: slot, InstallID: 1}}}
			})
		}
		command.Volumes = append(command.Volumes, &lifecycle.Record{Volume: placement.Volume, Placement: placement, ScrubTime: time.Now()})
	}
	entry, err := command.Encode()
	require.NoError(c.t, err)
	return entry
}

package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func (f *fixture) getToleranceAfterStop(server clustermap.ServerID) int {
	f.stopServers(server)
	defer delete(f.downTimes, server)
	return GetToleranceAfterStop(&f.environment, f.record, f.reports, map[clustermap.ServerID]bool{server: true})
}

func TestStopOfTheLastCopyOfOmittedPhotosIsUnsafe(t *testing.T) {
	const retained = 5
	for name, files := range map[string]protocol.VolumeReport{
		"log":                 {Replica: &protocol.ReplicaReport{NeedleCount: 10}},
		"damaged log":         {Replica: &protocol.ReplicaReport{NeedleCount: 10, IsDamaged: true}},
		"unreadable log":      {HasUnreadableLog: true},
		"irreplaceable shard": {Shards: []protocol.ShardReport{{ShardCopy: protocol.ShardCopy{Generation: 1}, IsIrreplaceable: true}}},
		"retained shard":      {Shards: []protocol.ShardReport{{ShardCopy: protocol.ShardCopy{Generation: retained}}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, clustermap.Sealed)
			f.editReport(spareServer).VolumeReport = files
			require.Equal(t, clustermap.ParityShardCount, f.getToleranceAfterStop(spareServer), "the index is complete")
			for _, member := range f.record.Placement.Members {
				shard := &f.editReport(member).Shards[0]
				shard.IsIncomplete, shard.RetainedGenerations = true, []clustermap.Generation{retained}
			}
			f.editReport(1).Replica = &protocol.ReplicaReport{IsMarked: true}
			require.Negative(t, f.getToleranceAfterStop(spareServer))
			require.Zero(t, f.getToleranceAfterStop(1), "the log of server 1 is empty")

			f.record.AcknowledgedGeneration = f.record.Placement.Generation
			require.Equal(t, name == "log", f.getToleranceAfterStop(spareServer) < 0, "the loss is acknowledged")
			f.record.AcknowledgedGeneration = 0

			f.editReport(1).Replica = &protocol.ReplicaReport{IsCaughtUp: true, NeedleCount: 10}
			require.Zero(t, f.getToleranceAfterStop(spareServer), "a complete log remains")
		})
	}
}

func TestStopOfAServerWithoutAnInventoryIsUnsafeWhilePhotosAreMissing(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	getServer := f.environment.GetServer
	f.environment.GetServer = func(id clustermap.ServerID) ServerState {
		state := getServer(id)
		state.HasUnknownFiles = id == spareServer
		return state
	}
	require.Equal(t, clustermap.ParityShardCount, f.getToleranceAfterStop(spareServer), "the index is complete")
	for _, member := range f.record.Placement.Members {
		f.editReport(member).Shards[0].IsIncomplete = true
	}
	require.Negative(t, f.getToleranceAfterStop(spareServer))
	f.record.AcknowledgedGeneration = f.record.Placement.Generation
	require.Equal(t, clustermap.ParityShardCount, f.getToleranceAfterStop(spareServer), "the loss is acknowledged")
}

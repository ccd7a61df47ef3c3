package lifecycle

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

const uncommittedGeneration = clustermap.Generation(3)

// newFixtureWithUncommittedShards returns an incomplete volume during acknowledge --drop-files.
// shardCount servers from firstServer on have refused to drop a shard of uncommittedGeneration.
func newFixtureWithUncommittedShards(t *testing.T, firstServer clustermap.ServerID, shardCount int) *fixture {
	f := newFixture(t, clustermap.Sealed)
	f.markIncomplete()
	for slot := range shardCount {
		report := f.editReport(firstServer + clustermap.ServerID(slot))
		report.Shards = append(report.Shards, protocol.ShardReport{ShardCopy: protocol.ShardCopy{Generation: uncommittedGeneration, ShardIndex: slot}, IsIrreplaceable: true})
	}
	f.record.Intents = []Intent{{Operation: 1, Kind: protocol.OperationAcknowledge, Generation: f.record.Placement.Generation}}
	return f
}

func requireDiscardingOrders(t *testing.T, decision Decision, isExpected bool) {
	t.Helper()
	orders := listOrders(decision, OrderDrop)
	require.NotEmpty(t, orders)
	for _, order := range orders {
		require.Equal(t, isExpected, order.DiscardsOmitted, "server %s", order.Server)
	}
}

func TestDecodableGenerationOutsideTheMembersIsNotDiscarded(t *testing.T) {
	decision := newFixtureWithUncommittedShards(t, spareServer, clustermap.DataShardCount).planAfter(0)
	requireDiscardingOrders(t, decision, false)
	require.Nil(t, decision.Job, "the shards may be of another volume with the same ID")
	requireDiscardingOrders(t, newFixtureWithUncommittedShards(t, spareServer, clustermap.DataShardCount-1).planAfter(0), true)
}

func TestUncommittedShardsAreDiscardedOnlyAfterAnEncode(t *testing.T) {
	f := newFixtureWithUncommittedShards(t, 1, 2)
	requireDiscardingOrders(t, f.planAfter(0), false)
	require.Equal(t, []clustermap.Generation{uncommittedGeneration}, f.runJob(protocol.JobEncode, protocol.JobStatus{}).UncommittedGenerations)
	f.markIncomplete()
	previous := f.record.Placement.Generation
	require.NotNil(t, f.planAfter(0).Change)
	for index := range f.reports {
		f.reports[index].Shards = slices.DeleteFunc(f.reports[index].Shards, func(shard protocol.ShardReport) bool { return shard.Generation == previous })
	}
	f.reportSyncs(f.record.Placement.Members[:]...)
	decision := f.planAfter(0)
	requireDiscardingOrders(t, decision, true)
	require.Nil(t, decision.Job)
}

func TestVolumeThatMayShareItsIDReadsNoOtherGeneration(t *testing.T) {
	// Only the first of the shards is on a member.
	require.NotNil(t, newFixtureWithUncommittedShards(t, clustermap.ShardCount, clustermap.DataShardCount).planAfter(0).Job)
	f := newFixtureWithUncommittedShards(t, clustermap.ShardCount, clustermap.DataShardCount)
	f.record.Placement.MayShareID = true
	decision := f.planAfter(0)
	require.Nil(t, decision.Job)
	requireDiscardingOrders(t, decision, false)
}

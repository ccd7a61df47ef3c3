package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestVolumeWithAQuorumIsFencedOnlyIfNoRepairIsPossible(t *testing.T) {
	for name, test := range map[string]struct {
		edit       func(f *fixture)
		isAccepted bool
	}{
		"five lost shards": {func(f *fixture) { f.editReport(5).Shards = nil }, true},
		"a stopped member": {func(f *fixture) { f.stopServers(5) }, true},
		"four lost shards": {func(*fixture) {}, false},
		"a corrupt shard":  {func(f *fixture) { f.editReport(5).Shards[0].IsCorrupt = true }, false},
		"a log": {func(f *fixture) {
			f.editReport(5).Shards, f.editReport(1).Replica = nil, &protocol.ReplicaReport{NeedleCount: 1}
		}, false},
		"missing reports": {func(f *fixture) { f.reports = f.reports[5:] }, false},
	} {
		f := newFixture(t, clustermap.Sealed)
		for _, member := range f.record.Placement.Members[:clustermap.ParityShardCount] {
			f.editReport(member).Shards = nil
		}
		test.edit(f)
		_, err := FencePlacement(f.record.Placement, &protocol.Operation{Kind: protocol.OperationRetire, IsForced: true}, 1, f.reports, f.environment.GetServer)
		require.Equal(t, test.isAccepted, err == nil, name)
	}
}

func TestOnlyAVolumeThatAnEarlierReleaseHasSalvagedIsRetiredWithoutTheFlag(t *testing.T) {
	for state, isAccepted := range map[clustermap.State]bool{clustermap.Sealed: false, clustermap.Salvaging: false, clustermap.Salvaged: true} {
		f := newFixture(t, clustermap.Sealed)
		f.record.Placement.State = state
		f.stopServers(f.record.Placement.Members[:5]...)
		_, err := FencePlacement(f.record.Placement, &protocol.Operation{Kind: protocol.OperationRetire}, 1, f.reports, f.environment.GetServer)
		require.Equal(t, isAccepted, err == nil, state)
	}
}

func TestMastersOnABackupAskForTheRetirementOfAFencedVolume(t *testing.T) {
	for state, expectedCount := range map[clustermap.State]int{clustermap.Salvaging: clustermap.ShardCount, clustermap.Salvaged: clustermap.ShardCount, clustermap.Retired: 0} {
		f := newFixture(t, clustermap.Sealed)
		f.record.Placement.State, f.reports = state, nil
		f.environment.Incarnation++
		require.Len(t, listOrders(f.planAfter(0), OrderFence), expectedCount, state)
	}
}

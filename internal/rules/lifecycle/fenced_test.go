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
		_, err := FencePlacement(f.record.Placement, &protocol.Operation{Kind: protocol.OperationSalvage}, 1, f.reports, f.environment.GetServer)
		require.Equal(t, test.isAccepted, err == nil, name)
	}
}

// Masters on a backup may list servers that have dropped their journals since. No salvage could read such a placement.
func TestSalvageNeedsSixMembersThatReportAJournal(t *testing.T) {
	for journalCount, isAccepted := range map[int]bool{0: false, 5: false, 6: true} {
		f := newFixture(t, clustermap.Sealed)
		f.stopServers(f.record.Placement.Members[clustermap.MinIntactJournalCount:]...)
		f.reports = f.reports[:journalCount]
		_, err := FencePlacement(f.record.Placement, &protocol.Operation{Kind: protocol.OperationSalvage}, 2, f.reports, f.environment.GetServer)
		require.Equal(t, isAccepted, err == nil, "%d journals", journalCount)
	}
}

func TestDrainWaitsWhileTheNextSalvageNeedsTheJournal(t *testing.T) {
	const source = clustermap.ServerID(2)
	for name, test := range map[string]struct {
		journalCount, drainedCount int
		hasReturnedShard, isNeeded bool
	}{
		"six journals":                {6, 0, true, true},
		"seven journals":              {7, 0, true, false},
		"seven, and one more drained": {7, 1, true, true},
		"no unsalvaged photo":         {6, 0, false, false},
	} {
		f := newFixture(t, clustermap.Sealed)
		f.record.Placement.State = clustermap.Retired
		f.stopServers(f.record.Placement.Members[test.journalCount:]...)
		for _, member := range f.record.Placement.Members {
			if member != 1 || !test.hasReturnedShard {
				f.editReport(member).Shards = nil
			}
		}
		getServer := f.environment.GetServer
		f.environment.GetServer = func(id clustermap.ServerID) ServerState {
			state := getServer(id)
			state.IsDraining = id >= source && id <= source+clustermap.ServerID(test.drainedCount)
			return state
		}
		require.Equal(t, !test.isNeeded, KeepsOnlyRetiredJournal(f.record.Placement, source, f.reports, f.environment.GetServer), name)
		f.record.Intents = []Intent{{Kind: protocol.OperationDrain, Source: source, IsCommitted: true}}
		f.planAfter(0)
		f.planAfter(intentTimeout)
		require.Len(t, f.outcomes, 1, name)
		require.Equal(t, test.isNeeded, f.outcomes[0].Failure != "", name)
	}
}

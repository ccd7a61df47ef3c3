package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestDrainOfAnAbsentServerFailsWhileASalvageNeedsItsFiles(t *testing.T) {
	const returned, journalHolder = clustermap.ServerID(1), clustermap.ServerID(2)
	for name, test := range map[string]struct {
		journalCount                int
		absent, source              clustermap.ServerID
		fault                       protocol.ServerFault
		hasReturnedShard, isFailure bool
	}{
		"stopped sixth journal":            {6, journalHolder, journalHolder, protocol.FaultDown, true, true},
		"unreachable sixth journal":        {6, journalHolder, journalHolder, protocol.FaultUnreachable, true, true},
		"stopped seventh journal":          {7, journalHolder, journalHolder, protocol.FaultDown, true, false},
		"no unsalvaged photo":              {6, journalHolder, journalHolder, protocol.FaultDown, false, false},
		"unreachable shard":                {9, returned, returned, protocol.FaultUnreachable, true, true},
		"stopped shard":                    {9, returned, returned, protocol.FaultDown, true, true},
		"live journal for a stopped shard": {7, returned, journalHolder, protocol.FaultDown, true, true},
		"server that has not returned":     {6, journalHolder, clustermap.ShardCount, protocol.FaultDown, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, clustermap.Sealed)
			f.record.Placement.State = clustermap.Retired
			f.stopServers(f.record.Placement.Members[test.journalCount:]...)
			for _, member := range f.record.Placement.Members[:test.journalCount] {
				if member != returned || !test.hasReturnedShard {
					f.editReport(member).Shards = nil
				}
			}
			f.planAfter(0)
			f.setFault(test.absent, test.fault)
			getServer := f.environment.GetServer
			f.environment.GetServer = func(id clustermap.ServerID) ServerState {
				state := getServer(id)
				state.IsDraining = id == test.source
				return state
			}
			f.record.Intents = []Intent{{Kind: protocol.OperationDrain, Source: test.source, IsCommitted: true}}
			f.planAfter(0)
			require.Len(t, f.outcomes, 1)
			require.Equal(t, test.isFailure, f.outcomes[0].Failure != "", f.outcomes[0].Failure)
		})
	}
}

func TestDrainOfAStoppedMemberFailsUntilItsVolumeIsRetired(t *testing.T) {
	for state, isFailure := range map[clustermap.State]bool{clustermap.Salvaging: true, clustermap.Salvaged: true, clustermap.Retired: false} {
		f := newFixture(t, clustermap.Sealed)
		f.record.Placement.State = state
		f.stopServers(f.record.Placement.Members[9:]...)
		for _, member := range f.record.Placement.Members[:9] {
			f.editReport(member).Shards = nil
		}
		// The scheduler gives a drain an intent for the volume only if this holds.
		require.Equal(t, isFailure, MayHoldSalvageSource(f.record, clustermap.ShardCount, f.reports, f.environment.GetServer), state)
		f.record.Intents = []Intent{{Kind: protocol.OperationDrain, Source: clustermap.ShardCount, IsCommitted: true}}
		f.planAfter(0)
		require.Len(t, f.outcomes, 1, state)
		require.Equal(t, isFailure, f.outcomes[0].Failure != "", "%s: %s", state, f.outcomes[0].Failure)
	}
}

func TestReturnedServerWithUnsalvagedPhotosStillCountsAfterItStops(t *testing.T) {
	const returned, journalHolder = clustermap.ServerID(1), clustermap.ServerID(2)
	for journalCount, isJournalNeeded := range map[int]bool{7: true, 8: false} {
		f := newFixture(t, clustermap.Sealed)
		f.record.Placement.State = clustermap.Retired
		f.stopServers(f.record.Placement.Members[journalCount:]...)
		for _, member := range f.record.Placement.Members[1:] {
			f.editReport(member).Shards = nil
		}
		f.planAfter(0)
		f.stopServers(returned)
		f.planAfter(0)
		isNeeded := func(server clustermap.ServerID) bool {
			return IsNeededForSalvage(&f.environment, f.record, f.reports, map[clustermap.ServerID]bool{server: true})
		}
		require.True(t, isNeeded(returned))
		require.Equal(t, isJournalNeeded, isNeeded(journalHolder))

		f.record.UnsalvagedServers = nil // As a retirement does.
		require.False(t, isNeeded(returned))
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

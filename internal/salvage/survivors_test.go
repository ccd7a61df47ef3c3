package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestRecordCoversNoCorruptShard(t *testing.T) {
	unopened := protocol.ShardReport{ShardCopy: protocol.ShardCopy{InstallID: 1}, IsCorrupt: true}
	corrupt := protocol.ShardReport{ShardCopy: protocol.ShardCopy{InstallID: 2}, IsCorrupt: true, FileBytes: 4096}
	failing := protocol.ShardReport{ShardCopy: protocol.ShardCopy{InstallID: 3}, FileBytes: 4096}
	intact := protocol.ShardReport{ShardCopy: protocol.ShardCopy{InstallID: 4}, FileBytes: 4096}
	found := &Survivors{Placement: &clustermap.Placement{}}
	report := protocol.VolumeReport{Shards: []protocol.ShardReport{unopened, corrupt, failing, intact}}
	found.AddServer(clustermap.Server{ID: 1}, &protocol.ExportJournalResponse{Report: report}, nil)
	record := found.GetRecord(1, &Result{IsIncomplete: true})
	unopened.IsCorrupt, failing.IsCorrupt = false, true
	record.ExcludeFailedShards([]protocol.ShardReport{unopened, corrupt, failing, intact})
	require.Equal(t, []protocol.ShardCopy{intact.ShardCopy}, record.Shards)
}

func TestRestartedMembersCountOnlyInAQuorumOrIfTrusted(t *testing.T) {
	placement := &clustermap.Placement{Epoch: clustermap.Epoch{Incarnation: 1}}
	for index := range placement.Members {
		placement.Members[index] = clustermap.ServerID(index + 1)
	}
	for _, test := range []struct {
		syncedCount, restartedCount int
		isTrusted, isAccepted       bool
	}{
		{6, 0, false, true}, {5, 4, false, false}, {0, 9, false, false}, {0, 10, false, true}, {0, 6, true, true}, {0, 5, true, false},
	} {
		found := &Survivors{Placement: placement, TrustsRestartedMembers: test.isTrusted}
		for index, id := range placement.Members[:test.syncedCount+test.restartedCount] {
			report := protocol.VolumeReport{Epoch: placement.Epoch}
			if index < test.syncedCount {
				report.SyncedEpoch = placement.Epoch
			}
			found.AddServer(clustermap.Server{ID: id}, &protocol.ExportJournalResponse{Report: report, IsIntact: true}, nil)
		}
		require.Equal(t, test.isAccepted, found.CheckJournals() == nil, test)
	}
}

func TestRepeatedSalvageCountsOnlyJournalsThatWereKnownToBeCurrent(t *testing.T) {
	placement := &clustermap.Placement{Epoch: clustermap.Epoch{Incarnation: 1}}
	for index := range placement.Members {
		placement.Members[index] = clustermap.ServerID(index + 1)
	}
	const survivorCount = clustermap.MinIntactJournalCount
	for _, test := range []struct {
		restartedCount, memberCount int
		isTrusted, isAccepted       bool
	}{{0, 6, false, true}, {2, 8, false, false}, {10, 10, false, false}, {2, 6, true, true}} {
		first, repeated := &Survivors{Placement: placement, TrustsRestartedMembers: test.isTrusted}, &Survivors{Placement: placement}
		for index, id := range placement.Members[:test.memberCount] {
			report := protocol.VolumeReport{Epoch: placement.Epoch}
			if index >= test.restartedCount {
				report.SyncedEpoch = placement.Epoch
			}
			first.AddServer(clustermap.Server{ID: id}, &protocol.ExportJournalResponse{Report: report, IsIntact: true}, nil)
		}
		require.NoError(t, first.CheckJournals(), test)
		for _, id := range placement.Members[:survivorCount] {
			record := first.GetRecord(id, &Result{})
			report := protocol.VolumeReport{Epoch: placement.Epoch, Salvage: &record}
			repeated.AddServer(clustermap.Server{ID: id}, &protocol.ExportJournalResponse{Report: report, IsIntact: true}, nil)
		}
		require.Equal(t, test.isAccepted, repeated.CheckJournals() == nil, test)
	}
}

func TestQuorumCountsNoRestartedMemberWithoutItsShard(t *testing.T) {
	placement := &clustermap.Placement{Epoch: clustermap.Epoch{Incarnation: 1}, Generation: 1}
	for index := range placement.Members {
		placement.Members[index] = clustermap.ServerID(index + 1)
	}
	for shardCount, isAccepted := range map[int]bool{5: false, 6: true} {
		found := &Survivors{Placement: placement}
		for index, id := range placement.Members {
			report := protocol.VolumeReport{Epoch: placement.Epoch}
			if index < shardCount {
				report.Shards = make([]protocol.ShardReport, 1)
			}
			found.AddServer(clustermap.Server{ID: id}, &protocol.ExportJournalResponse{Report: report, IsIntact: true}, nil)
		}
		require.Equal(t, isAccepted, found.CheckJournals() == nil, shardCount)
	}
}

func TestQuorumCountsNoRolledBackMember(t *testing.T) {
	for rollbackCount, isAccepted := range map[int]bool{8: true, 9: false} {
		found := &Survivors{Placement: &clustermap.Placement{}}
		for index := range clustermap.ShardCount {
			found.Placement.Members[index] = clustermap.ServerID(index + 1)
			response := &protocol.ExportJournalResponse{IsIntact: true, IsRolledBack: index < rollbackCount}
			found.AddServer(clustermap.Server{ID: found.Placement.Members[index]}, response, nil)
		}
		require.Equal(t, isAccepted, found.CheckJournals() == nil, rollbackCount)
	}
}

func TestRepeatedSalvageTrustsNoRecordWithoutACurrentJournal(t *testing.T) {
	placement := &clustermap.Placement{Epoch: clustermap.Epoch{Incarnation: 1}}
	found := &Survivors{Placement: placement}
	for index := range clustermap.MinIntactJournalCount {
		placement.Members[index] = clustermap.ServerID(index + 1)
		report := protocol.VolumeReport{Epoch: placement.Epoch, Salvage: &protocol.SalvageRecord{}}
		found.AddServer(clustermap.Server{ID: placement.Members[index]}, &protocol.ExportJournalResponse{Report: report, IsIntact: true}, nil)
	}
	require.ErrorContains(t, found.CheckJournals(), "--trust-restarted-members")
}

func TestRecordKeepsTheShardsOfEarlierRuns(t *testing.T) {
	record := protocol.SalvageRecord{Shards: []protocol.ShardCopy{{Generation: 5, ShardIndex: 6}}}
	for range 2 {
		found := &Survivors{Placement: &clustermap.Placement{}}
		found.AddServer(clustermap.Server{ID: 1}, &protocol.ExportJournalResponse{Report: protocol.VolumeReport{Salvage: new(record)}}, nil)
		require.True(t, found.wasSavedEarlier(photoid.ID{Key: photoid.NewKey(6, 1)}, []clustermap.Generation{5}))
		require.False(t, found.wasSavedEarlier(photoid.ID{Key: photoid.NewKey(6, 1)}, []clustermap.Generation{4}))
		require.False(t, found.wasSavedEarlier(photoid.ID{Key: photoid.NewKey(7, 1)}, []clustermap.Generation{5}))
		record = found.GetRecord(1, &Result{EarlierCount: 1})
		require.False(t, record.CoversVolume())
	}
}

func TestEachRecordListsTheSavedShardsOfEveryServer(t *testing.T) {
	const generation, savedIndex, failedIndex = 7, 1, 2
	first := &Survivors{Placement: &clustermap.Placement{}}
	for index := range 3 {
		shard := protocol.ShardReport{ShardCopy: protocol.ShardCopy{Generation: generation, ShardIndex: index}}
		first.AddServer(clustermap.Server{ID: clustermap.ServerID(index + 1)}, &protocol.ExportJournalResponse{Report: protocol.VolumeReport{Shards: []protocol.ShardReport{shard}}}, nil)
	}
	record := first.GetRecord(1, &Result{IsIncomplete: true, hasLostPhoto: map[int]bool{failedIndex: true}, isListed: map[clustermap.Generation]bool{generation: true}})
	second := &Survivors{Placement: first.Placement}
	second.AddServer(clustermap.Server{ID: 1}, &protocol.ExportJournalResponse{Report: protocol.VolumeReport{Salvage: &record}}, nil)
	for index, expected := range map[int]bool{savedIndex: true, failedIndex: false} {
		var id photoid.ID
		for id.Key.ShardIndex() != index {
			id.Key++
		}
		require.Equal(t, expected, second.wasSavedEarlier(id, []clustermap.Generation{generation}), "shard %d", index)
	}
}

package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestRecordCoversNoCorruptShard(t *testing.T) {
	listSurvivors := func(shards ...protocol.ShardReport) *Survivors {
		found := &Survivors{Placement: &clustermap.Placement{}}
		found.AddServer(clustermap.Server{ID: 1}, &protocol.ExportJournalResponse{Report: protocol.VolumeReport{Shards: shards}}, nil)
		return found
	}
	unopened := protocol.ShardReport{ShardCopy: protocol.ShardCopy{InstallID: 1}, IsCorrupt: true}
	corrupt := protocol.ShardReport{ShardCopy: protocol.ShardCopy{InstallID: 2}, IsCorrupt: true, FileBytes: 4096}
	failing := protocol.ShardReport{ShardCopy: protocol.ShardCopy{InstallID: 3}, FileBytes: 4096}
	intact := protocol.ShardReport{ShardCopy: protocol.ShardCopy{InstallID: 4}, FileBytes: 4096}
	found := listSurvivors(unopened, corrupt, failing, intact)
	failing.IsCorrupt = true
	found.excludeFailedShards(listSurvivors(unopened, corrupt, failing, intact))
	require.Equal(t, []protocol.ShardCopy{intact.ShardCopy}, found.GetRecord(1, &Result{IsIncomplete: true}).Shards)
}

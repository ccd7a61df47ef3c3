package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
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

package salvage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestRecordDoesNotCoverAShardThatCannotBeOpened(t *testing.T) {
	unopened := protocol.ShardReport{ShardCopy: protocol.ShardCopy{InstallID: 1}, IsCorrupt: true}
	opened := protocol.ShardReport{ShardCopy: protocol.ShardCopy{InstallID: 2}, IsCorrupt: true, FileBytes: 4096}
	found := Survivors{Placement: &clustermap.Placement{}}
	found.AddServer(clustermap.Server{ID: 1}, &protocol.ExportJournalResponse{Report: protocol.VolumeReport{Shards: []protocol.ShardReport{unopened, opened}}}, nil)
	require.Equal(t, []protocol.ShardCopy{opened.ShardCopy}, found.GetRecord(1, &Result{IsIncomplete: true}).Shards)
}

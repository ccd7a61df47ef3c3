package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// The error may be temporary, and a salvage after the server's restart may then read the shard.
func TestShardThatCannotBeOpenedEndsASalvageButBlocksTheRetirement(t *testing.T) {
	f := newFixture(t, clustermap.Sealed)
	f.editReport(1).Shards[0].IsCorrupt = true
	for index := range f.reports {
		report := &f.reports[index]
		report.Salvage = &protocol.SalvageRecord{Shards: []protocol.ShardCopy{report.Shards[0].ShardCopy}}
	}
	f.editReport(1).Salvage.Shards = nil
	placement := f.record.Placement
	placement.State = clustermap.Salvaged
	require.NoError(t, CheckSalvageRecords(placement, &protocol.Operation{Kind: protocol.OperationFinishSalvage}, f.reports, f.environment.GetServer))
	require.ErrorIs(t, CheckSalvageRecords(placement, &protocol.Operation{Kind: protocol.OperationRetire}, f.reports, f.environment.GetServer), errcode.Conflict)
}

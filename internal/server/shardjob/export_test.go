package shardjob

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestExportReadsARetainedGeneration(t *testing.T) {
	t.Parallel()
	c, _ := startWithRetainedGeneration(t)
	current, retained := c.placement.Generation, c.placement.Generation-1
	c.placement.State = clustermap.Salvaging
	needles := makeMixedNeedles()
	// Only the retained generation has data shard 8 and lists needle 0. Neither has data shard 9.
	holders := map[clustermap.Generation][]protocol.ShardHolder{current: c.listMembers(0, 8), retained: c.listMembers(0, 9)}
	export, err := OpenExport(t.Context(), c.servers[firstSpare].node, &c.placement, nil, holders)
	require.NoError(t, err)
	ids := export.ListIDs()
	require.Equal(t, len(needles), len(ids))
	require.True(t, export.IsComplete())
	for index, expected := range needles {
		record, err := export.ReadRecord(t.Context(), expected.ID)
		if index != 0 && index%clustermap.DataShardCount != 9 {
			require.NoError(t, err, "needle %d", index)
			require.True(t, slices.Equal(expected.Record, record), "needle %d differs", index)
		} else {
			require.ErrorIs(t, err, ErrNeedleLost, "needle %d", index)
		}
	}
}

func TestExportReadsIntactNeedlesFromUndecodableBlocks(t *testing.T) {
	t.Parallel()
	needles := makeNeedlePairs()
	c := startCluster(t).sealVolume(needles)
	c.damageFirstNeedles()
	c.placement.State = clustermap.Salvaging
	holders := map[clustermap.Generation][]protocol.ShardHolder{c.placement.Generation: c.listMembers(0, firstSpare)}
	export, err := OpenExport(t.Context(), c.servers[firstSpare].node, &c.placement, nil, holders)
	require.NoError(t, err)
	for index, expected := range needles {
		record, err := export.ReadRecord(t.Context(), expected.ID)
		if index < damagedShardCount {
			require.ErrorIs(t, err, ErrNeedleLost, "needle %d", index)
		} else {
			require.NoError(t, err, "needle %d", index)
			require.True(t, slices.Equal(expected.Record, record), "needle %d differs", index)
		}
	}
}

package lifecycle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestSealingVolumeWithoutALogNeedsAbsentShards(t *testing.T) {
	f := newFixture(t, clustermap.Sealing)
	require.False(t, NeedsAbsentShards(f.record, new(f.planAfter(0).Status)))
	f.stopServers(f.record.Placement.Replicas...)
	require.True(t, NeedsAbsentShards(f.record, new(f.planAfter(0).Status)))
}

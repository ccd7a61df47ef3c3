package dropcheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestPlacementThatAnEarlierVersionHasStoredIsTheSame(t *testing.T) {
	stored, ordered := &clustermap.Placement{Generation: 5}, &clustermap.Placement{Generation: 5, AcknowledgedGeneration: 5}
	require.True(t, IsSamePlacement(stored, ordered))
	require.Zero(t, stored.AcknowledgedGeneration)
	require.False(t, IsSamePlacement(&clustermap.Placement{Generation: 4}, ordered))
	require.False(t, IsSamePlacement(nil, ordered))
}

package consensus

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestSeenSuccessorIsKeptByCluster(t *testing.T) {
	t.Parallel()
	var sets, reopened masterSets
	sets.mergeSet(protocol.MasterSet{Cluster: 1, Version: 7, Addresses: []string{"successor:1"}})
	sets.setSuccessorSeen(true)
	expected := sets.getSets()

	sets.mergeSet(protocol.MasterSet{Cluster: 2, Version: 3, Addresses: []string{"foreign:1"}})
	require.False(t, sets.getSets().HasSeenSuccessor)
	require.Equal(t, []string{"foreign:1"}, sets.getSets().Newest.Addresses)

	encoded, err := cbor.Marshal(sets.getSets())
	require.NoError(t, err)
	require.NoError(t, cbor.Unmarshal(encoded, &reopened.current))
	reopened.mergeSet(protocol.MasterSet{Cluster: 1})
	require.Equal(t, expected, reopened.getSets())
}

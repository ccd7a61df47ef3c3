package replication

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

var errNoBootQuorum = errors.New("too few members have answered the boot query")

// unconfirmedReplica has a caught-up journal, and completes no boot query.
type unconfirmedReplica struct {
	Replica
	probeCount int
}

func (*unconfirmedReplica) GetListedPlacement() *clustermap.Placement {
	return &clustermap.Placement{Replicas: []clustermap.ServerID{1, 2, 3}}
}

func (*unconfirmedReplica) IsJournalCaughtUp() bool { return true }

func (*unconfirmedReplica) ConfirmBoots(context.Context, *clustermap.Placement) error {
	return errNoBootQuorum
}

func (r *unconfirmedReplica) ProbeLog(context.Context, clustermap.ServerID, *clustermap.Placement) (*protocol.ListNeedlesResponse, error) {
	r.probeCount++
	return nil, context.DeadlineExceeded
}

func TestRecoveryReadsNoLogBeforeItsBootQuery(t *testing.T) {
	replica := new(unconfirmedReplica)
	recovery := NewRecovery(1, replica)
	for range 2 {
		require.ErrorIs(t, recovery.MergePeers(t.Context()), errNoBootQuorum)
	}
	require.Zero(t, replica.probeCount, "a superseded process may answer the probe")
}

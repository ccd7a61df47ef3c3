package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

func TestCancellationOfAFinishedDrainFailsUntilTheServerHasANewID(t *testing.T) {
	runWithSealedVolumes(t, func(t *testing.T, c *fakeCluster) {
		const drained, address = clustermap.ServerID(1), "server1:1"
		c.drainServers(drained)
		var server *fakeServer
		c.editServer(drained, func(edited *fakeServer) { server, edited.ignoresRenewal = edited, true })
		for index, name := range []string{drained.String(), address} {
			_, err := c.leader.Load().StartOperation(t.Context(), &protocol.Operation{ID: uint64(index + 1), Kind: protocol.OperationCancelDrain, Server: name})
			require.ErrorIs(t, err, errcode.Conflict)
			require.ErrorContains(t, err, "stays drained")
		}

		c.editServer(drained, func(edited *fakeServer) { edited.ignoresRenewal = false })
		time.Sleep(renewalTimeout)
		c.editServer(drained, func(removed *fakeServer) { require.NotSame(t, server, removed, "the request has stayed pending") })
		c.requireOperation(protocol.Operation{Kind: protocol.OperationCancelDrain, Server: address})
	})
}

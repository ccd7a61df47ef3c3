package gossip

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/node"
	"github.com/bellhaven-photos/bellstore/internal/server/node/nodetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

func openService(t *testing.T, n *node.Node) *Service {
	service, err := Open(t.Context(), n, leaderclient.New(n.Client, nil), n.Self().Address, "")
	require.NoError(t, err)
	return service
}

func TestCanceledDuplicateCheckFailsTheStart(t *testing.T) {
	disk := memfs.New()
	original := nodetest.Start(t, disk, clustermap.NewMap())
	require.NoError(t, openService(t, original).persistPeers(t.Context()))
	copied := nodetest.Start(t, disk.Crash(), clustermap.NewMap())
	startCopy := func(ctx context.Context) error {
		copied.Map = clustermap.NewMap()
		_, err := Open(ctx, copied, leaderclient.New(copied.Client, nil), copied.Self().Address, "")
		return err
	}
	require.ErrorContains(t, startCopy(t.Context()), "is already running")

	ctx, cancel := context.WithCancel(t.Context())
	protocol.ExchangeAddresses.Handle(original.Server, func(callCtx context.Context, _ *transport.Call, _ *protocol.AddressExchange) (*protocol.AddressExchange, error) {
		cancel()
		<-callCtx.Done()
		return nil, callCtx.Err()
	})
	require.ErrorIs(t, startCopy(ctx), context.Canceled)
	require.NoError(t, startCopy(t.Context()), "a silent original must not prevent the start")
}

func TestConfirmedBootSurvivesAPowerLoss(t *testing.T) {
	disk, claim := memfs.New(), clustermap.Server{ID: 7, Address: "replica", Version: 3}
	member := nodetest.Start(t, disk, clustermap.NewMap())
	_, err := openService(t, member).handleConfirmBoots(t.Context(), nil, &protocol.BootRequest{Claim: &claim})
	require.NoError(t, err)

	nodetest.Stop(member)
	member = nodetest.Start(t, disk.Crash(), clustermap.NewMap())
	response, err := openService(t, member).handleConfirmBoots(t.Context(), nil, &protocol.BootRequest{Replicas: []clustermap.ServerID{claim.ID}})
	require.NoError(t, err)
	require.Equal(t, []clustermap.Server{claim}, response.Replicas)
}

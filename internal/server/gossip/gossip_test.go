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

func openService(n *node.Node, address string) *Service {
	return Open(n, leaderclient.New(n.Client, nil), address, "")
}

func TestCanceledDuplicateCheckFailsTheStart(t *testing.T) {
	original := nodetest.Start(t, memfs.New(), clustermap.NewMap())
	// The copy has the original's ID and address book, and another address.
	service := openService(original, "127.0.0.1:1")
	require.ErrorContains(t, service.CheckDuplicate(t.Context()), "is already running")

	ctx, cancel := context.WithCancel(t.Context())
	protocol.ExchangeAddresses.Handle(original.Server, func(callCtx context.Context, _ *transport.Call, _ *protocol.AddressExchange) (*protocol.AddressExchange, error) {
		cancel()
		<-callCtx.Done()
		return nil, callCtx.Err()
	})
	require.ErrorIs(t, service.CheckDuplicate(ctx), context.Canceled)
	require.NoError(t, service.CheckDuplicate(t.Context()), "a silent original must not prevent the start")
}

func TestConfirmedBootSurvivesAPowerLoss(t *testing.T) {
	disk, claim := memfs.New(), clustermap.Server{ID: 7, Address: "replica", Version: 3}
	member := nodetest.Start(t, disk, clustermap.NewMap())
	_, err := openService(member, member.Self().Address).handleConfirmBoots(t.Context(), nil, &protocol.BootRequest{Claim: &claim})
	require.NoError(t, err)

	member = nodetest.Start(t, disk.Crash(), clustermap.NewMap())
	response, err := openService(member, member.Self().Address).handleConfirmBoots(t.Context(), nil, &protocol.BootRequest{Replicas: []clustermap.ServerID{claim.ID}})
	require.NoError(t, err)
	require.Equal(t, []clustermap.Server{claim}, response.Replicas)
}

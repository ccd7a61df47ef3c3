package router

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

func prepareRanking(t *testing.T) (*transport.Client, readOperation, resolver.View) {
	route := &clustermap.Route{Placement: &clustermap.Placement{Volume: 1, State: clustermap.Sealed}}
	for slot := range route.Placement.Members {
		id := clustermap.ServerID(slot + 1)
		route.Placement.Members[slot] = id
		route.Servers = append(route.Servers, clustermap.Server{ID: id, Address: fmt.Sprintf("server%d:1", slot)})
	}
	client := transport.NewClient(transport.ClientConfig{})
	t.Cleanup(func() { client.Close() })
	return client, readOperation{Reader: New(Config{Transport: client})}, resolver.NewView(route)
}

func TestRepeatedReadIgnoresSmallDelaysOfCoordinators(t *testing.T) {
	client, operation, view := prepareRanking(t)
	hashOrder := view.RankCoordinators(operation.id.Key)
	client.SetReportedDelay(hashOrder[0].Address, 2*negligibleDelay)
	require.NotEqual(t, hashOrder, operation.rankCoordinators(view))

	operation.cachedPhotos.addPhoto(operation.id)
	require.Equal(t, hashOrder, operation.rankCoordinators(view))

	client.SetReportedDelay(hashOrder[0].Address, 2*negligibleRepeatDelay)
	require.NotEqual(t, hashOrder, operation.rankCoordinators(view))
}

func TestOnlyAPollDelayAboveTheMedianLowersACoordinatorsRank(t *testing.T) {
	client, operation, view := prepareRanking(t)
	hashOrder := view.RankCoordinators(operation.id.Key)

	client.SetReportedDelay(hashOrder[0].Address, negligibleDelay)
	require.Equal(t, hashOrder, operation.rankCoordinators(view))

	client.SetReportedDelay(hashOrder[0].Address, 2*negligibleDelay)
	require.Equal(t, hashOrder[1:clustermap.QuorumSize+1], operation.rankCoordinators(view)[:clustermap.QuorumSize])

	for _, member := range hashOrder {
		client.SetReportedDelay(member.Address, 2*negligibleDelay)
	}
	require.Equal(t, hashOrder, operation.rankCoordinators(view))
}

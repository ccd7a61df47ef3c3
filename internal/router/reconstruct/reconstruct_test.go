package reconstruct_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router/attempt"
	"github.com/bellhaven-photos/bellstore/internal/router/reconstruct"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

func sumShardReadBytes(t *testing.T, cluster *servicetest.Cluster) (total uint32) {
	for _, server := range cluster.Servers {
		families, err := server.Node.Metrics.(prometheus.Gatherer).Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() == "bellstore_shard_read_bytes_total" {
				total += uint32(family.GetMetric()[0].GetCounter().GetValue())
			}
		}
	}
	return total
}

func TestReconstructionReadsTenRangesOrNone(t *testing.T) {
	servicetest.Run(t, 14, func(t *testing.T, cluster *servicetest.Cluster) {
		id := cluster.CreateSealedVolume(3000)[0].ID
		connections := cluster.Master.Client
		planner := &attempt.Planner{Peers: connections.Peers}
		planner.Budget.Spend(1 << 40)
		reconstructor := reconstruct.New(reconstruct.Config{Transport: connections, Planner: planner})
		view := resolver.NewView(cluster.Master.Map.GetRoute(id.Volume))
		location, err := reconstructor.FindNeedle(t.Context(), id, view, true)
		require.NoError(t, err)
		request := reconstruct.Request{ID: id, View: view, Location: location}
		expectedBytes := clustermap.DataShardCount * location.RecordSize

		_, err = reconstructor.ReconstructRecord(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, expectedBytes, sumShardReadBytes(t, cluster))

		for _, server := range cluster.Servers[:5] {
			server.Proxy.RejectConnections()
			connections.Peers.MarkFailed(server.Proxy.Address)
		}
		_, err = reconstructor.ReconstructRecord(t.Context(), request)
		require.ErrorIs(t, err, errcode.Unavailable)
		require.Equal(t, expectedBytes, sumShardReadBytes(t, cluster))
	})
}

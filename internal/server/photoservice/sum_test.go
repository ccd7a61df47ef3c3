package photoservice_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// newTreeFixture has a photo that a coordinator without samples of its link decodes in a tree.
func newTreeFixture(t *testing.T) *fixture {
	t.Parallel()
	cluster := servicetest.Start(t, 14)
	return &fixture{Cluster: cluster, id: cluster.CreateSealedVolume(1 << 20)[0].ID, coordinator: cluster.Servers[13]}
}

func (f *fixture) countPartialSums(t *testing.T) (count float64) {
	for _, server := range f.Servers {
		families, err := server.Node.Metrics.(prometheus.Gatherer).Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() == "bellstore_partial_sums_total" {
				count += family.GetMetric()[0].GetCounter().GetValue()
			}
		}
	}
	return count
}

func TestTreeDecodesWithThreePartialSums(t *testing.T) {
	f := newTreeFixture(t)
	require.NoError(t, f.requestReconstruction(t.Context()))
	require.EqualValues(t, 3, f.countPartialSums(t))
}

func TestTreeSurvivesFourFaultyMembers(t *testing.T) {
	for name, injectFault := range map[string]func(*servicetest.Server){
		"dead":   func(server *servicetest.Server) { server.Proxy.RejectConnections() },
		"silent": func(server *servicetest.Server) { server.Proxy.DiscardRequests() },
		"corrupt": func(server *servicetest.Server) {
			server.UpdateState(func(state *servicetest.State) { state.IsShardCorrupt = true })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTreeFixture(t)
			for _, server := range f.Servers[:4] {
				injectFault(server)
			}
			require.NoError(t, f.requestReconstruction(t.Context()))
		})
	}
}

func TestTombstoneOnAnySourceOfATreeVetoes(t *testing.T) {
	f := newTreeFixture(t)
	for _, server := range f.Servers[:4] {
		server.Proxy.RejectConnections()
		f.coordinator.Node.Client.Peers.MarkFailed(server.Proxy.Address)
	}
	for _, server := range f.Servers[4:13] {
		f.addTombstones(server)
		require.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.NotFound)
		server.UpdateState(func(state *servicetest.State) { clear(state.Tombstones) })
	}
	require.NotZero(t, f.countPartialSums(t))
}

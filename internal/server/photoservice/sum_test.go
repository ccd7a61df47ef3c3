package photoservice_test

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// A coordinator without samples of its link decodes a photo of treePhotoSize in a tree.
const treePhotoSize = 1 << 20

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
	runWithFixture(t, treePhotoSize, func(t *testing.T, f *fixture) {
		require.NoError(t, f.requestReconstruction(t.Context()))
		require.EqualValues(t, 3, f.countPartialSums(t))
	})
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
			runWithFixture(t, treePhotoSize, func(t *testing.T, f *fixture) {
				for _, server := range f.Servers[:4] {
					injectFault(server)
				}
				require.NoError(t, f.requestReconstruction(t.Context()))
			})
		})
	}
}

func TestTombstoneOnAnySourceOfATreeVetoes(t *testing.T) {
	runWithFixture(t, treePhotoSize, func(t *testing.T, f *fixture) {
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
	})
}

func TestLateTreeIsNotRepeatedForLaterStripes(t *testing.T) {
	runWithFixture(t, 6*treePhotoSize, func(t *testing.T, f *fixture) {
		f.coordinator.UpdateState(func(state *servicetest.State) { state.DiskDelay = time.Minute })
		require.NoError(t, f.requestReconstruction(t.Context()))
		require.EqualValues(t, 3, f.countPartialSums(t))
	})
}

package photoservice_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// A coordinator without samples of its link decodes a photo of treePhotoSize in a tree.
const treePhotoSize = 1 << 20

// runWithQuietOwner starts test when every server but the photo's owner has just replied to the coordinator.
func runWithQuietOwner(t *testing.T, photoSize int, test func(*testing.T, *fixture)) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		f.probeServers(t, f.Servers[1:13])
		test(t, f)
	})
}

func (f *fixture) probeServers(t *testing.T, servers []*servicetest.Server) {
	for _, server := range servers {
		require.NoError(t, f.coordinator.Node.Client.Probe(t.Context(), server.Proxy.Address, time.Second))
	}
}

func (f *fixture) countPartialSums() float64 {
	return f.SumCounter("bellstore_partial_sums_total")
}

func TestTreeDecodesWithThreePartialSums(t *testing.T) {
	runWithQuietOwner(t, treePhotoSize, func(t *testing.T, f *fixture) {
		require.NoError(t, f.requestReconstruction(t.Context()))
		require.EqualValues(t, 3, f.countPartialSums())
	})
}

func TestTreeSurvivesFourFaultyMembers(t *testing.T) {
	for name, injectFault := range map[string]func(*servicetest.Server){
		"dead":         func(server *servicetest.Server) { server.Proxy.RejectConnections() },
		"unresponsive": func(server *servicetest.Server) { server.Proxy.DiscardRequests() },
		"corrupt": func(server *servicetest.Server) {
			server.UpdateState(func(state *servicetest.State) { state.IsShardCorrupt = true })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithQuietOwner(t, treePhotoSize, func(t *testing.T, f *fixture) {
				for _, server := range f.Servers[:4] {
					injectFault(server)
				}
				require.NoError(t, f.requestReconstruction(t.Context()))
			})
		})
	}
}

func TestTombstoneOnAnySourceOfATreeVetoes(t *testing.T) {
	runWithQuietOwner(t, treePhotoSize, func(t *testing.T, f *fixture) {
		for _, server := range f.Servers[:4] {
			server.Proxy.RejectConnections()
			f.coordinator.Node.Client.Peers.MarkFailed(server.Proxy.Address)
		}
		for _, server := range f.Servers[4:13] {
			f.addTombstones(server)
			require.ErrorIs(t, f.requestReconstruction(t.Context()), errcode.NotFound)
			server.UpdateState(func(state *servicetest.State) { clear(state.Tombstones) })
		}
		require.NotZero(t, f.countPartialSums())
	})
}

func TestStalledTreeIsNotRepeatedForLaterStripes(t *testing.T) {
	runWithQuietOwner(t, 6*treePhotoSize, func(t *testing.T, f *fixture) {
		f.coordinator.UpdateState(func(state *servicetest.State) { state.DiskDelay = time.Minute })
		require.NoError(t, f.requestReconstruction(t.Context()))
		require.EqualValues(t, 3, f.countPartialSums())
	})
}

func TestTreeAvoidsSourcesThatMayHaveFailedWithTheOwner(t *testing.T) {
	runWithFixture(t, treePhotoSize, func(t *testing.T, f *fixture) {
		f.probeServers(t, f.Servers[:13])
		for _, server := range f.Servers[:4] {
			server.Proxy.DiscardRequests()
		}
		time.Sleep(time.Second)
		f.probeServers(t, f.Servers[4:13])
		startTime := time.Now()
		require.NoError(t, f.requestReconstruction(t.Context()))
		require.Less(t, time.Since(startTime), f.coordinator.Node.Client.Peers.GetSilenceTimeout(f.Servers[1].Proxy.Address)/2)
		require.EqualValues(t, 3, f.countPartialSums())
	})
}

func TestLateTreeIsNotDuplicated(t *testing.T) {
	runWithQuietOwner(t, treePhotoSize, func(t *testing.T, f *fixture) {
		for _, server := range f.Servers {
			server.UpdateState(func(state *servicetest.State) { state.DiskDelay = planner.StallTimeout / 2 })
		}
		require.NoError(t, f.requestReconstruction(t.Context()))
		time.Sleep(time.Second)
		require.Less(t, f.SumCounter("bellstore_shard_read_bytes_total"), 11.0*treePhotoSize)
	})
}

func TestTreeOnUniformlySlowSourcesIsNotDuplicated(t *testing.T) {
	runWithQuietOwner(t, treePhotoSize, func(t *testing.T, f *fixture) {
		f.Servers[0].Proxy.RejectConnections()
		for _, server := range f.Servers {
			server.UpdateState(func(state *servicetest.State) { state.DiskDelay = planner.StallTimeout * 5 / 4 })
		}
		// The first reconstruction gives the coordinator its estimates.
		for index := range 20 {
			previousBytes, previousSumCount := f.SumCounter("bellstore_shard_read_bytes_total"), f.countPartialSums()
			f.probeServers(t, f.Servers[1:13])
			// A poll shows that the delay is no distance.
			f.coordinator.Node.Client.Peers.GetPeer(f.Servers[1].Proxy.Address).RecordDatagram(100 * time.Microsecond)
			require.NoError(t, f.requestReconstruction(t.Context()))
			if time.Sleep(time.Second); index > 0 {
				require.EqualValues(t, 3, f.countPartialSums()-previousSumCount)
				require.Less(t, f.SumCounter("bellstore_shard_read_bytes_total")-previousBytes, 11.0*treePhotoSize)
			}
		}
	})
}

package photoservice_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// recordQueueing gives server the datagrams of a third of the peers without a queue, and of the others with queueingDelay.
func recordQueueing(server *servicetest.Server, queueingDelay time.Duration) {
	peer := server.Node.Client.Peers.GetPeer("other:1")
	for index := range 1000 {
		peer.RecordDatagram(queueingDelay * time.Duration(min(index%3, 1)))
	}
}

func TestCongestedCoordinatorRefusesOnlyHedgesThatQueueingExplains(t *testing.T) {
	servicetest.Run(t, 14, func(t *testing.T, cluster *servicetest.Cluster) {
		photos, coordinator := cluster.CreateSealedVolume(photoSize), cluster.Servers[13]
		requestPhoto := func(index int, lag time.Duration) error {
			request := &protocol.ReadRequest{ID: photos[index].ID, Reconstruct: true, MaxDuration: lag}
			_, err := protocol.Read.Call(t.Context(), cluster.Master.Client, cluster.Master.GetPeer(coordinator.Node.ID), request)
			return err
		}
		require.NoError(t, requestPhoto(0, planner.StallTimeout))
		recordQueueing(coordinator, 60*time.Millisecond)
		require.ErrorIs(t, requestPhoto(1, planner.StallTimeout), errcode.Overloaded)
		require.NoError(t, requestPhoto(1, 3*planner.StallTimeout), "the owner is slower than the queues explain")
		require.NoError(t, requestPhoto(2, 0), "the owner is dead")
	})
}

func TestBarrierThatFailsUnderCongestionIsAnOverload(t *testing.T) {
	servicetest.Run(t, 14, func(t *testing.T, cluster *servicetest.Cluster) {
		photos, owner := cluster.CreateSealedVolume(photoSize), cluster.Servers[0]
		owner.UpdateState(func(state *servicetest.State) { state.BarrierErr = errcode.NotSynced })
		requestPhoto := func() error {
			_, err := protocol.Read.Call(t.Context(), cluster.Master.Client, cluster.Master.GetPeer(owner.Node.ID), &protocol.ReadRequest{ID: photos[0].ID})
			return err
		}
		require.ErrorIs(t, requestPhoto(), errcode.NotSynced)
		recordQueueing(owner, 300*time.Millisecond)
		require.ErrorIs(t, requestPhoto(), errcode.Overloaded)
	})
}

package photoservice_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
)

// The server's map still names it as a member, as after a rollback of the map or a rejoin.
func TestBarrierDoesNotCoverAJournalThatIsDroppedDuringTheRead(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		owner := f.Servers[f.id.Key.ShardIndex()]
		f.addTombstones(f.Servers...)
		owner.UpdateState(func(state *servicetest.State) { state.DropsJournalAfterBarrier = true })
		request := &protocol.ReadRequest{ID: f.id}
		_, _, err := protocol.Read.CallWithBody(t.Context(), f.Master.Client, f.Master.GetPeer(owner.Node.ID), request, transport.Body{})
		require.ErrorIs(t, err, errcode.NotSynced)
	})
}

// Another member has the tombstone of a photo that a compaction has removed from the index.
func TestDeleteDeniesNoPhotoAfterItsJournalIsDropped(t *testing.T) {
	runWithFixture(t, photoSize, func(t *testing.T, f *fixture) {
		f.id.Cookie++
		f.coordinator.UpdateState(func(state *servicetest.State) { state.DropsJournalAfterBarrier = true })
		response, err := f.requestDeletes(t.Context(), f.id)
		require.NoError(t, err)
		require.ErrorIs(t, response.Errors[0], errcode.NotSynced)
	})
}

package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/server/photoservice/servicetest"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
)

func TestOwnerSendsOnlyTheHeader(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		owner, request := transport.Peer{Address: f.Servers[0].DirectAddress}, &protocol.ReadRequest{ID: f.photos[0].ID, IsHeaderOnly: true}
		_, body, err := protocol.Read.CallWithBody(t.Context(), f.Master.Client, owner, request, transport.Body{})
		require.NoError(t, err)
		require.Len(t, body.Bytes, needle.MaxHeaderSize)
	})
}

func TestReadHeaderObservesADeleteThatTheOwnerMissed(t *testing.T) {
	runWithFixture(t, 14, photoSize, func(t *testing.T, f *fixture) {
		id, readers := f.photos[0].ID, []*router.Router{f.reader, f.Servers[0].Service.Reader()}
		for _, barrierErr := range []error{nil, errcode.NotSynced.Errorf("injected")} {
			f.Servers[0].UpdateState(func(state *servicetest.State) { state.BarrierErr = barrierErr })
			for _, through := range readers {
				header, err := through.ReadHeader(t.Context(), id)
				require.NoError(t, err)
				require.Equal(t, needle.Header{ID: id, ContentSize: photoSize, ContentType: servicetest.ContentType}, header)
			}
		}
		updateStates(f.Servers[1:], func(state *servicetest.State) { state.Tombstones[id] = true })
		for _, through := range readers {
			_, err := through.ReadHeader(t.Context(), id)
			require.ErrorIs(t, err, errcode.NotFound)
		}
	})
}

package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

func TestUnreachablePeerIsMarkedUnlessTheMethodSkipsTheMark(t *testing.T) {
	client, peer := newTestClient(t, ClientConfig{}), Peer{Address: sockettest.ReserveAddress(t)}
	for _, skipsMark := range []bool{true, false} {
		method := echoMethod
		method.SkipsFailureMark = skipsMark
		_, err := method.Call(t.Context(), client, peer, new(string))
		require.ErrorIs(t, err, errcode.Unreachable)
		require.Equal(t, !skipsMark, client.Peers.IsUnresponsive(peer.Address))
	}
}

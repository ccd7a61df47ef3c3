package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

func TestUnreachablePeerIsMarkedUnlessTheMethodSkipsTheMark(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	client, peer := newTestClient(t, ClientConfig{}), Peer{Address: listener.Addr().String()}
	for _, skipsMark := range []bool{true, false} {
		method := echoMethod
		method.SkipsFailureMark = skipsMark
		_, err := method.Call(t.Context(), client, peer, new(string))
		require.ErrorIs(t, err, errcode.Unreachable)
		require.Equal(t, !skipsMark, client.Peers.IsSilent(peer.Address))
	}
}

package transport

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

func TestCallLeavesALostPooledConnectionBeforeItsKeepAlivesFail(t *testing.T) {
	t.Parallel()
	server, dialer := startServer(t, ServerConfig{}), new(sockettest.Dialer)
	client := newTestClient(t, ClientConfig{DialContext: dialer.DialContext})
	require.NoError(t, server.callEcho(t.Context(), client))
	dialer.DropPackets(t, server.peer.Address)
	ctx, cancel := context.WithTimeout(t.Context(), acknowledgementTimeout/2)
	defer cancel()
	require.NoError(t, server.callEcho(ctx, client))
}

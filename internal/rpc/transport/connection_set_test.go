package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionLimitEvictsStalledRequestsBeforeNodesAndHandshakes(t *testing.T) {
	t.Parallel()
	configured := newEchoServer(ServerConfig{})
	configured.connections.limit = 8
	server := startServerAt(t, configured, ":0")
	callAsNode := func(socket net.Conn) {
		_, err := socket.Write(encodeRequest(nodeMethod.ID, 0))
		require.NoError(t, err)
		_, err = socket.Read(make([]byte, 4096))
		require.NoError(t, err)
	}
	pooled := server.dialRaw(t, nil)
	for range configured.connections.limit - 1 {
		server.dialRaw(t, encodeRequest(echoMethod.ID, 1000))
	}
	time.Sleep(evictionGracePeriod + time.Second)
	callAsNode(pooled)
	handshaking := server.dialRaw(t, nil)
	for range 3 {
		require.NoError(t, server.callEcho(t.Context(), newTestClient(t, ClientConfig{})))
	}
	callAsNode(pooled)
	callAsNode(handshaking)
}

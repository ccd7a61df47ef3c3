package transport

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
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

// blockedSocket behaves like a socket whose sendfile waits for a hung disk.
type blockedSocket struct {
	net.Conn
	unblocked <-chan struct{}
}

func (s blockedSocket) Close() error {
	<-s.unblocked
	return nil
}

func TestBlockedCloseStopsNeitherAnEvictionNorAShutdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, socket := newConnectionSet(admission.New(admission.Config{})), blockedSocket{unblocked: t.Context().Done()}
		set.limit = 2
		startTime := time.Now()
		for range set.limit + 1 {
			require.True(t, set.addConnection(&serverConnection{connection: newConnection(socket, socket)}))
		}
		require.Zero(t, time.Since(startTime))
		require.Zero(t, set.closeFinished(0))
		require.Less(t, time.Since(startTime), stallTimeout)
	})
}

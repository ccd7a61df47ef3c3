package transport

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/rpc/peertable"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport/sockettest"
)

// The kernel of a paused server accepts connections, each of which costs a handshake when it resumes.
func TestProbesDoNotFillTheBacklogOfAPausedServer(t *testing.T) {
	const address = "paused:1"
	security := Security{Keys: createKeyring(t)}
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		client := NewClient(ClientConfig{Security: security, DialContext: func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			socket, _ := net.Pipe()
			return socket, nil
		}})
		client.Peers.MarkFailed(address)
		for range dialTimeout/peertable.ProbeInterval - 1 {
			assert.True(t, client.Peers.IsSilent(address))
			time.Sleep(peertable.ProbeInterval)
		}
		assert.LessOrEqual(t, int(dialCount.Load()), 2)
		client.Close()
		time.Sleep(2 * dialTimeout)
	})
}

func TestServerStartsNoHandshakeWithACallerThatHasLeft(t *testing.T) {
	server := newEchoServer(ServerConfig{Security: Security{Keys: createKeyring(t)}})
	listener, err := Listen(sockettest.ReserveAddress(t), server.config.Security)
	require.NoError(t, err)
	// A handshake would answer this empty ClientHello with an alert.
	socket := testServer{server, Peer{Address: listener.Addr().String()}}.dialRaw(t, []byte{tlsMarker, 3, 1, 0, 4, 1, 0, 0, 0})
	require.NoError(t, socket.(*net.TCPConn).CloseWrite())
	result := make(chan error)
	go func() { result <- server.Serve(listener, nil) }()
	reply, err := io.ReadAll(socket)
	assert.NoError(t, err)
	assert.Empty(t, reply)
	require.NoError(t, server.Shutdown(t.Context()))
	require.NoError(t, <-result)
}

package transport

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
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
			assert.True(t, client.Peers.IsUnresponsive(address))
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

func TestServerSeesTheDelayOfItsBacklogAndSkipsAbandonedConnections(t *testing.T) {
	const request = "GET / HTTP/1.1\r\nHost: server\r\n\r\n"
	server := newEchoServer(ServerConfig{})
	listener, err := Listen(sockettest.ReserveAddress(t), server.config.Security)
	require.NoError(t, err)
	target := testServer{server, Peer{Address: listener.Addr().String()}}
	abandoned := target.dialRaw(t, []byte(request))
	require.NoError(t, abandoned.(*net.TCPConn).CloseWrite())
	target.dialRaw(t, []byte(request))
	time.Sleep(2 * admission.TargetDelay)
	result, delays := make(chan error), make(chan time.Duration, 2)
	go func() {
		result <- server.Serve(listener, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { delays <- GetHTTPQueueDelay(request) }))
	}()
	assert.Greater(t, <-delays, admission.TargetDelay)
	reply, _ := io.ReadAll(abandoned)
	assert.Empty(t, reply)
	require.NoError(t, server.Shutdown(t.Context()))
	require.NoError(t, <-result)
}
